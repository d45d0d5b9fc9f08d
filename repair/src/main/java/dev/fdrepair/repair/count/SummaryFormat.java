package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The encoding of the {@link GroupSummary summaries} of one grouping. Immutable.
 *
 * <p>A summary starts with its row count and weight. Two flags for each value column follow, and
 * then one wire value for each. The flags tell whether the column is violated, and whether it is
 * <em>detailed</em>. The wire value of a detailed column contains all fields of its {@link
 * ColumnSummary}, and that of any other is the value of all its cells. Weights are omitted if the
 * grouping has no trusts.
 */
public final class SummaryFormat {
  /** The counts of a column up to the rows of its first top value. */
  record LeadingCounts(long rowCount, long nullRowCount, long distinctCount, long topRowCount) {}

  static final int VIOLATED_FLAG = 1;
  static final int DETAILED_FLAG = 2;
  static final int FLAG_BITS = 2;

  private static final int NO_POSITION = -1;

  private final List<Integer> columns;
  private final int[] positionsByColumn;
  private final boolean isWeighted;

  public SummaryFormat(Grouping grouping) {
    this(grouping.getValueColumns(), !grouping.getTrusts().isEmpty());
  }

  SummaryFormat(List<Integer> columns, boolean isWeighted) {
    this.columns = columns;
    this.isWeighted = isWeighted;
    positionsByColumn = new int[columns.isEmpty() ? 0 : Collections.max(columns) + 1];
    Arrays.fill(positionsByColumn, NO_POSITION);
    for (int position = 0; position < columns.size(); position++) {
      positionsByColumn[columns.get(position)] = position;
    }
  }

  /** Returns a view of an encoded summary of all columns, whose bytes must not change. */
  public GroupSummary wrapSummary(ByteSlice encoded) {
    return new GroupSummary(this, columns, encoded);
  }

  /** Returns the part of an encoded summary that has its row count and weight. */
  public ByteSlice removeColumns(ByteSlice encoded) {
    MessageReader reader = encoded.openReader();
    var _ = readWeight(reader, reader.readVarint());
    return encoded.getRange(0, reader.getPosition() - encoded.start());
  }

  List<Integer> getColumns() {
    return columns;
  }

  int getPosition(int column) {
    int position = column < positionsByColumn.length ? positionsByColumn[column] : NO_POSITION;
    checkArgument(position != NO_POSITION, "column %s is not a value column of this group", column);
    return position;
  }

  int getFlagsLength() {
    return Math.ceilDiv(FLAG_BITS * columns.size(), Byte.SIZE);
  }

  void writeDetails(MessageWriter writer, ColumnSummary counts) {
    writeCounts(writer, counts.rowCount(), counts.weight());
    writeCounts(writer, counts.nullRowCount(), counts.nullWeight());
    writer.writeVarint(counts.distinctCount());
    for (int rank = 0; rank < counts.topValues().size(); rank++) {
      ValueAggregate aggregate = counts.topValues().get(rank);
      writer.writeValue(aggregate.value());
      writeCounts(writer, aggregate.rowCount(), aggregate.weight());
    }
    PreferredValue preferred = counts.preferred();
    if (preferred != null) {
      writer.writeValue(preferred.value());
      writer.writeFixedLong(preferred.recency());
    }
  }

  /** Reads the result of {@link #writeDetails}, with which {@code reader} must end. */
  ColumnSummary readDetails(MessageReader reader, int column) {
    long cellCount = reader.readVarint();
    long weight = readWeight(reader, cellCount);
    long nullRowCount = reader.readVarint();
    long nullWeight = readWeight(reader, nullRowCount);
    long distinctCount = reader.readVarint();
    var topValues = new ValueAggregate[Math.clamp(distinctCount, 0, ColumnSummary.TOP_VALUE_COUNT)];
    for (int rank = 0; rank < topValues.length; rank++) {
      Value value = reader.readNonNullValue();
      long rowCount = reader.readVarint();
      topValues[rank] = new ValueAggregate(value, rowCount, readWeight(reader, rowCount));
    }
    PreferredValue preferred =
        reader.hasRemaining()
            ? new PreferredValue(reader.readValue(), reader.readFixedLong())
            : null;
    return new ColumnSummary(
        column,
        cellCount,
        weight,
        nullRowCount,
        nullWeight,
        distinctCount,
        List.of(topValues),
        preferred);
  }

  /** Like {@link #readDetails}, but decodes no value. */
  LeadingCounts readLeadingCounts(MessageReader reader) {
    long rowCount = reader.readVarint();
    var _ = readWeight(reader, rowCount);
    long nullRowCount = reader.readVarint();
    var _ = readWeight(reader, nullRowCount);
    long distinctCount = reader.readVarint();
    if (distinctCount == 0) {
      return new LeadingCounts(rowCount, nullRowCount, 0, 0);
    }
    reader.skipValues(1);
    return new LeadingCounts(rowCount, nullRowCount, distinctCount, reader.readVarint());
  }

  void writeCounts(MessageWriter writer, long rowCount, long weight) {
    writer.writeVarint(rowCount);
    if (isWeighted) {
      writer.writeVarint(weight);
    }
  }

  long readWeight(MessageReader reader, long rowCount) {
    return isWeighted ? reader.readVarint() : rowCount;
  }
}
