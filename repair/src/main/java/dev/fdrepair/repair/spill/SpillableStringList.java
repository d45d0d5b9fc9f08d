package dev.fdrepair.repair.spill;

import dev.fdrepair.core.env.ScratchBuffer;
import dev.fdrepair.repair.wire.ByteSlice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An append-only list of byte strings. Any thread may read it while none changes it. */
public final class SpillableStringList {
  private static final int MIN_CHUNK_BYTES = 256;
  private static final int MAX_CHUNK_BYTES = 2 << 20;

  private final SlabPool pool;
  private final List<Chunk> chunks = new ArrayList<>();

  /**
   * For each string, its chunk above its end there. It starts where its predecessor in that chunk
   * ends.
   */
  private final SpillableLongList ends;

  private int remainingBytes;

  /** {@code array} is null if the bytes are in the scratch space. */
  private record Chunk(ScratchBuffer buffer, byte @Nullable [] array) {}

  public SpillableStringList(SlabPool pool) {
    this.pool = pool;
    ends = new SpillableLongList(pool);
  }

  public int getSize() {
    return ends.getSize();
  }

  public void addString(ByteSlice string) {
    int length = string.getLength();
    if (length >= remainingBytes) {
      addChunk(length + 1);
    }
    Chunk chunk = chunks.getLast();
    int start = chunk.buffer.getLength() - remainingBytes;
    if (chunk.array == null) {
      chunk.buffer.putBytes(start, string.array(), string.start(), length);
    } else {
      System.arraycopy(string.array(), string.start(), chunk.array, start, length);
    }
    remainingBytes -= length;
    ends.add(((chunks.size() - 1L) << Integer.SIZE) | (start + length));
  }

  /** Returns bytes that are valid until the list is cleared. */
  public ByteSlice getString(int index) {
    long end = ends.get(index);
    int start = getStart(index, end);
    Chunk chunk = chunks.get((int) (end >>> Integer.SIZE));
    if (chunk.array != null) {
      return new ByteSlice(chunk.array, start, (int) end);
    }
    byte[] copy = new byte[(int) end - start];
    chunk.buffer.getBytes().get(start, copy);
    return ByteSlice.of(copy);
  }

  public int getLength(int index) {
    long end = ends.get(index);
    return (int) end - getStart(index, end);
  }

  /** Removes all strings, and reuses the last chunk. */
  public void clear() {
    ends.clear();
    remainingBytes = chunks.isEmpty() ? 0 : chunks.getLast().buffer.getLength();
    while (chunks.size() > 1) {
      releaseChunk(chunks.removeFirst());
    }
  }

  /** Ends the reservation of a list that is about to become unreachable. */
  public void releaseMemory() {
    ends.releaseMemory();
    chunks.forEach(this::releaseChunk);
  }

  private int getStart(int index, long end) {
    return (int) Math.max(end & (-1L << Integer.SIZE), index == 0 ? 0 : ends.get(index - 1));
  }

  private void releaseChunk(Chunk chunk) {
    pool.releaseBytes(chunk.array == null ? 0 : chunk.array.length);
  }

  private void addChunk(int minBytes) {
    long previousLength = chunks.isEmpty() ? 0 : chunks.getLast().buffer.getLength();
    int arrayBytes =
        Math.clamp(
            Long.highestOneBit(2 * (previousLength + SlabPool.ARRAY_HEADER_BYTES)),
            MIN_CHUNK_BYTES,
            MAX_CHUNK_BYTES);
    int length = Math.max(minBytes, arrayBytes - SlabPool.ARRAY_HEADER_BYTES);
    byte[] array = pool.tryPlaceOnHeap(length) ? new byte[length] : null;
    chunks.add(
        new Chunk(
            array == null
                ? pool.allocateScratch(length)
                : new ScratchBuffer(ByteBuffer.wrap(array)),
            array));
    remainingBytes = length;
  }
}
