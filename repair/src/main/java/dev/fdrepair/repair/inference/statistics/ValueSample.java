package dev.fdrepair.repair.inference.statistics;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The value counts of each column in a sample of the rows. Immutable. */
public final class ValueSample {
  private static final int MIN_SIZE = 256;
  private static final int MAX_SIZE = 1024;

  /**
   * In a large table, keeps the sample's traffic proportional to the errors, as an incremental pass
   * requires.
   */
  private static final int DISSENTING_ROWS_PER_SAMPLED_ROW = 2;

  private static final Reduction<List<ColumnCounts>> REDUCTION =
      new Reduction<>(
          new RecordCodec<>(ColumnCounts::writeTo, ColumnCounts::readFrom).toListCodec(),
          (left, right) ->
              IntStream.range(0, left.size())
                  .mapToObj(column -> left.get(column).plus(right.get(column)))
                  .toList());

  /** The sampled cells of one column. */
  record ColumnCounts(Multiset<Value> values, int nullCount) {
    ColumnCounts plus(ColumnCounts other) {
      Multiset<Value> sum = HashMultiset.create(values);
      sum.addAll(other.values);
      return new ColumnCounts(sum, nullCount + other.nullCount);
    }

    void writeTo(MessageWriter writer) {
      writer.writeList(
          values.entrySet(),
          entry -> {
            writer.writeValue(entry.getElement());
            writer.writeVarint(entry.getCount());
          });
      writer.writeVarint(nullCount);
    }

    static ColumnCounts readFrom(MessageReader reader) {
      Multiset<Value> values = HashMultiset.create();
      reader
          .readList(() -> Multisets.immutableEntry(reader.readNonNullValue(), reader.readInt()))
          .forEach(entry -> values.add(entry.getElement(), entry.getCount()));
      return new ColumnCounts(values, reader.readInt());
    }
  }

  /** Longer values are not sampled, which bounds the size of the sample. */
  static final int MAX_VALUE_LENGTH = 256;

  private final RowSample rows;
  private final List<ColumnCounts> columns;

  private ValueSample(RowSample rows, List<ColumnCounts> columns) {
    this.rows = rows;
    this.columns = columns;
  }

  /** Counts the sampled cells that do not dissent, so that the counts describe correct values. */
  public static ValueSample collectValues(
      WorkingTable table, Dissent dissent, RowSample sample, Exchange exchange) {
    int minSize = sample.getTableRowCount() <= RowSample.MAX_SIZE ? MAX_SIZE : MIN_SIZE;
    int[] rows =
        sample.getRows(
            Math.clamp(
                sample.getDissentingRowCount() / DISSENTING_ROWS_PER_SAMPLED_ROW,
                minSize,
                MAX_SIZE));
    var sampledRows = new IntOpenHashSet(rows);
    var dissentingCells = new LongOpenHashSet();
    for (Dissent.Cell cell : dissent.getCells()) {
      if (sampledRows.contains(cell.row())) {
        dissentingCells.add(Dissent.packCell(cell.row(), cell.rule().dependent()));
      }
    }
    List<ColumnCounts> columns = new ArrayList<>();
    for (int column = 0; column < table.getSchema().getColumnCount(); column++) {
      columns.add(countColumn(table, column, rows, dissentingCells));
    }
    return new ValueSample(sample, REDUCTION.reduceAll(exchange, columns));
  }

  public RowSample getRowSample() {
    return rows;
  }

  int getColumnCount() {
    return columns.size();
  }

  ColumnCounts getCounts(int column) {
    return columns.get(column);
  }

  private static ColumnCounts countColumn(
      WorkingTable table, int column, int[] rows, LongSet excludedCells) {
    Multiset<Value> values = HashMultiset.create();
    int nullCount = 0;
    for (int row : rows) {
      if (!excludedCells.contains(Dissent.packCell(row, column))) {
        Value value = table.getValue(row, column);
        if (value == null) {
          nullCount++;
        } else if (value.getLength() <= MAX_VALUE_LENGTH) {
          values.add(value);
        }
      }
    }
    return new ColumnCounts(values, nullCount);
  }
}
