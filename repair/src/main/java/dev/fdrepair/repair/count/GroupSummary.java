package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The exact counts of one group over all workers. An absent group has a row count of 0.
 *
 * <p>This is an immutable value that any thread may read. A pass holds very many summaries and
 * reads few of their columns, so a summary stays in its {@link SummaryFormat} and decodes on
 * demand.
 */
public final class GroupSummary {
  private static final int MIN_DISPERSED_VALUE_COUNT = 8;
  private static final double MAX_DISPERSED_TOP_SHARE = 0.2;

  private final long rowCount;
  private final long weight;
  private final SummaryFormat format;
  private final List<Integer> valueColumns;
  private final byte[] encoding;
  private final int flagsOffset;

  /** A cache by position. Its elements are immutable, so a race only repeats the decoding. */
  private @Nullable ColumnSummary @Nullable [] decodedColumns;

  /**
   * Keeps the array of {@code encoded}, which must not change afterwards.
   *
   * @param valueColumns some of the format's columns; with none, {@code encoded} may end after the
   *     weight
   */
  GroupSummary(SummaryFormat format, List<Integer> valueColumns, ByteSlice encoded) {
    this.format = format;
    this.valueColumns = valueColumns;
    MessageReader reader = encoded.openReader();
    rowCount = reader.readVarint();
    weight = format.readWeight(reader, rowCount);
    encoding = encoded.array();
    flagsOffset = reader.getPosition();
  }

  private GroupSummary(GroupSummary summary, List<Integer> valueColumns) {
    this.valueColumns = valueColumns;
    rowCount = summary.rowCount;
    weight = summary.weight;
    format = summary.format;
    encoding = summary.encoding;
    flagsOffset = summary.flagsOffset;
  }

  /** Takes one summary for each of the grouping's value columns, in that order. */
  public static GroupSummary of(long rowCount, long weight, List<ColumnSummary> columns) {
    List<Integer> valueColumns = columns.stream().map(ColumnSummary::column).toList();
    var format = new SummaryFormat(valueColumns, true);
    var writer = new SummaryWriter(format, _ -> {});
    columns.forEach(writer::addColumn);
    return new GroupSummary(format, valueColumns, writer.finishSummary(rowCount, weight));
  }

  /** Appends a byte string for {@link SummaryFormat#wrapSummary}. It must have all columns. */
  public void writeTo(MessageWriter writer) {
    var reader = new MessageReader(encoding);
    reader.skipBytes(flagsOffset + format.getFlagsLength());
    reader.skipValues(format.getColumns().size());
    var summary = new MessageWriter();
    format.writeCounts(summary, rowCount, weight);
    summary.writeRawBytes(encoding, flagsOffset, reader.getPosition() - flagsOffset);
    writer.writeByteString(summary);
  }

  /** Returns the same counts, restricted to {@code columns}. */
  public GroupSummary withValueColumns(List<Integer> columns) {
    return columns.equals(valueColumns) ? this : new GroupSummary(this, columns);
  }

  /** Unlike {@link ColumnSummary#rowCount}, this includes the rows with an excepted dependent. */
  public long rowCount() {
    return rowCount;
  }

  /** Returns the sum of the rows' trust weights. */
  public long weight() {
    return weight;
  }

  /** Returns one summary for each of the grouping's value columns, in that order. */
  public List<ColumnSummary> columns() {
    return valueColumns.stream().map(this::getColumn).toList();
  }

  /** Returns the summary of the value column with schema index {@code column}. */
  public ColumnSummary getColumn(int column) {
    @Nullable ColumnSummary[] cache = decodedColumns;
    if (cache == null) {
      cache = new ColumnSummary[format.getColumns().size()];
      decodedColumns = cache;
    }
    int position = format.getPosition(column);
    ColumnSummary counts = cache[position];
    if (counts == null) {
      counts = decodeColumn(column);
      cache[position] = counts;
    }
    return counts;
  }

  /** Like {@link #getColumn}, but this summary does not retain the result. */
  public ColumnSummary decodeColumn(int column) {
    MessageReader reader = openColumn(column);
    return hasFlag(column, SummaryFormat.DETAILED_FLAG)
        ? format.readDetails(reader.readValueBytes().openReader(), column)
        : ColumnSummary.ofUniform(column, reader.readValue(), rowCount, weight);
  }

