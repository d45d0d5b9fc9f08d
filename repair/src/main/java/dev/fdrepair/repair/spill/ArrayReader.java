package dev.fdrepair.repair.spill;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.repair.spill.SpillableStore.Slab;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** Reads the output of an {@link ArrayWriter}. Not thread-safe. */
public final class ArrayReader {
  /** Fits into the first-level cache. */
  private static final int CHECKSUM_CHUNK_BYTES = 1 << 14;

  private final MemorySegment content;
  private long position;

  /** Stored arrays share a buffer of up to 2 GiB, which starts at this offset. */
  private long slabStart;

  private Slab slab = SpillableStore.EMPTY_SLAB;

  /**
   * Creates a reader of {@code content}, which the caller has {@linkplain #verifyChecksum
   * verified}.
   */
  public ArrayReader(MemorySegment content) {
    this.content = content;
  }

  /** Throws CORRUPT_DATA unless {@code content} is the whole and undamaged output of a writer. */
  public static void verifyChecksum(MemorySegment content) {
    long endOffset = content.byteSize() - Long.BYTES;
    var checksum = new CRC32C();
    // An unreadable page inside the checksum intrinsic would abort the JVM.
    byte[] chunk = new byte[CHECKSUM_CHUNK_BYTES];
    for (long offset = 0; offset < endOffset; offset += chunk.length) {
      int length = (int) Math.min(chunk.length, endOffset - offset);
      MemorySegment.copy(content, JAVA_BYTE, offset, chunk, 0, length);
      checksum.update(chunk, 0, length);
    }
    if (endOffset < 0 || content.get(JAVA_LONG_UNALIGNED, endOffset) != checksum.getValue()) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA,
          "an array file of %d bytes has a checksum mismatch".formatted(content.byteSize()));
    }
  }

  public long readNumber() {
    position += Long.BYTES;
    return content.get(JAVA_LONG_UNALIGNED, position - Long.BYTES);
  }

  public int readInt() {
    return Math.toIntExact(readNumber());
  }

  public byte[] readBytes() {
    return readArray().toArray(JAVA_BYTE);
  }

  public int[] readInts() {
    return readArray().toArray(JAVA_INT_UNALIGNED);
  }

  public long[] readLongs() {
    return readArray().toArray(JAVA_LONG_UNALIGNED);
  }

  /** Returns a view of the content, whose elements have {@code elementBytes}. */
  public StoredArray readStoredArray(int elementBytes) {
    long start = position + Long.BYTES;
    long byteCount = readArray().byteSize();
    if (start + byteCount > slabStart + slab.bytes().capacity()) {
      slabStart = start;
      long length = Math.min(content.byteSize() - start, Integer.MAX_VALUE - Long.BYTES);
      slab = Slab.wrapBytes(content.asSlice(start, length).asByteBuffer());
    }
    return new StoredArray(slab, (int) (start - slabStart), (int) (byteCount / elementBytes));
  }

  private MemorySegment readArray() {
    long byteCount = readNumber();
    MemorySegment array = content.asSlice(position, byteCount);
    position += Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
    return array;
  }
}
