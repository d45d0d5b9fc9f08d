package dev.fdrepair.testkit.history;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A load, a pass or an undo. The operations of a history run one after another. */
public sealed interface OperationRecord {
  Interval interval();

  /** A committed load, which gave {@code city} to the rows of {@code HistoryTable.isLoaded}. */
  record Load(Interval interval, String city) implements OperationRecord {}

  /** An operation that did not commit. */
  record Aborted(Interval interval, String description) implements OperationRecord {}

  /**
   * A committed repair or resolve, or a committed undo of the repair just before it.
   *
   * @param before the pass's snapshot, indexed by row
   * @param after the pass's repaired snapshot, indexed by row
   * @param log the pass's rewrite log, by row
   * @param resolvedCities by zip; empty unless it is a resolve
   */
  record CommittedPass(
      Interval interval,
      int number,
      boolean isUndo,
      List<RowState> before,
      List<RowState> after,
      Map<Integer, LogLine> log,
      Map<String, String> resolvedCities)
      implements OperationRecord {}

  /** One line of a rewrite log. */
  record LogLine(
      String column, @Nullable String oldValue, @Nullable String newValue, boolean superseded) {}
}
