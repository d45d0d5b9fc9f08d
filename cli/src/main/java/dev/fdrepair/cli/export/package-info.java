/** Writes tables and rewrite logs to files. */
package dev.fdrepair.cli.export;
