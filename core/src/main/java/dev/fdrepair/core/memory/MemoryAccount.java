package dev.fdrepair.core.memory;

import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one consumer has reserved from a {@link MemoryBudget}. A consumer reserves before
 * it allocates, per array, message or batch of objects. Thread-safe.
 *
 * <p>Consumers that grow together would all be refused halfway. So the first of them to find its
 * pool full gets <em>priority</em>, and may overdraw the pool until it has finished. Small
 * consumers may overdraw it too, so that large ones do not starve them.
 */
public final class MemoryAccount implements AutoCloseable {
  private static final long MAX_SMALL_CONSUMER_BYTES = 64 << 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final MemoryBudget budget;
  private final MemoryPool pool;
  private final @Nullable MemoryAccount parent;

  /** Written under the lock. Other accounts read it without, while they hold their own. */
  private volatile long reservedBytes;

  private long peakBytes;
  private boolean isClosed;
  private volatile @Nullable FdRepairException revocationReason;

  MemoryAccount(MemoryBudget budget, MemoryPool pool, @Nullable MemoryAccount parent) {
    this.budget = budget;
    this.pool = pool;
    this.parent = parent;
  }

  /** Returns an account that refuses nothing, for a job outside a node. */
  public static MemoryAccount createUnlimited() {
    return new MemoryBudget(Long.MAX_VALUE / 2).openAccount(MemoryPool.JOBS);
  }

  /** Returns an account for a phase or a data structure, whose bytes also count toward this one. */
  public MemoryAccount openChild() {
    return new MemoryAccount(budget, pool, this);
  }

  /**
   * Reserves {@code byteCount}. If it does not fit, a job gets ABORTED. Other consumers get
   * OVERLOADED, or LIMIT_EXCEEDED if this account alone would exceed its pool.
   */
  public void reserveBytes(long byteCount) {
    checkNotRevoked();
    if (!tryReserveBytes(byteCount) && !tryOverdrawPool(byteCount)) {
      releasePriority();
      throw budget.createRefusal(pool, byteCount, getReservedBytes() + byteCount);
    }
  }

  /**
   * Waits until {@code byteCount} fits, and reserves it. Throws if it never can. The calling task
   * must hold nothing else in this pool.
   *
   * @param sleeper blocks for a duration, and may throw to end the wait
   */
  public void awaitBytes(long byteCount, Consumer<Duration> sleeper) {
    if (byteCount > getLimitBytes()) {
      throw budget.createRefusal(pool, byteCount, byteCount);
    }
    while (!tryReserveBytes(byteCount)) {
      sleeper.accept(POLL_INTERVAL);
    }
  }

  /**
   * Sets whether the other accounts of a job may reserve the bytes of this one and its children.
   * Its owner must then close it soon after the pool has filled.
   */
  public void setReclaimable(boolean isReclaimable) {
    budget.setReclaimable(this, isReclaimable);
  }

  /** Ends this consumer's priority, which otherwise lasts until it has released all bytes. */
  public void releasePriority() {
    budget.releasePriority(pool, getRoot());
  }

  /** Returns what could be reserved on an otherwise idle node. */
  public long getLimitBytes() {
    return budget.getLimitBytes(pool);
  }

  /** Reserves {@code byteCount} if it fits, for a consumer that can spill, split or wait. */
  public synchronized boolean tryReserveBytes(long byteCount) {
    if (byteCount > getAvailableBytes()) {
      return false;
    }
    if (addBytes(byteCount) || byteCount <= 0) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }

  /** Reserves {@code byteCount} even beyond the budget, for memory that cannot be refused. */
  public void forceReserveBytes(long byteCount) {
    var _ = addBytes(byteCount);
  }

  /** Sets the reservation to {@code byteCount}. Growth is refused as by {@link #reserveBytes}. */
  public synchronized void resizeTo(long byteCount) {
    reserveBytes(byteCount - reservedBytes);
  }

  /** Sets the reservation to {@code byteCount}, even beyond the budget. */
  public synchronized void forceResizeTo(long byteCount) {
    forceReserveBytes(byteCount - reservedBytes);
  }

  public void releaseBytes(long byteCount) {
    var _ = addBytes(-byteCount);
  }

  /** Returns what could be reserved now. It varies with the load, so no result may depend on it. */
  public long getAvailableBytes() {
    return Math.max(0, budget.getAvailableBytes(pool));
  }

  /** Whether over three quarters of what the pool can have are reserved. */
  public boolean isPoolNearlyFull() {
    return budget.getReservedBytes(pool) / 3 > getAvailableBytes();
  }

  /** Closes the account, and makes {@link #reserveBytes} throw {@code reason}, in children too. */
  public void revoke(FdRepairException reason) {
    revocationReason = reason;
    close();
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  public synchronized long getPeakBytes() {
    return peakBytes;
  }

  /** Releases all bytes, including those of open children. Later calls change nothing. */
  @Override
  public synchronized void close() {
    releaseBytes(reservedBytes);
    isClosed = true;
    if (pool == MemoryPool.JOBS) {
      setReclaimable(false);
    }
  }

  private boolean tryOverdrawPool(long byteCount) {
    if (pool == MemoryPool.JOBS) {
      return tryReclaimBytes(byteCount);
    }
    if (byteCount > budget.getOverdraftBytes(pool)) {
      return false;
    }
    MemoryAccount consumer = getRoot();
    long heldBytes = consumer.getReservedBytes();
    boolean mayOverdraw =
        heldBytes + byteCount <= MAX_SMALL_CONSUMER_BYTES
            || (heldBytes > 0
                && heldBytes + byteCount <= getLimitBytes()
                && budget.tryAcquirePriority(pool, consumer));
    if (mayOverdraw) {
      forceReserveBytes(byteCount);
    }
    return mayOverdraw;
  }

  private boolean tryReclaimBytes(long byteCount) {
    if (isReclaimable() || byteCount > budget.getAvailableBytesAfterReclaim(pool)) {
      return false;
    }
    forceReserveBytes(byteCount);
    return true;
  }

  private boolean isReclaimable() {
    return budget.isReclaimable(this) || (parent != null && parent.isReclaimable());
  }

  private MemoryAccount getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  private void checkNotRevoked() {
    FdRepairException reason = revocationReason;
    if (reason != null) {
      throw reason;
    }
    if (parent != null) {
      parent.checkNotRevoked();
    }
  }

  private synchronized boolean addBytes(long byteCount) {
    if (isClosed || byteCount == 0) {
      return true;
    }
    reservedBytes = getReservedBytes() + byteCount;
    peakBytes = Math.max(peakBytes, reservedBytes);
    if (parent == null && reservedBytes == 0) {
      releasePriority();
    }
    return parent == null ? budget.addBytes(pool, byteCount) : parent.addBytes(byteCount);
  }
}
