package dev.fdrepair.repair.spill;

import dev.fdrepair.core.env.ScratchBuffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growing array of longs. Any thread may read it while none changes it. */
public final class SpillableLongList {
  private static final int MIN_CAPACITY = 16;

  /** Far less than a heap region, so that code that is compiled on small inputs has this branch. */
  private static final int MIN_SPLIT_CAPACITY = 512;

  private static final int HEADER_ELEMENT_COUNT = SlabPool.ARRAY_HEADER_BYTES / Long.BYTES;
  private static final LongBuffer NO_ELEMENTS = LongBuffer.allocate(0);

  private final SlabPool pool;

  /** The first elements. Empty if the list has spilled. */
  private long[] elements = LongArrays.EMPTY_ARRAY;

  /**
   * All elements of a list that has spilled. Otherwise the last few of a large list, with which its
   * array would occupy one more heap region.
   */
  private LongBuffer laterElements = NO_ELEMENTS;

  /** The bytes of {@link #laterElements}, if the list has spilled. */
  private @Nullable ScratchBuffer scratch;

  private int capacity;
  private int size;

  /** Sets one element during {@link #fillElements}. */
  @FunctionalInterface
  public interface ElementWriter {
    void setElement(int index, long value);
  }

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
    return index < elements.length ? elements[index] : laterElements.get(index - elements.length);
  }

  /** Returns the first int of an element that {@link #addInts} has added. */
  public int getHighInt(int index) {
    return (int) (get(index) >> Integer.SIZE);
  }

  public int getLowInt(int index) {
    return (int) get(index);
  }

  public void set(int index, long value) {
    if (index < elements.length) {
      elements[index] = value;
    } else if (scratch != null) {
      scratch.putLong(index * Long.BYTES, value);
    } else {
      laterElements.put(index - elements.length, value);
    }
  }

  /** Runs {@code filler}, whose threads may set different elements concurrently. */
  public void fillElements(Consumer<ElementWriter> filler) {
    if (scratch == null) {
      filler.accept(this::set);
    } else {
      scratch.updateRange(0, size * Long.BYTES, () -> filler.accept(laterElements::put));
    }
  }

  public void swap(int left, int right) {
    long leftValue = get(left);
    set(left, get(right));
    set(right, leftValue);
  }

  public void add(long value) {
    if (size == capacity) {
      growTo(Math.max(MIN_CAPACITY, Math.multiplyExact(2, size)));
    }
    set(size++, value);
  }

  /** Adds one element, which is ordered by {@code high} and then by the unsigned {@code low}. */
  public void addInts(int high, int low) {
    add(((long) high << Integer.SIZE) | Integer.toUnsignedLong(low));
  }

  /** Sorts the elements in place, ascending. */
  public void sort() {
    if (size <= elements.length) {
      Arrays.sort(elements, 0, size);
    } else {
      it.unimi.dsi.fastutil.Arrays.quickSort(
          0, size, (left, right) -> Long.compare(get(left), get(right)), this::swap);
    }
  }

  /** Removes all elements, and keeps their space. */
  public void clear() {
    size = 0;
  }

  /** Ends the reservation of a list that is about to become unreachable. */
  public void releaseMemory() {
    pool.releaseBytes(elements.length == 0 ? 0 : (long) Long.BYTES * capacity);
  }

  private void growTo(int newCapacity) {
    long[] oldElements = elements;
    LongBuffer oldLaterElements = laterElements;
    int oldCount = Math.min(size, oldElements.length);
    long byteCount = (long) Long.BYTES * newCapacity;
    releaseMemory();
    if (pool.tryPlaceOnHeap(byteCount)) {
      boolean isLarge = newCapacity >= MIN_SPLIT_CAPACITY;
      elements = Arrays.copyOf(oldElements, newCapacity - (isLarge ? HEADER_ELEMENT_COUNT : 0));
      laterElements = isLarge ? LongBuffer.allocate(HEADER_ELEMENT_COUNT) : NO_ELEMENTS;
      oldLaterElements.get(0, elements, oldCount, size - oldCount);
      scratch = null;
    } else {
      elements = LongArrays.EMPTY_ARRAY;
      scratch = pool.allocateScratch(Math.toIntExact(byteCount));
      laterElements = scratch.getBytes().asLongBuffer();
      scratch.updateRange(
          0,
          size * Long.BYTES,
          () -> {
            laterElements.put(0, oldElements, 0, oldCount);
            laterElements.put(oldCount, oldLaterElements, 0, size - oldCount);
          });
    }
    capacity = newCapacity;
  }
}
