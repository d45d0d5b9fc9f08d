package dev.fdrepair.client.routing;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Maps a row to its shard by the hash of its partition columns. Stored data depends on this
 * function, so it never changes. Immutable.
 */
public final class Partitioner {
  /** The hash of a partition key before its first cell. */
  public static final long INITIAL_HASH = 0;

  private final int[] partitionKeyIndexes;
  private final int shardCount;

  public Partitioner(Schema schema, int shardCount) {
    this.partitionKeyIndexes =
        schema.partitionColumns().stream().mapToInt(schema.keyColumns()::indexOf).toArray();
    this.shardCount = shardCount;
  }

  /** Extends {@code hash} by the next cell, in the order of the schema's partition columns. */
  public static long addCell(long hash, byte[] bytes, int offset, int length) {
    return Hashes.combineHashes(hash, Hashes.hashStable(bytes, offset, length));
  }

  public int getShardCount() {
    return shardCount;
  }

  /** Returns the shard of a partition key that was hashed with {@link #addCell}. */
  public int getShardOfHash(long hash) {
    return Hashes.getBucket(hash, shardCount);
  }

  /** Returns the shard of a primary key, whose cells are in key order. */
  public int getShardOfKey(List<Value> key) {
    List<Value> partitionKey = new ArrayList<>(partitionKeyIndexes.length);
    for (int keyIndex : partitionKeyIndexes) {
      partitionKey.add(key.get(keyIndex));
    }
    return getShardOfPartition(partitionKey);
  }

  /** Returns the shard of a partition key, whose cells are in partition column order. */
  public int getShardOfPartition(List<Value> partitionKey) {
    long hash = INITIAL_HASH;
    for (Value cell : partitionKey) {
      hash = addCell(hash, cell.getBytes(), 0, cell.getLength());
    }
    return getShardOfHash(hash);
  }
}
