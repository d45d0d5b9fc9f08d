package dev.fdrepair.storage.merge;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.tombstone.Tombstone;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The condition under which a row of a load replaces a stored row.
 *
 * @param isExact false for a load that {@link RoundedTimestamps} orders
 */
public record IfNewerCondition(int column, boolean isExact) {
  /**
   * A cell without an order can only come from a write between the load's check and its commit. The
   * commit cannot fail, so that write stays.
   */
  public boolean isNewer(@Nullable Value loaded, @Nullable Value stored) {
    return isExact
        ? tryCompareCells(loaded, stored, SequenceValue::tryParseCommitted).orElse(0) > 0
        : RoundedTimestamps.isNewer(loaded, stored);
  }

  /**
   * Like {@link #isNewer}, but a deletion also supersedes an equally new row, because a change feed
   * describes a deleted row by its last values.
   */
  public boolean supersedes(@Nullable Value loaded, boolean isDeleting, @Nullable Value stored) {
    return isDeleting
        ? tryCompareCells(loaded, stored, SequenceValue::tryParseCommitted).orElse(-1) >= 0
        : isNewer(loaded, stored);
  }

  /** Whether a row whose key the table lacks may take effect at the logical {@code time}. */
  public boolean isNewerThanTombstone(
      @Nullable Value loaded, @Nullable Tombstone tombstone, long time) {
    return tombstone == null
        || Iterables.all(
            tombstone.listInForce(time), deletion -> isNewer(loaded, deletion.getValue(column)));
  }

  /**
   * Compares a loaded cell with another of the same {@code key}, or throws INVALID_INPUT.
   *
   * @param otherOrigin names the row of {@code other} in the error
   */
  public static int compareCells(
      Supplier<List<Value>> key,
      @Nullable Value loaded,
      @Nullable Value other,
      String otherOrigin) {
    return tryCompareCells(
            loaded,
            other,
            SequenceValue.isPartialDate(other) && SequenceValue.isUnambiguousLsn(loaded)
                ? SequenceValue::tryParseBesideLsn
                : SequenceValue::tryParse)
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.INVALID_INPUT,
                "--if-newer cannot order the input's %s and %s of %s with the key %s; %s"
                    .formatted(
                        SequenceValue.quoteCell(loaded),
                        SequenceValue.quoteCell(other),
                        otherOrigin,
                        key.get(),
                        SequenceValue.tryParse(other).isPresent()
                            ? "a number is compared with a timestamp only as epoch seconds"
                            : "expected " + SequenceValue.SUPPORTED_FORMATS)));
  }

  private static Optional<Integer> tryCompareCells(
      @Nullable Value first,
      @Nullable Value second,
      Function<@Nullable Value, Optional<SequenceValue>> parser) {
    return parser
        .apply(first)
        .flatMap(
            value -> parser.apply(second).filter(value::isComparableTo).map(value::compareOrder));
  }
}
