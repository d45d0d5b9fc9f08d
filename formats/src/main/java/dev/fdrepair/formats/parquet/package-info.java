/** Reads and writes Parquet, with its Arrow metadata. */
package dev.fdrepair.formats.parquet;
