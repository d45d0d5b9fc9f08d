package dev.fdrepair.repair.decision;

import dev.fdrepair.core.memory.MemoryAccount;

/**
 * The reservation for the candidates of one {@link RowSearch}. Most searches are too small to use
 * the account, which all threads share. Not thread-safe.
 */
final class SearchMemory {
  /** Each thread runs one search at a time, which may hold this much without a reservation. */
  static final long MAX_UNRESERVED_RUNNING_BYTES = 64 << 10;

  /** {@link BatchPlan} has reserved about this much for each row. */
  static final long MAX_UNRESERVED_SUSPENDED_BYTES = 2 << 10;

  private final MemoryAccount account;
  private long usedBytes;
  private long reservedBytes;

  SearchMemory(MemoryAccount account) {
    this.account = account;
  }

  /** Counts a new candidate of the running search. Throws ABORTED if it exceeds the budget. */
  void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > reservedBytes + MAX_UNRESERVED_RUNNING_BYTES) {
      resizeReservation(usedBytes);
    }
  }

  /** Keeps the {@code byteCount} of a suspended search. Throws ABORTED if it exceeds the budget. */
  void retainBytes(long byteCount) {
    usedBytes = byteCount;
    resizeReservation(Math.max(0, byteCount - MAX_UNRESERVED_SUSPENDED_BYTES));
  }

  private void resizeReservation(long byteCount) {
    if (byteCount > reservedBytes) {
      account.reserveBytes(byteCount - reservedBytes);
    } else if (byteCount < reservedBytes) {
      account.releaseBytes(reservedBytes - byteCount);
    }
    reservedBytes = byteCount;
  }
}
