/** The entry point of the command line, with its exit codes and error reporting. */
package dev.fdrepair.cli;
