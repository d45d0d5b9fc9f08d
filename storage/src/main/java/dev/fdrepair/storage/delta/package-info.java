/**
 * Deltas: cells that replace those of one segment, addressed by row number. A scan reads a segment
 * through its deltas, so a changed cell costs neither a key lookup nor a copy of its row.
 *
 * <pre>
 * file  = delta*                                       one section each; the metadata is empty
 * delta = columnCount:u32 cells*
 * cells = column:i32 cellCount:u32 row:u32* column     rows ascend; column -1 is the history
 * </pre>
 *
 * <p>The last field has the encoding of {@link dev.fdrepair.storage.column}, with one row per cell.
 */
package dev.fdrepair.storage.delta;
