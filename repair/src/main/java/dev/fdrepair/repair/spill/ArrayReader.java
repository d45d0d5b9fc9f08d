package dev.fdrepair.repair.spill;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.fdrepair.repair.spill.SpillableStore.Slab;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import java.lang.foreign.MemorySegment;

/** Reads the output of an {@link ArrayWriter}. Not thread-safe. */
public final class ArrayReader {

  private final MemorySegment content;
  private long position;

  /** Stored arrays share a buffer of up to 2 GiB, which starts at this offset. */
  private long slabStart;

  private Slab slab = SpillableStore.EMPTY_SLAB;

  ArrayReader(MemorySegment content) {
    this.content = content;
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
