/**
 * The encoding of one column of a segment, which fills one file section.
 *
 * <pre>
 * column          = dictionary encoding:u32 (packed | firstOccurrence) prefixes:column?
 * dictionary      = (size:u32 | 2^31+size:u32 slope:u32)
 *                   symbolTable blockOffset:i32* relativeOffsets:packed
 *                   byteCount:u32 byte* padding:u64
 * symbolTable     = symbolCount:u32 (bytes:u64 length:u32)*      no symbols: entries are raw
 * firstOccurrence = repeatBitmap:u64* repeatsBeforeWord:packed repeatedCodes:packed
 * packed          = count:u32 bitWidth:u32 u64*                  low bits first, one spare word
 * </pre>
 *
 * <p>Code 0 is NULL, and the other codes number the distinct values in order of first occurrence.
 * Entries form blocks of 32. A block has one absolute offset and 33 relative ones, the last of
 * which is its end. Entry i of a block starts at their sum plus i * slope / 32, rounded down.
 * Before {@code STORAGE_FILE} 8 there is no slope. A dictionary of at least 1 KiB and one byte per
 * row is compressed with a symbol table if that saves a tenth of its bytes.
 *
 * <p>Encoding 0 packs every row's code. Encoding 1 stores only the codes of the rows that repeat an
 * earlier value or are NULL, and is chosen when at most a quarter of the rows do. An identifier
 * column then needs little more than one bit per row.
 *
 * <p>Since {@code STORAGE_FILE} 8, encodings 2 and 3 are 0 and 1 with a column of prefixes. Its row
 * i is the start of the value with code i + 1, and the dictionary has the rest. Histories use them.
 */
package dev.fdrepair.storage.column;
