package dev.fdrepair.storage.segment;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.List;

/**
 * The key cells of a row, in key order.
 *
 * @param hash the hash that key indexes store, which is independent of the shard's partition hash
 */
public record PrimaryKey(List<Value> values, long hash) {

  public static PrimaryKey of(List<Value> values) {
    long hash = 0;
    for (Value value : values) {
      hash =
          Hashes.combineHashes(hash, Hashes.PRIMARY_KEY_HASHER.hashBytesToLong(value.getBytes()));
    }
    return new PrimaryKey(List.copyOf(values), hash);
  }
}
