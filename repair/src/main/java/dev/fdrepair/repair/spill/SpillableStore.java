package dev.fdrepair.repair.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.env.ScratchBuffer;
import dev.fdrepair.repair.wire.ByteSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Copies many arrays into slabs, and releases them together. Thread-safe. */
public final class SpillableStore {
  private static final int GROWTH_FACTOR = 2;
  static final Slab EMPTY_SLAB = Slab.wrapBytes(ByteBuffer.allocate(0));

  // A virtual call would have three receiver classes: on the heap, direct, and mapped read-only.
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final SlabPool pool;
  private final long maxHeapBytes;

  @GuardedBy("this")
  private final List<ScratchBuffer> slabs = new ArrayList<>();

  /** The first has {@link #currentLength} used bytes, and the others are unused. */
  @GuardedBy("this")
  private final Queue<Slab> openSlabs = new ArrayDeque<>();

  @GuardedBy("this")
  private int currentLength;

  @GuardedBy("this")
  private long totalLength;

  record Slab(ScratchBuffer buffer, ByteBuffer bytes, IntBuffer ints, LongBuffer longs) {
    Slab(ScratchBuffer buffer) {
      this(
          buffer,
          buffer.getBytes(),
          buffer.getBytes().asIntBuffer(),
          buffer.getBytes().asLongBuffer());
    }

    /** Returns a slab that is only read. */
    static Slab wrapBytes(ByteBuffer bytes) {
      return new Slab(new ScratchBuffer(bytes));
    }
  }

  public SpillableStore(SlabPool pool) {
    this(pool, Long.MAX_VALUE);
  }

  /**
   * Creates a store that spills all but its first {@code maxHeapBytes}, even if the pool has heap
   * left.
   */
  public SpillableStore(SlabPool pool, long maxHeapBytes) {
    this.pool = pool;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Stores the first {@code count} of {@code values}. */
  public StoredArray storeInts(int[] values, int count) {
    StoredArray array = allocateArray(count, Integer.BYTES);
    array.slab.buffer.updateRange(
        array.offset,
        count * Integer.BYTES,
        () -> array.slab.ints.put(array.offset / Integer.BYTES, values, 0, count));
    return array;
  }

  /** Stores the first {@code count} of {@code values}. */
  public StoredArray storeLongs(long[] values, int count) {
    StoredArray array = allocateArray(count, Long.BYTES);
    array.slab.buffer.updateRange(
        array.offset,
        count * Long.BYTES,
        () -> array.slab.longs.put(array.offset / Long.BYTES, values, 0, count));
    return array;
  }

  public StoredArray storeBytes(ByteSlice bytes) {
    StoredArray array = allocateArray(bytes.getLength(), Byte.BYTES);
    array.slab.buffer.updateRange(
        array.offset,
        bytes.getLength(),
        () -> array.slab.bytes.put(array.offset, bytes.array(), bytes.start(), bytes.getLength()));
    return array;
  }

  /** Returns the slabs to the pool. The stored arrays must not be read afterwards. */
  public synchronized void releaseArrays() {
    slabs.forEach(pool::recycleSlab);
    slabs.clear();
    openSlabs.clear();
    currentLength = 0;
  }

  /** A new slab's page faults take milliseconds, during which no other thread may have to wait. */
  private StoredArray allocateArray(int count, int elementBytes) {
    int length =
        Math.toIntExact(Math.ceilDiv((long) count * elementBytes, Long.BYTES) * Long.BYTES);
    long newTotalLength;
    synchronized (this) {
      totalLength += length;
      newTotalLength = totalLength;
      StoredArray array = length == 0 ? StoredArray.EMPTY : tryAllocateArray(count, length);
      if (array != null) {
        return array;
      }
    }
    ScratchBuffer buffer =
        newTotalLength > maxHeapBytes
            ? pool.allocateScratchSlab(length)
            : pool.allocateSlab(length, GROWTH_FACTOR * newTotalLength);
    synchronized (this) {
      slabs.add(buffer);
      openSlabs.add(new Slab(buffer));
      return Objects.requireNonNull(tryAllocateArray(count, length));
    }
  }

  /** Closes the slabs before the first that has {@code length} free bytes. */
  @GuardedBy("this")
  private @Nullable StoredArray tryAllocateArray(int count, int length) {
    for (; !openSlabs.isEmpty(); openSlabs.remove()) {
      Slab slab = openSlabs.element();
      if (length <= slab.bytes.capacity() - currentLength) {
        currentLength += length;
        return new StoredArray(slab, currentLength - length, count);
      }
      currentLength = 0;
    }
    return null;
  }

  /** An immutable array of bytes, ints or longs. */
  public static final class StoredArray {
    public static final StoredArray EMPTY = new StoredArray(EMPTY_SLAB, 0, 0);

    private final Slab slab;
    private final int offset;
    private final int length;

    StoredArray(Slab slab, int offset, int length) {
      this.slab = slab;
      this.offset = offset;
      this.length = length;
    }

    public int getLength() {
      return length;
    }

    public int getInt(int index) {
      return (int) INTS.get(slab.bytes, offset + Integer.BYTES * Objects.checkIndex(index, length));
    }

    public long getLong(int index) {
      return (long) LONGS.get(slab.bytes, offset + Long.BYTES * Objects.checkIndex(index, length));
    }

    ByteBuffer sliceBytes(int elementBytes) {
      return slab.bytes.slice(offset, length * elementBytes);
    }

    public byte[] copyBytes() {
      byte[] bytes = new byte[length];
      slab.bytes.get(offset, bytes);
      return bytes;
    }

    /** Copies {@code count} longs from the index {@code start} to {@code target}. */
    public void copyLongs(int start, int count, long[] target, int targetStart) {
      slab.longs.get(offset / Long.BYTES + start, target, targetStart, count);
    }
  }
}
