package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.count.SummaryWriter;
import dev.fdrepair.repair.count.codec.TallyFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.ArrayList;
import java.util.List;

/** Computes encoded summaries, each of which is valid until the next call. Not thread-safe. */
final class GroupSummarizer {
  private static final ByteSlice NULL_CELL = ByteSlice.of(new byte[1]);

  private final List<Integer> columns;
  private final TallyFormat format;
  private final SummaryWriter writer;

  /** The variants of the current group that have rows or a recency. */
  private final List<VariantCursor> cursors = new ArrayList<>();

  @FunctionalInterface
  private interface Tallies {
    long getMeasure(int variant, int measure);
  }

  /** A variant and its cell in the current column. */
  private static final class VariantCursor {
    final int variant;
    final MessageReader remainingCells;
    ByteSlice cell = NULL_CELL;

    VariantCursor(int variant, ByteSlice values) {
      this.variant = variant;
      remainingCells = values.openReader();
    }
  }

  GroupSummarizer(Grouping grouping, TallyFormat format) {
    columns = grouping.getValueColumns();
    this.format = format;
    writer = new SummaryWriter(new SummaryFormat(grouping));
  }

  /** Returns the summary of {@code group}, or of an absent group for {@link GroupStore#NONE}. */
  ByteSlice summarizeGroup(GroupStore store, int group) {
    cursors.clear();
    int variant = group == GroupStore.NONE ? GroupStore.NONE : store.getFirstVariant(group);
    for (; variant != GroupStore.NONE; variant = store.getNextVariant(variant)) {
      if (store.getRowCount(variant) != 0 || format.hasRecencies()) {
        cursors.add(new VariantCursor(variant, store.getValues(variant)));
      }
    }
    return summarizeCursors(store::getMeasure);
  }

  /** Returns the summary of a group that has only one variant. */
  ByteSlice summarizeVariant(ByteSlice values, long[] tally) {
    cursors.clear();
    cursors.add(new VariantCursor(0, values));
    return summarizeCursors((_, measure) -> tally[measure]);
  }

  private ByteSlice summarizeCursors(Tallies tallies) {
    long rowCount = 0;
    long weight = 0;
    for (int i = 0; i < cursors.size(); i++) {
      rowCount += tallies.getMeasure(cursors.get(i).variant, TallyFormat.ROW_COUNT);
      weight += tallies.getMeasure(cursors.get(i).variant, format.getWeightMeasure());
    }
    if (rowCount == 0) {
      // A variant without rows stays for its recency, but its cells are no values of the group.
      cursors.clear();
    }
    for (int position = 0; position < columns.size(); position++) {
      int column = columns.get(position);
      if (advanceCursors() && format.findRecencyMeasure(column) == TallyFormat.NO_MEASURE) {
        writer.addUniformColumns(cursors.isEmpty() ? NULL_CELL : cursors.getFirst().cell);
      } else {
        writer.addColumn(summarizeColumn(tallies, column));
      }
    }
    return writer.finishSummary(rowCount, weight);
  }

  ByteSlice summarizeAbsentGroup() {
    cursors.clear();
    return summarizeCursors((_, _) -> 0);
  }

  /** Moves to the next column, and returns whether all its cells are counted and equal. */
  private boolean advanceCursors() {
    boolean isUniform = true;
    for (int i = 0; i < cursors.size(); i++) {
      VariantCursor cursor = cursors.get(i);
      cursor.cell = cursor.remainingCells.readEncodedValue();
      isUniform =
          isUniform
              && (i == 0
                  ? !TupleCursor.isExcepted(cursor.cell)
                  : cursor.cell.hasSameBytes(cursors.getFirst().cell));
    }
    return isUniform;
  }

  private ColumnSummary summarizeColumn(Tallies tallies, int column) {
    if (columns.size() > 1) {
      cursors.sort((left, right) -> left.cell.compareBytes(right.cell));
    }
    int recencyMeasure = format.findRecencyMeasure(column);
    var builder = new ColumnSummaryBuilder(column);
    for (int index = 0; index < cursors.size(); ) {
      ByteSlice cell = cursors.get(index).cell;
      long rowCount = 0;
      long weight = 0;
      long recency = Recency.NONE;
      do {
        int variant = cursors.get(index++).variant;
        rowCount += tallies.getMeasure(variant, TallyFormat.ROW_COUNT);
        weight += tallies.getMeasure(variant, format.getWeightMeasure());
        if (recencyMeasure != TallyFormat.NO_MEASURE) {
          recency =
              Math.max(
                  recency, TallyFormat.decodeRecency(tallies.getMeasure(variant, recencyMeasure)));
        }
      } while (index < cursors.size() && cursors.get(index).cell.hasSameBytes(cell));
      if (rowCount != 0 && !TupleCursor.isExcepted(cell)) {
        builder.addValue(cell.openReader().readValue(), rowCount, weight, recency);
      }
    }
    return builder.buildSummary();
  }
}
