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
 * metadata, a message of {@code storage.proto}. This release writes format version 2 and also reads
 * 1.
 */
package dev.fdrepair.storage.file;
