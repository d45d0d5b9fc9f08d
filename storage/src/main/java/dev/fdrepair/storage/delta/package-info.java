/**
 * Deltas: cells that replace those of one segment, addressed by row number. A scan reads a segment
 * through its deltas, so a changed cell costs neither a key lookup nor a copy of its row.
 *
 * <pre>
 * file  = delta*                                       one section each; the metadata is empty
 * delta = columnCount:u32 cells*
 * cells = column:i32 rows column                       column -1 is the history
 * rows  = cellCount:u32 row:u32*                       they ascend
 *       | 2^31+cellCount:u32 intercept:i32 span:u32 packedInts     since STORAGE_FILE 8
 * </pre>
 *
 * <p>In the second form, row i is intercept + (i * (span * 2^32 / cellCount)) / 2^32 +
 * packedInts[i], with integer divisions.
 *
 * <p>The last field of a column's cells has the encoding of {@link dev.fdrepair.storage.column},
 * with one row per cell.
 */
package dev.fdrepair.storage.delta;
