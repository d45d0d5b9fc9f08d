package dev.fdrepair.storage.file;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of a section that are read in place. Every read is recorded for a later verification, in
 * the result of {@link #getReads}. That result serves all slices of the section, on the calling
 * thread, and is worth keeping for one loop. Immutable.
 */
public final class SectionSlice {
  private final @Nullable Section section;
  private final long sectionOffset;
  private final MemorySegment bytes;

  SectionSlice(@Nullable Section section, long sectionOffset, MemorySegment bytes) {
    this.section = section;
    this.sectionOffset = sectionOffset;
    this.bytes = bytes;
  }

  public long getByteCount() {
    return bytes.byteSize();
  }

  public ReadBlocks getReads() {
    return section == null ? ReadBlocks.UNTRACKED : section.getReads();
  }

  public int readInt(long offset, ReadBlocks reads) {
    int value = bytes.get(LittleEndian.INT, offset);
    reads.addBlock(getBlock(offset));
    return value;
  }

  public long readLong(long offset, ReadBlocks reads) {
    long value = bytes.get(LittleEndian.LONG, offset);
    reads.addBlock(getBlock(offset));
    return value;
  }

  /** Copies {@code length} bytes to the start of {@code target}. */
  public void copyBytes(long offset, byte[] target, int length, ReadBlocks reads) {
    MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    recordRange(offset, length, reads);
  }

  /** For a sequential loop, which must call {@link #recordRange} before it uses the values. */
  public long readUnrecordedLong(long offset) {
    return bytes.get(LittleEndian.LONG, offset);
  }

  public void recordRange(long offset, long length, ReadBlocks reads) {
    int lastBlock = length > 0 ? getBlock(offset + length - 1) : -1;
    for (int block = getBlock(offset); block <= lastBlock; block++) {
      reads.addBlock(block);
    }
  }

  private int getBlock(long offset) {
    return (int) ((sectionOffset + offset) >>> Section.BLOCK_SHIFT);
  }
}
