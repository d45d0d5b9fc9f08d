package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds the shards that can hold rows that match a filter. */
final class ShardPruner {
  /** Hashing more partition keys than this would cost more than asking every shard. */
  private static final long MAX_PARTITION_KEYS = 10_000;

  private ShardPruner() {}

  /** Returns the shards in ascending order. */
  static List<Integer> selectShards(Schema schema, Partitioner partitioner, Filter filter) {
    List<List<Value>> valuesByColumn = new ArrayList<>();
    long partitionKeyCount = 1;
    for (int column : schema.partitionColumns()) {
      Optional<List<Value>> values = filter.findPossibleValues(schema.getColumnName(column));
      if (values.isEmpty() || partitionKeyCount * values.get().size() > MAX_PARTITION_KEYS) {
        return IntStream.range(0, partitioner.getShardCount()).boxed().toList();
      }
      partitionKeyCount *= values.get().size();
      valuesByColumn.add(values.get());
    }
    return Lists.cartesianProduct(valuesByColumn).stream()
        .map(partitioner::getShardOfPartition)
        .distinct()
        .sorted()
        .toList();
  }
}
