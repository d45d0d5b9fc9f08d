package dev.fdrepair.storage.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.List;

/**
 * The key cells of a row, in key order.
 *
 * @param hash the hash that key indexes store, which is independent of the shard's partition hash
 */
public record PrimaryKey(List<Value> values, long hash) {
  static final Hasher64 CELL_HASHER = Hashes.createHasher(0x6B65795F696E6478L);

  public static PrimaryKey of(List<Value> values) {
    long hash = 0;
    for (Value value : values) {
      hash = Hashes.combineHashes(hash, CELL_HASHER.hashBytesToLong(value.getBytes()));
    }
    return new PrimaryKey(List.copyOf(values), hash);
  }
}
