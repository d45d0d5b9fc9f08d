package dev.fdrepair.server.handler;

import dev.fdrepair.server.shard.proto.PurgeRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Bounds the purged keys that the catalog and each shard keep of a table, for a recovery. */
public final class RecentPurges {
  /** This holds thousands of keys, and a survivor normally misses a minute of purges at most. */
  private static final int MAX_BYTES = 128 << 10;

  private RecentPurges() {}

  /** Returns the latest of {@code purges}, followed by {@code purge}. */
  public static List<PurgeRecord> appendPurge(List<PurgeRecord> purges, PurgeRecord purge) {
    Deque<PurgeRecord> result = new ArrayDeque<>(purges);
    result.add(purge);
    long byteCount = result.stream().mapToLong(PurgeRecord::getSerializedSize).sum();
    while (byteCount > MAX_BYTES && result.size() > 1) {
      byteCount -= result.remove().getSerializedSize();
    }
    return List.copyOf(result);
  }
}
