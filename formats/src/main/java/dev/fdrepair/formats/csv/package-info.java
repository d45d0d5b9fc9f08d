/** Reads and writes delimited text. */
package dev.fdrepair.formats.csv;
