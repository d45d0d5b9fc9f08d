package dev.fdrepair.storage.file;

import dev.fdrepair.core.env.MappedPages;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of a section that are read in place. Every read is recorded for a later verification, in
 * the result of {@link #getReads}. That result serves all slices of the section, on the calling
 * thread, and is worth keeping for one loop. Immutable.
 */
public final class SectionSlice {
  /** The unit in which reads are recorded. */
  public static final int BLOCK_BYTES = Section.BLOCK_BYTES;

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
    recordWord(offset, reads);
    return value;
  }

  public long readLong(long offset, ReadBlocks reads) {
    long value = bytes.get(LittleEndian.LONG, offset);
    recordWord(offset, reads);
    return value;
  }

  /** Copies {@code length} bytes to the start of {@code target}. */
  public void copyBytes(long offset, byte[] target, int length, ReadBlocks reads) {
    MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    recordRange(offset, length, reads);
  }

  /**
   * For a hot loop, in which a record would keep the compiler from hoisting the bounds checks. A
   * second loop must record the reads before any value is used, unless {@link ReadBlocks#isFull}.
   */
  public long readUnrecordedLong(long offset) {
    return bytes.get(LittleEndian.LONG, offset);
  }

  /** See {@link #readUnrecordedLong}. */
  public int readUnrecordedInt(long offset) {
    return bytes.get(LittleEndian.INT, offset);
  }

  /** Records the read of an integer of up to 8 bytes. */
  public void recordWord(long offset, ReadBlocks reads) {
    reads.addBlock(getBlock(offset));
  }

  public void recordRange(long offset, long length, ReadBlocks reads) {
    int lastBlock = length > 0 && !reads.isFull() ? getBlock(offset + length - 1) : -1;
    for (int block = getBlock(offset); block <= lastBlock; block++) {
      reads.addBlock(block);
    }
  }

  /**
   * Starts to read the block of {@code offset} from the disk, so that several such reads overlap.
   */
  public void prefetchBlock(long offset) {
    if (section != null) {
      MemorySegment content = section.getContent();
      long start =
          Math.clamp((long) getBlock(offset) << Section.BLOCK_SHIFT, 0, content.byteSize());
      MappedPages.prefetchPages(
          content.asSlice(start, Math.min(Section.BLOCK_BUFFER_BYTES, content.byteSize() - start)));
    }
  }

  private int getBlock(long offset) {
    return (int) ((sectionOffset + offset) >>> Section.BLOCK_SHIFT);
  }
}
