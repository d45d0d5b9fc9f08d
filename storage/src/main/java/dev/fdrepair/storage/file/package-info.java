/**
 * The framing that every storage file shares. Integers are little-endian.
 *
 * <pre>
 * file    = header section* entry* trailer
 * header  = magic:"FDRS" kind:u16 formatVersion:u16
 * entry   = sectionLength:u32 sectionChecksum:u32      one per section, in order
 * trailer = sectionCount:u32 frameChecksum:u32         covers header, entries and sectionCount
 * </pre>
 *
 * <p>Checksums are CRC-32C, and together they cover every byte. The last section is the file's
 * metadata, a message of {@code storage.proto}. This release writes format version 5 and also reads
 * 1 to 4.
 *
 * <p>A mapped file can be damaged at any time, so every read is verified after it has happened. A
 * {@link dev.fdrepair.storage.file.SectionReader} does so at once. A {@link
 * dev.fdrepair.storage.file.SectionSlice} records the block, in the thread's {@link
 * dev.fdrepair.storage.file.ReadScope} if it has one, and otherwise in a set that all threads share
 * and that a job verifies before it reports its result.
 */
package dev.fdrepair.storage.file;
