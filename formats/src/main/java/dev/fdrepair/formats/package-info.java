/**
 * Reads and writes CSV and Parquet files. Every cell is text: in CSV an unquoted empty field is
 * NULL and {@code ""} is the empty string, and a Parquet value has one text form that converts back
 * without loss. docs/users/files.md specifies both.
 */
package dev.fdrepair.formats;
