package dev.fdrepair.repair.spill;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.LongBuffer;

/** A growing array of longs. Any thread may read it while none changes it. */
public final class SpillableLongList {
  private static final int MIN_CAPACITY = 16;
  private static final LongBuffer NOT_SPILLED = LongBuffer.allocate(0);

  private final SlabPool pool;

  /** Empty while the elements are in {@link #spilledElements}. */
  private long[] elements = LongArrays.EMPTY_ARRAY;

  private LongBuffer spilledElements = NOT_SPILLED;
  private int capacity;
  private int size;

  public SpillableLongList(SlabPool pool) {
    this.pool = pool;
  }

  /** Creates a list of {@code size} zeros. */
  public SpillableLongList(SlabPool pool, int size) {
    this(pool);
    growTo(size);
    this.size = size;
  }

  public int getSize() {
    return size;
  }

  public long get(int index) {
    return index < elements.length ? elements[index] : spilledElements.get(index);
  }

  public void set(int index, long value) {
    if (index < elements.length) {
      elements[index] = value;
    } else {
      spilledElements.put(index, value);
    }
  }

  public void add(long value) {
    if (size == capacity) {
      growTo(Math.max(MIN_CAPACITY, Math.multiplyExact(2, size)));
    }
    set(size++, value);
  }

  /** Removes all elements, and keeps their space. */
  public void clear() {
    size = 0;
  }

  /** Ends the reservation of a list that is about to become unreachable. */
  public void releaseMemory() {
    pool.releaseBytes((long) Long.BYTES * elements.length);
  }

  private void growTo(int newCapacity) {
    LongBuffer oldElements = elements.length > 0 ? LongBuffer.wrap(elements) : spilledElements;
    releaseMemory();
    if (pool.tryPlaceOnHeap((long) Long.BYTES * newCapacity)) {
      elements = new long[newCapacity];
      spilledElements = NOT_SPILLED;
      oldElements.get(0, elements, 0, size);
    } else {
      elements = LongArrays.EMPTY_ARRAY;
      spilledElements =
          pool.allocateScratch(Math.multiplyExact(Long.BYTES, newCapacity)).asLongBuffer();
      spilledElements.put(0, oldElements, 0, size);
    }
    capacity = newCapacity;
  }
}
