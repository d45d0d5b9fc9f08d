package dev.fdrepair.core.memory;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The heap of one node, divided between the {@link MemoryPool}s. Thread-safe. */
public final class MemoryBudget {
  // The rest of the heap is for guaranteed shares, fixed structures and the garbage collector.
  private static final double MIN_SHARED_HEAP_SHARE = 0.65;
  private static final double MAX_SHARED_HEAP_SHARE = 0.8;
  private static final long FIXED_BYTES = 150 << 20;

  /** No pool's limit includes this part of the shared bytes. */
  private static final double HEADROOM_HEAP_SHARE = 0.05;

  /** An overdraft multiplies the shares of a pool, but not the bytes that all pools share. */
  private static final int OVERDRAFT_FACTOR = 2;

  private static final String JOB_FAILURE_PREFIX = "the job exceeds the memory budget: ";

  private final long heapBytes;
  private final long sharedBytes;
  private final AtomicLong totalBytes = new AtomicLong();
  private final Map<MemoryPool, AtomicLong> bytesByPool = new EnumMap<>(MemoryPool.class);
  private final Map<MemoryPool, MemoryAccount> priorityAccounts = new ConcurrentHashMap<>();
  private final Set<MemoryAccount> reclaimableAccounts = ConcurrentHashMap.newKeySet();

  public MemoryBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    sharedBytes =
        (long)
            Math.max(
                MIN_SHARED_HEAP_SHARE * heapBytes, MAX_SHARED_HEAP_SHARE * heapBytes - FIXED_BYTES);
    for (MemoryPool pool : MemoryPool.values()) {
      bytesByPool.put(pool, new AtomicLong());
    }
  }

  /** Returns a budget for the heap of this JVM. */
  public static MemoryBudget createForProcess() {
    return new MemoryBudget(Runtime.getRuntime().maxMemory());
  }

  /** Returns an empty account. Its owner closes it, which releases all of its reservations. */
  public MemoryAccount openAccount(MemoryPool pool) {
    return new MemoryAccount(this, pool, null);
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public long getReservedBytes(MemoryPool pool) {
    return getCounter(pool).get();
  }

  /** Returns what {@code pool} can reserve on an otherwise idle node. */
  public long getLimitBytes(MemoryPool pool) {
    return (long)
        Math.min(pool.maxHeapShare * heapBytes, sharedBytes - HEADROOM_HEAP_SHARE * heapBytes);
  }

  /** Returns what {@code pool} can reserve whatever the other pools hold. */
  public long getGuaranteedBytes(MemoryPool pool) {
    return (long) (pool.guaranteedHeapShare * heapBytes);
  }

  /** Returns what {@code pool} can still reserve. It is negative after forced reservations. */
  public long getAvailableBytes(MemoryPool pool) {
    return computeAvailableBytes(pool, getReservedBytes(pool), totalBytes.get(), 1);
  }

  /** Like {@link #getAvailableBytes}, for an account that may overdraw {@code pool}. */
  long getOverdraftBytes(MemoryPool pool) {
    return computeAvailableBytes(pool, getReservedBytes(pool), totalBytes.get(), OVERDRAFT_FACTOR);
  }

  /**
   * Like {@link #getAvailableBytes}, if the reclaimable accounts, all in {@code pool}, were empty.
   */
  long getAvailableBytesAfterReclaim(MemoryPool pool) {
    long byteCount = reclaimableAccounts.stream().mapToLong(MemoryAccount::getReservedBytes).sum();
    return computeAvailableBytes(
        pool, getReservedBytes(pool) - byteCount, totalBytes.get() - byteCount, 1);
  }

  void setReclaimable(MemoryAccount account, boolean isReclaimable) {
    if (isReclaimable) {
      reclaimableAccounts.add(account);
    } else {
      reclaimableAccounts.remove(account);
    }
  }

  boolean isReclaimable(MemoryAccount account) {
    return reclaimableAccounts.contains(account);
  }

  /** Returns whether {@code account} now is the one account of {@code pool} that has priority. */
  boolean tryAcquirePriority(MemoryPool pool, MemoryAccount account) {
    return account.equals(priorityAccounts.computeIfAbsent(pool, _ -> account));
  }

  void releasePriority(MemoryPool pool, MemoryAccount account) {
    priorityAccounts.remove(pool, account);
  }

  /** Returns the error for a reservation of {@code byteCount} that does not fit. */
  FdRepairException createRefusal(MemoryPool pool, long byteCount, long accountBytes) {
    if (pool != MemoryPool.JOBS && accountBytes > getLimitBytes(pool)) {
      return new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the request needs more than the %d MiB that a node's memory budget has for %s; split it, or start the nodes with a larger --memory"
              .formatted(getLimitBytes(pool) >> 20, pool.description));
    }
    String usage =
        "%s hold %d MiB of a node's heap of %d MiB, and %d KiB more do not fit"
            .formatted(
                pool.description,
                getReservedBytes(pool) >> 20,
                heapBytes >> 20,
                Math.ceilDiv(byteCount, 1 << 10));
    return pool == MemoryPool.JOBS
        ? createJobFailure(usage)
        : new FdRepairException(ErrorCode.OVERLOADED, "the memory budget is exhausted: " + usage);
  }

  /** Returns the error of a job over its budget. It is final, because a retry needs as much. */
  public static FdRepairException createJobFailure(String usage) {
    return new FdRepairException(
        ErrorCode.ABORTED, JOB_FAILURE_PREFIX + usage + "; start the nodes with a larger --memory");
  }

  /** Whether {@code failure}, which may come from another node, is a job's over its budget. */
  public static boolean isJobFailure(FdRepairException failure) {
    return failure.getCode() == ErrorCode.ABORTED
        && failure.getMessage().contains(JOB_FAILURE_PREFIX);
  }

  /** Adds {@code byteCount}, which may be negative, and returns whether the pool is in budget. */
  boolean addBytes(MemoryPool pool, long byteCount) {
    long poolBytes = getCounter(pool).addAndGet(byteCount);
    return computeAvailableBytes(pool, poolBytes, totalBytes.addAndGet(byteCount), 1) >= 0;
  }

  private long computeAvailableBytes(MemoryPool pool, long poolBytes, long allBytes, int factor) {
    return Math.max(
        factor * getGuaranteedBytes(pool) - poolBytes,
        Math.min(sharedBytes - allBytes, factor * getLimitBytes(pool) - poolBytes));
  }

  private AtomicLong getCounter(MemoryPool pool) {
    return Objects.requireNonNull(bytesByPool.get(pool));
  }
}
