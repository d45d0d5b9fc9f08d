package dev.fdrepair.repair.spill;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.env.ScratchSpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Accounts for the heap of a job's {@link SpillableStore}s, and recycles their slabs. A slab of the
 * full size is so large that the garbage collector does not copy it. Thread-safe.
 */
public final class SlabPool {
  /** With its array header, such a slab fills whole heap regions. */
  private static final int MAX_SLAB_BYTES = (8 << 20) - 64;

  private static final int MIN_SLAB_BYTES = 1 << 14;
  private static final int MIN_SLABS_PER_BUDGET = 64;

  private final long budgetBytes;
  private final ScratchSpace scratchSpace;
  private final int fullSlabBytes;

  @GuardedBy("this")
  private final List<byte[]> freeSlabs = new ArrayList<>();

  @GuardedBy("this")
  private long usedBytes;

  public SlabPool(long budgetBytes, ScratchSpace scratchSpace) {
    this.budgetBytes = budgetBytes;
    this.scratchSpace = scratchSpace;
    fullSlabBytes = Math.clamp(budgetBytes / MIN_SLABS_PER_BUDGET, MIN_SLAB_BYTES, MAX_SLAB_BYTES);
  }

  /** Returns a slab with any content, of at least {@code minBytes}. */
  byte[] allocateSlab(int minBytes, long preferredBytes) {
    int length = (int) Math.max(minBytes, Math.min(preferredBytes, fullSlabBytes));
    synchronized (this) {
      usedBytes += length;
      if (length == fullSlabBytes && !freeSlabs.isEmpty()) {
        return freeSlabs.removeLast();
      }
    }
    return new byte[length];
  }

  /** Takes back a slab to which nobody refers any longer. */
  synchronized void recycleSlab(byte[] slab) {
    usedBytes -= slab.length;
    if (slab.length == fullSlabBytes) {
      freeSlabs.add(slab);
    }
  }

  /** Leaves the recycled slabs to the garbage collector. */
  public synchronized void discardFreeSlabs() {
    freeSlabs.clear();
  }

  synchronized boolean isOverBudget() {
    return usedBytes > budgetBytes;
  }

  /** Moves the first {@code length} bytes of {@code slab} to the scratch space, and recycles it. */
  ByteBuffer spillSlab(byte[] slab, int length) {
    ByteBuffer spilled = scratchSpace.storeBytes(slab, length);
    recycleSlab(slab);
    return spilled;
  }
}
