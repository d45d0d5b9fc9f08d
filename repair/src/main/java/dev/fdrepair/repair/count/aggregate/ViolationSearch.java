package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of one {@link GroupCounter#findViolations} call for one determinant: it counts
 * the violating groups, and selects the variants whose rows the call returns.
 */
final class ViolationSearch {
  private static final ByteSlice NO_SUMMARY = ByteSlice.of(new byte[0]);

  private final GroupingChannel channel;
  private final RowLocator locator;
  private final List<Integer> columns;
  private final BitSet requestedPositions = new BitSet();
  private final RowSelection selection;
  private final ByteStringInterner completeKeys;
  private final long[] groupCountsByPosition;
  private final LongArrayList addresses = new LongArrayList();
  private long selectedRowCount;

  /** For each requested column that the current group violates, its counts. */
  private final @Nullable ColumnSummary[] violatedColumns;

  ViolationSearch(
      GroupingChannel channel,
      RowLocator locator,
      Collection<Integer> requestedColumns,
      RowSelection selection) {
    this.channel = channel;
    this.locator = locator;
    this.selection = selection;
    locator.setSampling(selection == RowSelection.WITNESSES);
    completeKeys = new ByteStringInterner(channel.getContext().slabs());
    columns = channel.getGrouping().getValueColumns();
    for (int position = 0; position < columns.size(); position++) {
      requestedPositions.set(position, requestedColumns.contains(columns.get(position)));
    }
    groupCountsByPosition = new long[columns.size()];
    violatedColumns = new ColumnSummary[columns.size()];
  }

  /** Whether {@code group} needs {@link #examineGroup}, and not {@link #selectNamedGroup}. */
  boolean needsSummary(GroupStore store, int group) {
    return (selection == RowSelection.WITNESSES || selection == RowSelection.NAMED_VIOLATING_GROUPS)
        ? isComplete(store, group)
        : selection != RowSelection.NAMED_GROUPS;
  }

  /** Selects all rows of {@code group} if a worker has named it. */
  void selectNamedGroup(GroupStore store, int group, boolean isSplit) {
    if (isComplete(store, group)) {
      selectVariants(store, group, _ -> true, isSplit);
      locator.selectRows(store.getKey(group), NO_SUMMARY, addresses, isSplit);
    }
  }

  /**
   * Selects among the variants of {@code group}, and returns false if it can violate no rule.
   *
   * @param isSplit whether every worker examines the group, each with its own variants
   */
  boolean examineGroup(GroupStore store, int group, ByteSlice encodedSummary, boolean isSplit) {
    boolean countsGroup =
        !isSplit || channel.getOwner(store.getKey(group)) == channel.getContext().getWorkerIndex();
    GroupSummary summary = channel.getSummaryFormat().wrapSummary(encodedSummary);
    boolean isViolated = false;
    int endPosition = 0;
    for (int position = 0; position < columns.size(); position++) {
      int column = columns.get(position);
      violatedColumns[position] = null;
      if (summary.isViolated(column)) {
        isViolated = true;
        if (requestedPositions.get(position)) {
          violatedColumns[position] = summary.decodeColumn(column);
          groupCountsByPosition[position] += countsGroup ? 1 : 0;
          endPosition = position + 1;
        }
      }
    }
    int end = endPosition;
    if (endPosition > 0 && selection == RowSelection.WITNESSES) {
      selectVariants(
          store, group, variant -> !isInMinority(store.getValues(variant), end), isSplit);
      locator.selectRows(store.getKey(group), NO_SUMMARY, addresses, isSplit);
    } else if (endPosition > 0) {
      boolean selectsAll = selection.selectsAllRows(summary) || isComplete(store, group);
      selectVariants(
          store,
          group,
          variant -> selectsAll || isInMinority(store.getValues(variant), end),
          isSplit);
      locator.selectRows(store.getKey(group), encodedSummary, addresses, isSplit);
    }
    return isViolated;
  }

  /** Whether no value column of the grouping was requested. */
  boolean isEmpty() {
    return requestedPositions.isEmpty();
  }

  /** Makes the search select all rows of {@code key} if its group violates a rule. */
  void addCompleteKey(ByteSlice key) {
    var _ = completeKeys.internString(key);
  }

  /**
   * Adds what this search has found since the last call to {@code counts}: the violating groups at
   * the index of each rule, and the selected rows at the last index.
   */
  void drainCounts(Determinant determinant, long[] counts) {
    for (Rule rule : determinant.rules()) {
      counts[rule.index()] += groupCountsByPosition[columns.indexOf(rule.dependent())];
    }
    counts[counts.length - 1] += selectedRowCount;
    Arrays.fill(groupCountsByPosition, 0);
    selectedRowCount = 0;
  }

  void releaseMemory() {
    completeKeys.releaseMemory();
  }

  private void selectVariants(
      GroupStore store, int group, IntPredicate isSelected, boolean isSplit) {
    addresses.clear();
    for (int variant = store.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = store.getNextVariant(variant)) {
      if ((isSplit || store.getRowCount(variant) != 0) && isSelected.test(variant)) {
        selectedRowCount += store.getRowCount(variant);
        store.listAddresses(variant, addresses);
      }
    }
  }

  private boolean isComplete(GroupStore store, int group) {
    return completeKeys.getSize() > 0
        && completeKeys.findId(store.getKey(group)) != ByteStringInterner.ABSENT;
  }

  private boolean isInMinority(ByteSlice values, int endPosition) {
    MessageReader cells = values.openReader();
    for (int position = 0; position < endPosition; position++) {
      ByteSlice cell = cells.readEncodedValue();
      ColumnSummary counts = violatedColumns[position];
      if (counts != null
          && !TupleCursor.isExcepted(cell)
          && !counts.isMajorityValue(cell.openReader().readValue())) {
        return true;
      }
    }
    return false;
  }
}
