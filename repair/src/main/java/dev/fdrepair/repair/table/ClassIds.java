package dev.fdrepair.repair.table;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the class ids of the rewrite log from cell values alone, so that they depend on no seed
 * and no placement. Rewrites with the same id have the same column and the same new value.
 */
public final class ClassIds {
  private static final long ROW_DOMAIN = -1;

  private ClassIds() {}

  /** Identifies the cells that took {@code value} from the group {@code key} of {@code rule}. */
  public static long forGroup(Rule rule, List<Value> key, @Nullable Value value) {
    long hash = rule.index();
    for (Value keyValue : key) {
      hash = addValue(hash, keyValue);
    }
    return Hashes.mixBits(addValue(hash, value));
  }

  /** Identifies a class by one of its rows, or a cell that is a class of its own. */
  public static long forRow(long primaryKeyHash, int column, @Nullable Value value) {
    long hash = Hashes.combineHashes(Hashes.combineHashes(ROW_DOMAIN, primaryKeyHash), column);
    return Hashes.mixBits(addValue(hash, value));
  }

  private static long addValue(long hash, @Nullable Value value) {
    return Hashes.combineHashes(
        hash, value == null ? 0 : Hashes.hashStable(value.getBytes(), 0, value.getLength()));
  }
}
