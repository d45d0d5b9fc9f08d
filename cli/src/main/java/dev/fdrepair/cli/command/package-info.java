/** One picocli class per command, and the option groups that several commands share. */
package dev.fdrepair.cli.command;
