/**
 * A log-structured merge tree for small, immutable records that are kept for years: the rewrite
 * logs of a shard, and the pass records of the controller. {@link
 * dev.fdrepair.storage.archive.Archive} is the entry point.
 *
 * <p>An {@code .archive} file has the framing of {@link dev.fdrepair.storage.file}, with these
 * sections. The messages are specified in {@code archive.proto}.
 *
 * <pre>
 * sections = block+ bucket+ ArchiveFileMetadata
 * block    = zstd(ArchiveBlock)              or zlib; records in ascending order of id
 * bucket   = entryCount:u32 entry*           selected by the high bits of a key hash
 * entry    = lowHashBits:u32 address:u32     address = blockIndex * 4096 + indexInBlock
 * </pre>
 */
package dev.fdrepair.storage.archive;
