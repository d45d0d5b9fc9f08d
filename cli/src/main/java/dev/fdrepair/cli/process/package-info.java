/** The POSIX process operations that the JDK lacks. */
package dev.fdrepair.cli.process;
