package dev.fdrepair.repair.check;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Checks that all values of the {@code prefer latest} columns can be ordered, and maps them to
 * {@link Recency recencies} that keep their order exactly.
 */
public final class TimestampCheck {
  private static final Reduction<List<Value>> LEAST_VALUE =
      new Reduction<>(
          new RecordCodec<Value>(
                  (value, writer) -> writer.writeValue(value), MessageReader::readNonNullValue)
              .toListCodec(),
          (left, right) -> SortedLists.mergeFirst(left, right, Comparator.naturalOrder(), 1));

  private final WorkingTable table;
  private final Exchange exchange;
  private final List<Integer> columns;

  private TimestampCheck(WorkingTable table, Exchange exchange, List<Integer> columns) {
    this.table = table;
    this.exchange = exchange;
    this.columns = columns;
  }

  /** Sets the table's order, or throws ABORTED on every worker. Collective. */
  public static void checkColumns(WorkingTable table, Exchange exchange) {
    List<Integer> columns =
        table.getRuleSet().preferences().stream()
            .filter(PreferLatest.class::isInstance)
            .map(preference -> ((PreferLatest) preference).timestampColumn())
            .distinct()
            .toList();
    if (!columns.isEmpty()) {
      table.setLatestOrder(new TimestampCheck(table, exchange, columns).computeOrder());
    }
  }

  private ToLongFunction<BigDecimal> computeOrder() {
    var range = new DecimalRange();
    columns.forEach(column -> checkColumn(column, range::addNumber));
    return range
        .createLinearOrder(exchange, Recency.MAX_LATEST)
        .orElseGet(() ->
            DecimalRanks.computeRanks(
                exchange, sink -> columns.forEach(column -> scanColumn(column, sink, _ -> {}))));
  }

  private void checkColumn(int column, Consumer<BigDecimal> numberSink) {
    var leastInvalid = new TreeSet<Value>();
    scanColumn(
        column,
        numberSink,
        cell -> {
          if (leastInvalid.add(cell) && leastInvalid.size() > 1) {
            leastInvalid.pollLast();
          }
        });
    List<Value> invalid = LEAST_VALUE.reduceAll(exchange, List.copyOf(leastInvalid));
    if (!invalid.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          ("prefer latest expects %s in column \"%s\", but found %s;"
                  + " correct such cells, or name the value in an ignore statement")
              .formatted(
                  SequenceValue.SUPPORTED_FORMATS,
                  table.getSchema().getColumnName(column),
                  SequenceValue.quoteCell(invalid.getFirst())));
    }
  }

  /** Passes each value of a live row to one of the sinks, unless it is unset. */
  private void scanColumn(
      int column, Consumer<BigDecimal> numberSink, Consumer<Value> invalidSink) {
    Snapshot snapshot = table.getSnapshot();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      ColumnVector cells = batch.getColumn(column);
      for (int code : findLiveCodes(batch, cells)) {
        Value cell = cells.decodeValue(code);
        Optional<SequenceValue> value = table.parseSequenceValue(column, cell);
        if (value.isEmpty()) {
          invalidSink.accept(cell);
        } else if (value.get().kind() != SequenceValue.Kind.UNSET) {
          numberSink.accept(value.get().number());
        }
      }
    }
  }

  private static int[] findLiveCodes(RowBatch batch, ColumnVector cells) {
    var codes = new BitSet();
    BitSet deletedRows = batch.getDeletedRows();
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (!deletedRows.get(row)) {
        codes.set(cells.getCode(row));
      }
    }
    codes.clear(ColumnVector.NULL_CODE);
    return codes.stream().toArray();
  }
}
