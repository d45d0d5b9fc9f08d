package dev.fdrepair.repair.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.env.ScratchBuffer;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.WorkerResources;
import dev.fdrepair.core.memory.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether a job's next array goes on the heap or into its scratch space, and recycles
 * slabs. A slab of the full size is so large that the garbage collector does not copy it.
 * Thread-safe.
 */
public final class SlabPool {
  /** A smaller array is not worth a scratch file. */
  static final int MIN_SPILLED_BYTES = 1 << 16;

  /**
   * A large array occupies whole heap regions, so its length is this much less than a power of two.
   */
  static final int ARRAY_HEADER_BYTES = 64;

  private static final int MAX_SLAB_BYTES = 8 << 20;

  private static final int MIN_SLABS_PER_BUDGET = 64;

  /** Arrays that can spill leave this share of the jobs' limit to the structures that cannot. */
  private static final int HEADROOM_DIVISOR = 4;

  /**
   * They also leave this much, up to half of that limit, for what no pool reserves: classes, the
   * tables of open segments, a pass's sample, and the brief copies of long cells. None of those
   * shrinks with the heap.
   */
  private static final long MAX_FIXED_HEADROOM_BYTES = 48 << 20;

  private final long budgetBytes;
  private final MemoryAccount memory;
  private final ScratchSpace scratchSpace;
  private final int fullSlabBytes;
  private final AtomicLong scratchBytes = new AtomicLong();

  @GuardedBy("this")
  private final List<ScratchBuffer> freeSlabs = new ArrayList<>();

  @GuardedBy("this")
  private long overdraftBytes;

  /**
   * Reserves from {@code jobMemory}, and spills beyond {@code budgetBytes} or when that refuses.
   */
  public SlabPool(long budgetBytes, MemoryAccount jobMemory, ScratchSpace scratchSpace) {
    this.budgetBytes = budgetBytes;
    this.scratchSpace = scratchSpace;
    memory = jobMemory.openChild();
    fullSlabBytes =
        Integer.highestOneBit(
                Math.clamp(
                    budgetBytes / MIN_SLABS_PER_BUDGET, 2 * MIN_SPILLED_BYTES, MAX_SLAB_BYTES))
            - ARRAY_HEADER_BYTES;
  }

  /** Returns a pool for temporary arrays, within what is left of this one's budget. */
  public SlabPool openChild() {
    return new SlabPool(Math.max(0, budgetBytes - memory.getReservedBytes()), memory, scratchSpace);
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  /** Ends all reservations. */
  public void releaseAll() {
    memory.close();
  }

  /** Reserves heap for an array that the caller can do without or can spill. */
  public synchronized boolean tryReserveBytes(long byteCount) {
    long limitBytes = memory.getLimitBytes();
    long headroomBytes =
        Math.min(limitBytes / 2, MAX_FIXED_HEADROOM_BYTES)
            + (overdraftBytes > 0 ? 0 : limitBytes / HEADROOM_DIVISOR);
    return byteCount - overdraftBytes <= budgetBytes - memory.getReservedBytes()
        && memory.getAvailableBytes() - byteCount >= headroomBytes
        && memory.tryReserveBytes(byteCount);
  }

  /** Returns what the job can still reserve, less the heap of what no pool reserves. */
  public static long computeFreeBytes(WorkerResources resources) {
    return resources.availableBytes()
        - Math.min(resources.limitBytes() / HEADROOM_DIVISOR, MAX_FIXED_HEADROOM_BYTES);
  }

  /**
   * Raises the budget by a third, or ends that, for a phase in which the job holds nothing else.
   */
  public synchronized void setOverdraft(boolean isAllowed) {
    overdraftBytes = isAllowed ? budgetBytes / 3 : 0;
  }

  /** Reserves heap for an array that cannot spill, or throws ABORTED. */
  public void reserveBytes(long byteCount) {
    memory.reserveBytes(byteCount);
  }

  public void releaseBytes(long byteCount) {
    memory.releaseBytes(byteCount);
  }

  /** Returns the bytes that have been allocated in the scratch space. */
  public long getScratchBytes() {
    return scratchBytes.get();
  }

  /** Leaves the recycled slabs to the garbage collector. */
  public synchronized void discardFreeSlabs() {
    freeSlabs.forEach(this::releaseBuffer);
    freeSlabs.clear();
  }

  /** Returns whether an array of {@code length} bytes goes on the heap, and reserves it if so. */
  boolean tryPlaceOnHeap(long length) {
    if (length >= MIN_SPILLED_BYTES && length <= Integer.MAX_VALUE) {
      return tryReserveBytes(length);
    }
    reserveBytes(length);
    return true;
  }

  /** Returns {@code length} zero bytes in the scratch space. */
  ScratchBuffer allocateScratch(int length) {
    scratchBytes.addAndGet(length);
    return scratchSpace.allocateBytes(length);
  }

  /** Returns a slab of at least {@code minBytes} in the scratch space. */
  ScratchBuffer allocateScratchSlab(int minBytes) {
    return allocateScratch(Math.max(minBytes, fullSlabBytes));
  }

  /** Returns a slab with any content, of at least {@code minBytes}. */
  ScratchBuffer allocateSlab(int minBytes, long preferredBytes) {
    int length = (int) Math.max(minBytes, Math.min(preferredBytes, fullSlabBytes));
    synchronized (this) {
      if (length == fullSlabBytes && !freeSlabs.isEmpty()) {
        return freeSlabs.removeLast();
      }
    }
    return tryPlaceOnHeap(length)
        ? new ScratchBuffer(ByteBuffer.allocate(length))
        : allocateScratch(length);
  }

  /** Takes back a slab to which nobody refers any longer. */
  synchronized void recycleSlab(ScratchBuffer slab) {
    if (slab.getLength() == fullSlabBytes) {
      freeSlabs.add(slab);
    } else {
      releaseBuffer(slab);
    }
  }

  private void releaseBuffer(ScratchBuffer buffer) {
    if (!buffer.getBytes().isDirect()) {
      releaseBytes(buffer.getLength());
    }
  }
}
