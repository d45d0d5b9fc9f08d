package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.count.SummaryWriter;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Computes encoded summaries, each of which is valid until the next call. Not thread-safe. */
final class GroupSummarizer {
  private static final ByteSlice NULL_CELL = ByteSlice.of(new byte[1]);

  private static final int MAX_CELL_HEADER_BYTES = 5;

  private final List<Integer> columns;
  private final AggregateFormat format;
  private final SummaryWriter writer;

  /** The variants of the current group that have rows or a recency. */
  private final IntArrayList variants = new IntArrayList();

  // The offsets of each variant's cell in the current column. The cells may exceed the heap.
  private final IntArrayList cellStarts = new IntArrayList();
  private final IntArrayList cellEnds = new IntArrayList();

  /** Indexes into {@link #variants}, in an order that makes equal cells adjacent. */
  private final IntArrayList sortedIndexes = new IntArrayList();

  @FunctionalInterface
  private interface Aggregates {
    long getMeasure(int variant, int measure);
  }

  @FunctionalInterface
  private interface EncodedValues {
    ByteSlice getBytes(int variant, int offset, int maxLength);
  }

  GroupSummarizer(Grouping grouping, AggregateFormat format, LongConsumer memoryReserver) {
    columns = grouping.getValueColumns();
    this.format = format;
    writer = new SummaryWriter(new SummaryFormat(grouping), memoryReserver);
  }

  /** Returns the summary of {@code group}, or of an absent group for {@link GroupStore#NONE}. */
  ByteSlice summarizeGroup(GroupStore store, int group) {
    clearVariants();
    int variant = group == GroupStore.NONE ? GroupStore.NONE : store.getFirstVariant(group);
    for (; variant != GroupStore.NONE; variant = store.getNextVariant(variant)) {
      if (store.getRowCount(variant) != 0 || format.hasRecencies()) {
        addVariant(variant);
      }
    }
    return summarizeCursors(store::getMeasure, store::getValueBytes);
  }

  /** Returns the summary of a group that has only one variant. */
  ByteSlice summarizeVariant(ByteSlice values, long[] aggregate) {
    clearVariants();
    addVariant(0);
    return summarizeCursors(
        (_, measure) -> aggregate[measure],
        (_, offset, maxLength) ->
            values.getRange(offset, Math.min(values.getLength(), offset + maxLength)));
  }

  private void clearVariants() {
    variants.clear();
    cellStarts.clear();
    cellEnds.clear();
    sortedIndexes.clear();
  }

  private void addVariant(int variant) {
    sortedIndexes.add(variants.size());
    variants.add(variant);
    cellStarts.add(0);
    cellEnds.add(0);
  }

  private ByteSlice getCell(EncodedValues values, int index) {
    int start = cellStarts.getInt(index);
    return values.getBytes(variants.getInt(index), start, cellEnds.getInt(index) - start);
  }

  private ByteSlice summarizeCursors(Aggregates aggregates, EncodedValues values) {
    long rowCount = 0;
    long weight = 0;
    for (int i = 0; i < variants.size(); i++) {
      rowCount += aggregates.getMeasure(variants.getInt(i), AggregateFormat.ROW_COUNT);
      weight += aggregates.getMeasure(variants.getInt(i), format.getWeightMeasure());
    }
    if (rowCount == 0) {
      // A variant without rows stays for its recency, but its cells are no values of the group.
      clearVariants();
    }
    for (int position = 0; position < columns.size(); position++) {
      int column = columns.get(position);
      if (advanceCursors(values)
          && format.findRecencyMeasure(column) == AggregateFormat.NO_MEASURE) {
        writer.addUniformColumns(variants.isEmpty() ? NULL_CELL : getCell(values, 0));
      } else {
        writer.addColumn(summarizeColumn(aggregates, values, column));
      }
    }
    return writer.finishSummary(rowCount, weight);
  }

  ByteSlice summarizeAbsentGroup() {
    clearVariants();
    return summarizeCursors((_, _) -> 0, (_, _, _) -> NULL_CELL);
  }

  /** Moves to the next column, and returns whether all its cells are counted and equal. */
  private boolean advanceCursors(EncodedValues values) {
    for (int i = 0; i < variants.size(); i++) {
      int start = cellEnds.getInt(i);
      ByteSlice header = values.getBytes(variants.getInt(i), start, MAX_CELL_HEADER_BYTES);
      MessageReader reader = header.openReader();
      int valueLength = reader.readValueLength();
      cellStarts.set(i, start);
      cellEnds.set(i, start + (reader.getPosition() - header.start()) + valueLength);
    }
    ByteSlice firstCell = variants.isEmpty() ? NULL_CELL : getCell(values, 0);
    boolean isUniform = !TupleCursor.isExcepted(firstCell);
    for (int i = 1; isUniform && i < variants.size(); i++) {
      isUniform = getCell(values, i).hasSameBytes(firstCell);
    }
    return isUniform;
  }

  private ColumnSummary summarizeColumn(Aggregates aggregates, EncodedValues values, int column) {
    boolean mayRepeatCells = columns.size() > 1;
    if (mayRepeatCells) {
      sortedIndexes.sort(
          (int left, int right) -> getCell(values, left).compareBytes(getCell(values, right)));
    }
    int recencyMeasure = format.findRecencyMeasure(column);
    var builder = new ColumnSummaryBuilder(column);
    for (int index = 0; index < variants.size(); ) {
      ByteSlice cell = getCell(values, sortedIndexes.getInt(index));
      long rowCount = 0;
      long weight = 0;
      long recency = Recency.NONE;
      do {
        int variant = variants.getInt(sortedIndexes.getInt(index++));
        rowCount += aggregates.getMeasure(variant, AggregateFormat.ROW_COUNT);
        weight += aggregates.getMeasure(variant, format.getWeightMeasure());
        if (recencyMeasure != AggregateFormat.NO_MEASURE) {
          recency =
              Math.max(
                  recency,
                  AggregateFormat.decodeRecency(aggregates.getMeasure(variant, recencyMeasure)));
        }
      } while (mayRepeatCells
          && index < variants.size()
          && getCell(values, sortedIndexes.getInt(index)).hasSameBytes(cell));
      if (rowCount != 0 && !TupleCursor.isExcepted(cell)) {
        builder.addValue(cell.openReader().readValue(), rowCount, weight, recency);
      }
    }
    return builder.buildSummary();
  }
}
