package dev.fdrepair.repair.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Copies arrays into slabs. A slab that becomes full while the pool is over its budget is spilled.
 * Many threads may store, or many may read, but a store must not overlap a read.
 */
public final class SpillableStore {
  private static final int GROWTH_FACTOR = 2;

  private final SlabPool pool;

  @GuardedBy("this")
  private final List<byte[]> heapSlabs = new ArrayList<>();

  @GuardedBy("this")
  private Slab currentSlab = new Slab(ByteBuffer.allocate(0));

  @GuardedBy("this")
  private int currentLength;

  @GuardedBy("this")
  private long totalLength;

  public SpillableStore(SlabPool pool) {
    this.pool = pool;
  }

  /** Stores the first {@code count} of {@code values}. */
  public synchronized StoredArray storeInts(int[] values, int count) {
    StoredArray array = allocateArray(count, Integer.BYTES);
    array.slab.ints.put(array.offset / Integer.BYTES, values, 0, count);
    return array;
  }

  /** Stores the first {@code count} of {@code values}. */
  public synchronized StoredArray storeLongs(long[] values, int count) {
    StoredArray array = allocateArray(count, Long.BYTES);
    array.slab.longs.put(array.offset / Long.BYTES, values, 0, count);
    return array;
  }

  /** Returns the heap to the pool. The stored arrays must not be read afterwards. */
  public synchronized void releaseArrays() {
    heapSlabs.forEach(pool::recycleSlab);
    heapSlabs.clear();
    currentSlab = new Slab(ByteBuffer.allocate(0));
    currentLength = 0;
  }

  @GuardedBy("this")
  private StoredArray allocateArray(int count, int elementBytes) {
    int length =
        Math.toIntExact(Math.ceilDiv((long) count * elementBytes, Long.BYTES) * Long.BYTES);
    totalLength += length;
    if (length > currentSlab.bytes.capacity() - currentLength) {
      if (!heapSlabs.isEmpty() && pool.isOverBudget()) {
        currentSlab.setBytes(pool.spillSlab(heapSlabs.removeLast(), currentLength));
      }
      heapSlabs.add(pool.allocateSlab(length, GROWTH_FACTOR * totalLength));
      currentSlab = new Slab(ByteBuffer.wrap(heapSlabs.getLast()));
      currentLength = 0;
    }
    currentLength += length;
    return new StoredArray(currentSlab, currentLength - length, count);
  }

  /** An immutable array of ints or of longs. */
  public static final class StoredArray {
    public static final StoredArray EMPTY = new StoredArray(new Slab(ByteBuffer.allocate(0)), 0, 0);

    private final Slab slab;
    private final int offset;
    private final int length;

    private StoredArray(Slab slab, int offset, int length) {
      this.slab = slab;
      this.offset = offset;
      this.length = length;
    }

    public int getLength() {
      return length;
    }

    public int getInt(int index) {
      return slab.bytes.getInt(offset + Integer.BYTES * Objects.checkIndex(index, length));
    }

    public long getLong(int index) {
      return slab.bytes.getLong(offset + Long.BYTES * Objects.checkIndex(index, length));
    }

    /** Copies {@code count} longs from the index {@code start} to {@code target}. */
    public void copyLongs(int start, int count, long[] target, int targetStart) {
      slab.longs.get(offset / Long.BYTES + start, target, targetStart, count);
    }
  }

  private static final class Slab {
    ByteBuffer bytes;
    IntBuffer ints;
    LongBuffer longs;

    Slab(ByteBuffer buffer) {
      setBytes(buffer);
    }

    private void setBytes(ByteBuffer buffer) {
      bytes = buffer.order(ByteOrder.nativeOrder());
      ints = bytes.asIntBuffer();
      longs = bytes.asLongBuffer();
    }
  }
}
