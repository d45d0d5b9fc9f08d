/**
 * Segments: immutable runs of rows with encoded columns and a primary key index. Both table rows
 * and the rewrites of a patch are stored in this form.
 *
 * <pre>
 * file     = segment* SegmentFileMetadata        as sections of a framed file
 * segment  = column* keyIndex rowHashes?          one section each
 * keyIndex = slotCount:u32 slot:u32* filter?      the filter from version 8 on
 * filter   = wordCount:u32 word:u64*             see KeyFilter
 * slot     = tag:12 bits, above (row + 1):20 bits; 0 if empty
 * rowHashes = seed:u64 sum:u64*                  only for table rows
 * </pre>
 *
 * <p>A row's sum is that of {@link dev.fdrepair.core.table.RowHashes}, over the table's columns
 * outside the primary key.
 *
 * <p>The index is a hash table with linear probing at a load factor of 2/3. The high bits of {@link
 * dev.fdrepair.storage.segment.PrimaryKey#hash} select the first slot and its low bits are the tag.
 */
package dev.fdrepair.storage.segment;
