package dev.fdrepair.storage.directory;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Follows the sweeps of one task, and ends them once nobody needs their result. Thread-safe. */
public final class SweepMonitor {
  private final BooleanSupplier isSuperseded;
  private final AtomicLong plannedChangeCount = new AtomicLong();
  private final AtomicLong sweptChangeCount = new AtomicLong();
  private volatile BooleanSupplier hasWaitingReader = () -> false;

  public SweepMonitor(BooleanSupplier isSuperseded) {
    this.isSuperseded = isSuperseded;
  }

  /** Returns the part of the planned changes that has been swept, from 0 to 1. */
  public double getSweptShare() {
    return (double) sweptChangeCount.get() / Math.max(1, plannedChangeCount.get());
  }

  public void setReaderDetector(BooleanSupplier detector) {
    hasWaitingReader = detector;
  }

  public void planChanges(long changeCount) {
    plannedChangeCount.addAndGet(changeCount);
  }

  /** Throws ABORTED if the sweep should end. */
  public void recordChanges(long changeCount) {
    sweptChangeCount.addAndGet(changeCount);
    if (isSuperseded.getAsBoolean() && !hasWaitingReader.getAsBoolean()) {
      throw new FdRepairException(ErrorCode.ABORTED, "another replica has finished the compaction");
    }
  }
}
