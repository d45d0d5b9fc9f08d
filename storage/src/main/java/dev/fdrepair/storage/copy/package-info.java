/**
 * Row-major copies of segments, in which a row lies on one page instead of two per column. A copy
 * is local to a node and never needed: whatever it cannot read is read from the columns.
 *
 * <pre>
 * file      = header padding pages* firstRows        one section each; the metadata is empty
 * pages     = page*                                  each of 4 KiB, and aligned in the file
 * page      = entry* zeros
 * entry     = length:u16 checksum:u32 record         length 0 for a row that exceeds a page
 * firstRows = pagesOffset:u32 pageCount:u32 firstRow:u32*
 * </pre>
 *
 * <p>{@link dev.fdrepair.storage.column.RowRecordReader} specifies the header and the records. A
 * checksum is the record's CRC-32C plus a hash of the segment's name and the row number.
 */
package dev.fdrepair.storage.copy;
