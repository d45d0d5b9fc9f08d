/** Text and JSON output, and the parsing of option values. */
package dev.fdrepair.cli.terminal;
