package dev.fdrepair.client.table;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Ensures that no write of several rows lies between two reads of one shard. Thread-safe. */
final class ReadValidator {
  private final Map<Integer, Long> multiRowWriteCountsByShard = new ConcurrentHashMap<>();

  /** Throws ABORTED if an earlier read of {@code shard} had another {@code multiRowWriteCount}. */
  void validateRead(int shard, long multiRowWriteCount) {
    if (multiRowWriteCountsByShard.computeIfAbsent(shard, _ -> multiRowWriteCount)
        != multiRowWriteCount) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "the read must be repeated: shard %d has applied a write of several rows since its first read, and no longer has the earlier rows"
              .formatted(shard));
    }
  }
}
