/**
 * Indexes from a cell's value to its rows. An {@code .index} file belongs to one segment and has
 * one section per column; the segment's entry in a list names the columns.
 *
 * <pre>
 * section = indexCount:u32 index?        none for a column with few distinct values
 * index   = bucketBits:u32 bucketOffsets:packed entries:packed
 * entry   = row, above an 8-bit tag
 * </pre>
 *
 * <p>The low 8 bits of {@link dev.fdrepair.core.table.ColumnIndex#hashValue} are the tag, and the
 * next {@code bucketBits} select the bucket. There is one entry for each cell that is not NULL, and
 * a bucket has 4 to 8 of them on average.
 */
package dev.fdrepair.storage.index;
