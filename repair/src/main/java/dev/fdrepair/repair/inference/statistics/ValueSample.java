package dev.fdrepair.repair.inference.statistics;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.table.CellBatch;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of each column in a sample of the rows, equal on all workers. Immutable.
 *
 * <p>A worker's message for one column is a sequence of distinct values, each with its count.
 */
public final class ValueSample {
  /** Longer values are not sampled, which bounds the size of the sample. */
  static final int MAX_VALUE_LENGTH = 256;

  private static final int MIN_SIZE = 256;
  private static final int MAX_SIZE = 1024;

  /** Far above any sample's size. It bounds the memory that a malformed message can claim. */
  private static final int COUNT_LIMIT = 1 << 20;

  /**
   * In a large table, keeps the sample's traffic proportional to the errors, as an incremental pass
   * requires.
   */
  private static final int DISSENTING_ROWS_PER_SAMPLED_ROW = 2;

  /** The sampled cells of one column. */
  record ColumnCounts(Multiset<Value> values, int nullCount) {}

  private final RowSample rows;
  private final List<ValueModel> models;

  private ValueSample(RowSample rows, List<ValueModel> models) {
    this.rows = rows;
    this.models = models;
  }

  /** Returns the local rows whose values are sampled. */
  public static int[] selectRows(RowSample sample, long dissentingRowCount) {
    int minSize = sample.getTableRowCount() <= RowSample.MAX_SIZE ? MAX_SIZE : MIN_SIZE;
    return sample.getRows(
        Math.clamp(dissentingRowCount / DISSENTING_ROWS_PER_SAMPLED_ROW, minSize, MAX_SIZE));
  }

  /**
   * Shares the cells of {@code rows} that do not dissent, so that the sample describes correct
   * values. Returns the messages of all workers for each column.
   */
  public static List<Supplier<byte[]>> shareValues(
      WorkingTable table, Dissent dissent, int[] rows, ReductionBatch batch) {
    List<BitSet> dissentingColumns = Arrays.stream(rows).mapToObj(dissent::findColumns).toList();
    List<Supplier<byte[]>> messages = new ArrayList<>();
    for (int column = 0; column < table.getSchema().getColumnCount(); column++) {
      @Nullable Value[] cells = CellBatch.readValues(table, rows, column);
      Multiset<@Nullable Value> values = LinkedHashMultiset.create();
      for (int index = 0; index < rows.length; index++) {
        if (!dissentingColumns.get(index).get(column)) {
          values.add(cells[index]);
        }
      }
      messages.add(batch.addConcatenation(encodeValues(values)));
    }
    return messages;
  }

  /** Builds the model of each column from the result of {@link #shareValues}. */
  public static ValueSample buildModels(
      WorkingTable table,
      RowSample rows,
      List<Supplier<byte[]>> messagesByColumn,
      Scheduler scheduler) {
    return new ValueSample(
        rows,
        scheduler.mapInParallel(
            IntStream.range(0, messagesByColumn.size()).boxed().toList(),
            column ->
                new ValueModel(
                    decodeValues(messagesByColumn.get(column).get()),
                    value -> table.isIgnored(column, value),
                    rows.getTableRowCount())));
  }

  RowSample getRowSample() {
    return rows;
  }

  int getColumnCount() {
    return models.size();
  }

  List<ValueModel> getModels() {
    return models;
  }

  private static byte[] encodeValues(Multiset<@Nullable Value> values) {
    var writer = new MessageWriter();
    for (Value value : values.elementSet()) {
      if (value == null || value.getLength() <= MAX_VALUE_LENGTH) {
        writer.writeValue(value);
        writer.writeVarint(values.count(value));
      }
    }
    return writer.toByteArray();
  }

  private static ColumnCounts decodeValues(byte[] messages) {
    Multiset<Value> values = HashMultiset.create();
    int nullCount = 0;
    var reader = new MessageReader(messages);
    while (reader.hasRemaining()) {
      Value value = reader.readValue();
      if (value == null) {
        nullCount += reader.readInt();
      } else {
        values.add(value, Objects.checkIndex(reader.readInt(), COUNT_LIMIT));
      }
    }
    return new ColumnCounts(values, nullCount);
  }
}