  /** Whether the cells of {@code column} are not all identical. */
  public boolean isViolated(int column) {
    return hasFlag(column, SummaryFormat.VIOLATED_FLAG);
  }

  /** Whether {@code column} is violated and {@code value} is not its majority value. */
  public boolean isMinority(int column, @Nullable Value value) {
    return isViolated(column) && !getColumn(column).isMajorityValue(value);
  }

  /**
   * Whether {@code column} has many distinct values and no dominant one. A majority of NULL cells
   * is dominant.
   */
  public boolean isDispersed(int column) {
    if (rowCount < MIN_DISPERSED_VALUE_COUNT || !isViolated(column)) {
      return false;
    }
    SummaryFormat.LeadingCounts counts =
        format.readLeadingCounts(openColumn(column).readValueBytes().openReader());
    return counts.distinctCount() >= MIN_DISPERSED_VALUE_COUNT
        && 2 * counts.nullRowCount() < counts.rowCount()
        && counts.topRowCount()
            <= MAX_DISPERSED_TOP_SHARE * (counts.rowCount() - counts.nullRowCount());
  }

  /**
   * Whether {@code column} shows that {@code key}, which is this group's, identifies nothing. A
   * value that {@code prefer} or {@code trust} selects is dominant, unless the key is a missing
   * value; {@code DefaultKeyDetector} judges those groups. A composite key does not show which of
   * its columns holds a placeholder.
   */
  public boolean indicatesPlaceholder(List<Value> key, int column) {
    return key.size() == 1
        && isDispersed(column)
        && (NullMarkers.isMissingValue(key.getFirst())
            || !decodeColumn(column).hasDominantValue(MAX_DISPERSED_TOP_SHARE));
  }

  /** Whether any value column {@linkplain #isDispersed is dispersed}. */
  public boolean hasDispersedColumn() {
    if (rowCount < MIN_DISPERSED_VALUE_COUNT || valueColumns.isEmpty()) {
      return false;
    }
    for (int position = findViolatedPosition(0);
        position >= 0;
        position = findViolatedPosition(position + 1)) {
      int column = format.getColumns().get(position);
      if (isDispersed(column) && valueColumns.contains(column)) {
        return true;
      }
    }
    return false;
  }

  /** Whether more than one value column is violated. */
  public boolean hasSeveralViolatedColumns() {
    int first = valueColumns.isEmpty() ? -1 : findViolatedPosition(0);
    return first >= 0
        && findViolatedPosition(first + 1) >= 0
        && valueColumns.stream().filter(this::isViolated).count() > 1;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GroupSummary summary
        && rowCount == summary.rowCount
        && weight == summary.weight
        && columns().equals(summary.columns());
  }

  @Override
  public int hashCode() {
    return Objects.hash(rowCount, weight, columns());
  }

  @Override
  public String toString() {
    return "GroupSummary[rowCount=" + rowCount + ", weight=" + weight + ", " + columns() + "]";
  }

  private boolean hasFlag(int column, int flag) {
    checkArgument(!valueColumns.isEmpty(), "column %s is not a value column of this group", column);
    int bit = SummaryFormat.FLAG_BITS * format.getPosition(column);
    return (encoding[flagsOffset + bit / Byte.SIZE] & (flag << (bit % Byte.SIZE))) != 0;
  }

  /** Returns the first position from {@code start} on whose column is violated, or -1. */
  private int findViolatedPosition(int start) {
    int end = SummaryFormat.FLAG_BITS * format.getColumns().size();
    for (int bit = SummaryFormat.FLAG_BITS * start; bit < end; ) {
      int flags = Byte.toUnsignedInt(encoding[flagsOffset + bit / Byte.SIZE]) >> (bit % Byte.SIZE);
      if ((flags & SummaryFormat.VIOLATED_FLAG) != 0) {
        return bit / SummaryFormat.FLAG_BITS;
      }
      bit += flags == 0 ? Byte.SIZE - bit % Byte.SIZE : SummaryFormat.FLAG_BITS;
    }
    return -1;
  }

  private MessageReader openColumn(int column) {
    var reader = new MessageReader(encoding);
    reader.skipBytes(flagsOffset + format.getFlagsLength());
    reader.skipValues(format.getPosition(column));
    return reader;
  }
}
