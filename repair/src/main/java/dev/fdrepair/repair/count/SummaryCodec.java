package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link GroupSummary}: its row count and weight, then for each column a layout tag and
 * that layout's fields. Weights are omitted if the grouping has no trusts.
 */
final class SummaryCodec {
  /** Every cell has the value that follows. */
  private static final int UNIFORM = 0;

  /** Every cell has the value of the receiver's row. */
  private static final int IMPLIED = 1;

  /** All fields of the {@link ColumnSummary} follow. */
  private static final int COMPLETE = 2;

  private final boolean isWeighted;

  SummaryCodec(boolean isWeighted) {
    this.isWeighted = isWeighted;
  }

  /** Encodes the given value columns of {@code summary} for any receiver. */
  byte[] encodeSummary(GroupSummary summary, List<Integer> columns) {
    return encodeColumns(summary, columns, UNIFORM);
  }

  /** Encodes the given value columns of {@code summary} for a receiver with a row of the group. */
  byte[] encodeForHolder(GroupSummary summary, List<Integer> columns) {
    return encodeColumns(summary, columns, IMPLIED);
  }

  /** Encodes a part of a split group, whose columns need not add up to its row count. */
  byte[] encodePart(GroupSummary part, List<Integer> columns) {
    return encodeColumns(part, columns, COMPLETE);
  }

  /** Decodes the result of {@link #encodeSummary} or {@link #encodePart}. */
  GroupSummary decodeSummary(byte[] encoded, List<Integer> columns) {
    return decodeAtHolder(
        encoded,
        columns,
        column -> {
          throw new IllegalArgumentException("the summary omits the value of column " + column);
        });
  }

  /** Decodes the result of {@link #encodeForHolder}, given one {@code row} of the group. */
  GroupSummary decodeAtHolder(byte[] encoded, List<Integer> columns, RowCells row) {
    var reader = new MessageReader(encoded);
    long rowCount = reader.readVarint();
    long weight = readWeight(reader, rowCount);
    @Nullable ColumnSummary[] mixedColumns = new ColumnSummary[columns.size()];
    @Nullable Value[] uniformValues = new Value[columns.size()];
    for (int position = 0; position < mixedColumns.length; position++) {
      switch (reader.readInt()) {
        case UNIFORM -> uniformValues[position] = reader.readValue();
        case IMPLIED -> uniformValues[position] = row.getValue(columns.get(position));
        default -> mixedColumns[position] = readCompleteColumn(reader, columns.get(position));
      }
    }
    return new GroupSummary(rowCount, weight, columns, mixedColumns, uniformValues);
  }

  private byte[] encodeColumns(GroupSummary summary, List<Integer> columns, int uniformLayout) {
    var writer = new MessageWriter();
    writeCounts(writer, summary.rowCount(), summary.weight());
    for (int column : columns) {
      ColumnSummary counts = summary.getColumn(column);
      int layout = counts.isViolated() || counts.preferred() != null ? COMPLETE : uniformLayout;
      writer.writeVarint(layout);
      if (layout == COMPLETE) {
        writeCompleteColumn(writer, counts);
      } else if (layout == UNIFORM) {
        writer.writeValue(
            counts.topValues().isEmpty() ? null : counts.topValues().getFirst().value());
      }
    }
    return writer.toByteArray();
  }

  private void writeCompleteColumn(MessageWriter writer, ColumnSummary counts) {
    writeCounts(writer, counts.nullRowCount(), counts.nullWeight());
    writer.writeVarint(counts.distinctCount());
    for (ValueTally tally : counts.topValues()) {
      writer.writeValue(tally.value());
      writeCounts(writer, tally.rowCount(), tally.weight());
    }
    PreferredValue preferred = counts.preferred();
    writer.writeBoolean(preferred != null);
    if (preferred != null) {
      writer.writeValue(preferred.value());
      writer.writeFixedLong(preferred.recency());
    }
  }

  private ColumnSummary readCompleteColumn(MessageReader reader, int column) {
    long nullRowCount = reader.readVarint();
    long nullWeight = readWeight(reader, nullRowCount);
    long distinctCount = reader.readVarint();
    var topValues = new ValueTally[(int) Math.min(distinctCount, ColumnSummary.TOP_VALUE_COUNT)];
    for (int rank = 0; rank < topValues.length; rank++) {
      Value value = reader.readNonNullValue();
      long rowCount = reader.readVarint();
      topValues[rank] = new ValueTally(value, rowCount, readWeight(reader, rowCount));
    }
    PreferredValue preferred =
        reader.readBoolean()
            ? new PreferredValue(reader.readValue(), reader.readFixedLong())
            : null;
    return new ColumnSummary(
        column, nullRowCount, nullWeight, distinctCount, List.of(topValues), preferred);
  }

  private void writeCounts(MessageWriter writer, long rowCount, long weight) {
    writer.writeVarint(rowCount);
    if (isWeighted) {
      writer.writeVarint(weight);
    }
  }

  private long readWeight(MessageReader reader, long rowCount) {
    return isWeighted ? reader.readVarint() : rowCount;
  }
}
