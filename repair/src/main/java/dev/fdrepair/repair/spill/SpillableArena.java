package dev.fdrepair.repair.spill;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.core.env.ScratchBuffer;
import dev.fdrepair.repair.wire.ByteSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records of variable length, each at a non-negative <em>handle</em>. Records that are allocated
 * together are adjacent, so they share cache lines. Any thread may read it while none changes it.
 */
public final class SpillableArena {
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** A handle is the index of a chunk above an offset there, in units of this many bytes. */
  private static final int ALIGNMENT = Integer.BYTES;

  private static final int OFFSET_BITS = 16;
  private static final int MAX_CHUNK_COUNT = 1 << (Integer.SIZE - 1 - OFFSET_BITS);
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = ALIGNMENT << OFFSET_BITS;

  /** The chunks in the scratch space are parts of files of up to this size. */
  private static final int MAX_SCRATCH_BYTES = 4 << 20;

  private final SlabPool pool;
  private final List<Chunk> chunks = new ArrayList<>();

  /** The array of each chunk, or null if it is in the scratch space. */
  private byte[] @Nullable [] arrays = new byte[0][];

  private ScratchBuffer lastScratch = new ScratchBuffer(ByteBuffer.allocate(0));
  private int usedScratchBytes;
  private int lastChunk = -1;
  private int nextOffset;
  private int remainingBytes;

  private record Chunk(ScratchBuffer buffer, int start, int length) {}

  public SpillableArena(SlabPool pool) {
    this.pool = pool;
  }

  /** Returns the handle of a record of {@code length} bytes with any content. */
  public int allocateRecord(int length) {
    int alignedLength = (length + ALIGNMENT - 1) & -ALIGNMENT;
    while (alignedLength >= remainingBytes) {
      advanceChunk(alignedLength);
    }
    int handle = (lastChunk << OFFSET_BITS) | (nextOffset / ALIGNMENT);
    nextOffset += alignedLength;
    remainingBytes -= alignedLength;
    return handle;
  }

  /** {@code field} is an offset within the record, here and below. */
  public int getInt(int handle, int field) {
    byte[] array = arrays[handle >>> OFFSET_BITS];
    int offset = getOffset(handle, field);
    return array != null
        ? (int) INT_VIEW.get(array, offset)
        : getBuffer(handle).getBytes().getInt(getBufferOffset(handle, field));
  }

  public void setInt(int handle, int field, int value) {
    byte[] array = arrays[handle >>> OFFSET_BITS];
    if (array != null) {
      INT_VIEW.set(array, getOffset(handle, field), value);
    } else {
      getBuffer(handle).putInt(getBufferOffset(handle, field), value);
    }
  }

  public long getLong(int handle, int field) {
    byte[] array = arrays[handle >>> OFFSET_BITS];
    int offset = getOffset(handle, field);
    return array != null
        ? (long) LONG_VIEW.get(array, offset)
        : getBuffer(handle).getBytes().getLong(getBufferOffset(handle, field));
  }

  public void setLong(int handle, int field, long value) {
    byte[] array = arrays[handle >>> OFFSET_BITS];
    if (array != null) {
      LONG_VIEW.set(array, getOffset(handle, field), value);
    } else {
      getBuffer(handle).putLong(getBufferOffset(handle, field), value);
    }
  }

  /** Returns the bytes that {@link #setString} has stored. They are valid until {@link #clear}. */
  public ByteSlice getString(int handle, int field) {
    return getSubstring(handle, field, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns up to {@code maxLength} bytes of a string, from its index {@code offset}. For a spilled
   * record they are a heap copy without a reservation, so the caller must retain only a few.
   */
  public ByteSlice getSubstring(int handle, int field, int offset, int maxLength) {
    byte[] array = arrays[handle >>> OFFSET_BITS];
    int length = Math.min(maxLength, getInt(handle, field) - offset);
    int startField = field + Integer.BYTES + offset;
    int start = getOffset(handle, startField);
    if (array == null) {
      array = new byte[length];
      getBuffer(handle).getBytes().get(getBufferOffset(handle, startField), array);
      start = 0;
    }
    return new ByteSlice(array, start, start + length);
  }

  public boolean hasString(int handle, int field, ByteSlice string) {
    int length = string.getLength();
    if (getInt(handle, field) != length) {
      return false;
    }
    byte[] array = arrays[handle >>> OFFSET_BITS];
    int start = getOffset(handle, field + Integer.BYTES);
    return array == null
        ? getString(handle, field).hasSameBytes(string)
        : Arrays.equals(array, start, start + length, string.array(), string.start(), string.end());
  }

  /** Stores the length of {@code string} as an int, followed by its bytes. */
  public void setString(int handle, int field, ByteSlice string) {
    setInt(handle, field, string.getLength());
    byte[] array = arrays[handle >>> OFFSET_BITS];
    int start = getOffset(handle, field + Integer.BYTES);
    if (array != null) {
      System.arraycopy(string.array(), string.start(), array, start, string.getLength());
    } else {
      getBuffer(handle)
          .putBytes(
              getBufferOffset(handle, field + Integer.BYTES),
              string.array(),
              string.start(),
              string.getLength());
    }
  }

  /** Removes all records, and keeps their space. */
  public void clear() {
    lastChunk = -1;
    remainingBytes = 0;
  }

  /** Ends the reservation of an arena that is about to become unreachable. */
  public void releaseMemory() {
    for (byte[] array : arrays) {
      pool.releaseBytes(array == null ? 0 : array.length);
    }
  }

  private ScratchBuffer getBuffer(int handle) {
    return chunks.get(handle >>> OFFSET_BITS).buffer;
  }

  private int getBufferOffset(int handle, int field) {
    return chunks.get(handle >>> OFFSET_BITS).start + getOffset(handle, field);
  }

  private static int getOffset(int handle, int field) {
    return (handle & ((1 << OFFSET_BITS) - 1)) * ALIGNMENT + field;
  }

  /** A chunk above the greatest size has one record, because a handle cannot reach its end. */
  private void advanceChunk(int recordLength) {
    if (++lastChunk == chunks.size()) {
      checkState(lastChunk < MAX_CHUNK_COUNT, "an arena has over %s chunks", MAX_CHUNK_COUNT);
      long previousLength = chunks.isEmpty() ? 0 : chunks.getLast().length;
      addChunk(
          Math.max(
              recordLength + 1, Math.clamp(2 * previousLength, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES)));
    }
    nextOffset = 0;
    remainingBytes =
        Math.min(chunks.get(lastChunk).length, Math.max(MAX_CHUNK_BYTES, recordLength + 1));
  }

  private void addChunk(int length) {
    if (lastChunk == arrays.length) {
      arrays = Arrays.copyOf(arrays, 2 * lastChunk + 1);
    }
    if (pool.tryPlaceOnHeap(length)) {
      byte[] array = new byte[length];
      chunks.add(new Chunk(new ScratchBuffer(ByteBuffer.wrap(array)), 0, length));
      arrays[lastChunk] = array;
      return;
    }
    if (lastScratch.getLength() - usedScratchBytes < length) {
      usedScratchBytes = 0;
      lastScratch =
          pool.allocateScratch(
              Math.max(length, Math.min(2 * lastScratch.getLength(), MAX_SCRATCH_BYTES)));
    }
    chunks.add(new Chunk(lastScratch, usedScratchBytes, length));
    usedScratchBytes += length;
  }
}
