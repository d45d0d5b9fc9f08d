package dev.fdrepair.client.table.wire;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** The limits of row requests, which {@code docs/users/limits.md} states. */
public final class RowLimits {
  public static final int MAX_CELL_BYTES = 1 << 20;

  /** The encoded size of one atomic write, which must fit in one Raft log entry. */
  public static final int MAX_WRITE_BYTES = 3 << 20;

  /** The size beyond which a write must not grow a row. */
  public static final int MAX_ROW_BYTES = 8 << 20;

  public static final int MAX_MUTATIONS_PER_WRITE = 10_000;

  /** The keys that one shard reads in one step. The client splits a larger read. */
  public static final int MAX_KEYS_PER_REQUEST = 1_000;

  public static final int MAX_FILTER_DEPTH = 64;
  public static final int MAX_FILTER_TERMS = 1_000;

  /** The incomplete writes of one client to one shard. */
  public static final int MAX_PENDING_WRITES = 16_384;

  private RowLimits() {}

  /** Throws LIMIT_EXCEEDED, naming {@code quantity}, if {@code actual} exceeds {@code limit}. */
  public static void checkLimit(String quantity, long actual, long limit) {
    if (actual > limit) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED, "%s is %d; the limit is %d".formatted(quantity, actual, limit));
    }
  }
}
