package dev.fdrepair.client.table.wire;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Where a global index keeps a value. See journal/design/global-indexes.md. */
public final class GlobalIndexes {
  /** With fewer shards, asking all nodes costs no more than asking a global index first. */
  private static final int MIN_SHARD_COUNT = 10;

  private GlobalIndexes() {}

  /** Only a created index is global, because that slows the writes of its column. */
  public static List<GlobalIndexKey> listKeys(TableDescriptor table) {
    // The count 0 stands for that of the configuration.
    if (table.getShardCount() > 0 && table.getShardCount() < MIN_SHARD_COUNT) {
      return List.of();
    }
    return new TreeSet<>(table.getIndexesMap().values())
        .stream()
            .map(column ->
                GlobalIndexKey.newBuilder()
                    .setColumn(column)
                    .setShardCount(table.getShardCount())
                    .build())
            .toList();
  }

  /** Returns the number of the global index's parts, or 0 if its table needs no global index. */
  public static int getPartCount(GlobalIndexKey key, ShardMap shardMap) {
    int shardCount =
        shardMap.getShardCount(
            TableDescriptor.newBuilder().setShardCount(key.getShardCount()).build());
    return shardCount < MIN_SHARD_COUNT ? 0 : shardCount;
  }

  /** The high bits select the part, and the low half is the value's fingerprint in it. */
  public static long hashValue(byte[] bytes, int offset, int length) {
    return Hashes.hashStable(bytes, offset, length);
  }

  public static long hashValue(Value value) {
    return hashValue(value.getBytes(), 0, value.getLength());
  }

  /** Returns {@code hashes} by the shard that has their part, in ascending order. */
  public static SortedMap<Integer, List<Long>> groupHashes(List<Long> hashes, int partCount) {
    return hashes.stream()
        .collect(
            Collectors.groupingBy(
                hash -> Hashes.getBucket(hash, partCount), TreeMap::new, Collectors.toList()));
  }
}
