package dev.fdrepair.storage.patch;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the purge of one row removes from one shard's files.
 *
 * @param key the row's key, or null if another shard has the row
 * @param uniqueValues recognizes the row's values that no other row has
 * @param isDryRun selects the ids of the operations whose patches have never been committed
 * @param decisionRedactor returns a decision block without those values, or else its argument
 */
public record RowPurge(
    @Nullable List<Value> key,
    UniqueValues uniqueValues,
    LongPredicate isDryRun,
    UnaryOperator<byte[]> decisionRedactor) {
  /** Replaces a value outside of the row's own log lines. */
  public static final Value REDACTED_VALUE = Value.of("[purged]");

  /** The two differ, because an entry with equal values is no line of the log. */
  static final Value REDACTED_OLD_VALUE = Value.of("[purged old value]");

  static final Value REDACTED_NEW_VALUE = Value.of("[purged new value]");

  /** Identifies a whole value in one column, on every node alike. */
  public static long hashCell(int column, Value value) {
    return Hashes.combineHashes(column, Hashes.hashStable(value.getBytes(), 0, value.getLength()));
  }

  /** A value is unique within its column, so the same text in another column is unrelated. */
  public interface UniqueValues {
    boolean containsCell(int column, Value value);

    /** Like {@link #containsCell}, for the dependent of the rule with {@code ruleIndex}. */
    boolean containsDependent(int ruleIndex, Value value);
  }
}
