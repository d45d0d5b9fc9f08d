package dev.fdrepair.repair.recency;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;

/**
 * Checks that all values of the {@code prefer latest} columns can be ordered, and maps them to
 * {@link Recency recencies} that keep their order exactly.
 */
public final class TimestampCheck {
  private static final RecordCodec<List<Value>> CELLS_CODEC =
      new RecordCodec<Value>(
              (value, writer) -> writer.writeValue(value), MessageReader::readNonNullValue)
          .toListCodec();

  /** Selects the least list that is not empty. */
  private static final Reduction<List<Value>> LEAST_CELLS =
      new Reduction<>(
          CELLS_CODEC,
          (left, right) ->
              left.isEmpty() || right.isEmpty()
                  ? (left.isEmpty() ? right : left)
                  : Comparators.min(
                      left, right, Comparators.lexicographical(Comparator.<Value>naturalOrder())));

  /** A group's examples are on the worker, in two messages and on the group's owner. */
  private static final long BYTES_PER_GROUP = 500;

  private static final long KEY_COPY_COUNT = 4;
  private static final long MIN_RANGE_BYTES = 1 << 20;

  /** The cells that have no order, alone or beside each other. */
  private enum CellKind {
    INVALID,
    TIMESTAMP,
    NUMBER_OF_UNKNOWN_UNIT
  }

  /** Some rows of one worker, each with the id of the rows that it is compared with. */
  @FunctionalInterface
  public interface GroupedRows {
    void visitRows(ObjIntConsumer<Value> visitor);

    private void visitRange(int range, int rangeCount, ObjIntConsumer<Value> visitor) {
      visitRows((group, row) -> {
        if (Integer.remainderUnsigned((int) Hashes.mixBits(group.hashCode()), rangeCount)
            == range) {
          visitor.accept(group, row);
        }
      });
    }
  }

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

  /**
   * Throws ABORTED on every worker if the times of a class of {@code dependent} have no order, as
   * after a rewrite has moved a row to another group. Collective.
   */
  public static void checkClasses(
      WorkingTable table, Exchange exchange, int dependent, GroupedRows classes) {
    Integer column = table.findMixedTimeColumn(dependent);
    if (column != null) {
      new TimestampCheck(table, exchange, List.of(column)).checkGroups(classes, column);
    }
  }

  private Reduction<List<Value>> createExampleReduction(int column) {
    return new Reduction<>(
        CELLS_CODEC,
        (left, right) ->
            List.copyOf(selectExamples(column, Iterables.concat(left, right)).values()));
  }

  private ToLongFunction<BigDecimal> computeOrder() {
    var range = new DecimalRange();
    columns.forEach(column -> checkColumn(column, range::addNumber));
    return range
        .createLinearOrder(exchange, Recency.MAX_LATEST)
        .orElseGet(() ->
            DecimalRanks.computeRanks(
                exchange,
                sink -> columns.forEach(column -> scanColumn(column, sink, (_, _) -> {}))));
  }

  private void checkColumn(int column, Consumer<BigDecimal> numberSink) {
    Map<CellKind, Value> examples = new EnumMap<>(CellKind.class);
    var partialDates = new PartialDates();
    scanColumn(
        column,
        numberSink,
        (value, cell) -> {
          findKind(value).ifPresent(kind -> examples.merge(kind, cell, Comparators::min));
          if (value.isPresent() && value.get().kind() == SequenceValue.Kind.NUMBER) {
            partialDates.addCell(cell);
          }
        });

    Map<CellKind, Value> allExamples =
        selectExamples(
            column,
            createExampleReduction(column).reduceAll(exchange, List.copyOf(examples.values())));
    if (allExamples.containsKey(CellKind.INVALID)) {
      throw createError(
          column, SequenceValue.SUPPORTED_FORMATS, List.of(allExamples.get(CellKind.INVALID)));
    }
    partialDates.checkColumn(column);
    if (allExamples.size() > 1) {
      for (Rule rule : table.getRuleSet().rules()) {
        if (table.getRuleSet().preferences().contains(new PreferLatest(rule.dependent(), column))) {
          table.setMixedTimeColumn(rule.dependent(), column);
          checkGroups(visitor -> visitRows(rule, visitor), column);
        }
      }
    }
  }

  /**
   * A column may have both timestamps and numbers of an unknown unit, but a group must not. The
   * heap holds one range of the groups' hashes at a time.
   */
  private void checkGroups(GroupedRows rows, int column) {
    Reduction<List<Value>> reduction = createExampleReduction(column);
    List<Value> mixedCells = List.of();
    int rangeCount = countRanges(rows);
    for (int range = 0; range < rangeCount; range++) {
      try (MemoryAccount memory = exchange.getMemory().openChild()) {
        Map<Value, List<Value>> examplesByGroup = new HashMap<>();
        rows.visitRange(
            range,
            rangeCount,
            (group, row) -> {
              Value cell = table.getValue(row, column);
              if (cell != null && findKind(table.parseSequenceValue(column, cell)).isPresent()) {
                if (!examplesByGroup.containsKey(group)) {
                  memory.reserveBytes(estimateGroupBytes(group));
                }
                examplesByGroup.merge(group, List.of(cell), reduction.combiner());
              }
            });
        mixedCells =
            reduction.reduceAtOwners(exchange, examplesByGroup).values().stream()
                .filter(cells -> cells.size() > 1)
                .reduce(mixedCells, LEAST_CELLS.combiner());
      }
    }
    mixedCells = LEAST_CELLS.reduceAll(exchange, mixedCells);
    if (!mixedCells.isEmpty()) {
      throw createError(column, "a number beside a timestamp to be epoch seconds", mixedCells);
    }
  }

  /** Returns the number of ranges that fit even if each row has its own group. Collective. */
  private int countRanges(GroupedRows rows) {
    long[] byteCount = new long[1];
    rows.visitRows((group, _) -> byteCount[0] += estimateGroupBytes(group));
    long rangeBytes = Math.max(MIN_RANGE_BYTES, exchange.getMemory().getAvailableBytes() / 2);
    return (int) exchange.reduceLongs(new long[] {1 + byteCount[0] / rangeBytes}, Math::max)[0];
  }

  private static long estimateGroupBytes(Value group) {
    return BYTES_PER_GROUP + KEY_COPY_COUNT * group.getLength();
  }

  /** Passes the encoded key and the index of each row in a group to {@code visitor}. */
  private void visitRows(Rule rule, ObjIntConsumer<Value> visitor) {
    Snapshot snapshot = table.getSnapshot();
    var writer = new MessageWriter();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      BitSet deletedRows = batch.getDeletedRows();
      for (int batchRow = deletedRows.nextClearBit(0);
          batchRow < batch.getRowCount();
          batchRow = deletedRows.nextClearBit(batchRow + 1)) {
        int row = snapshot.getFirstRow(batchIndex) + batchRow;
        List<Value> key = table.getKey(row, rule);
        if (key != null) {
          key.forEach(writer::writeValue);
          visitor.accept(Value.wrap(writer.drainBytes()), row);
        }
      }
    }
  }

  private FdRepairException createError(int column, String expected, List<Value> cells) {
    return new FdRepairException(
        ErrorCode.ABORTED,
        ("prefer latest expects %s in column \"%s\", but found %s;"
                + " correct such cells, or name the value in an ignore statement")
            .formatted(
                expected,
                table.getSchema().getColumnName(column),
                String.join(" and ", Lists.transform(cells, SequenceValue::quoteCell))));
  }

  /** Returns the least of {@code cells} of each kind. */
  private Map<CellKind, Value> selectExamples(int column, Iterable<Value> cells) {
    Map<CellKind, Value> examples = new EnumMap<>(CellKind.class);
    for (Value cell : cells) {
      findKind(table.parseSequenceValue(column, cell))
          .ifPresent(kind -> examples.merge(kind, cell, Comparators::min));
    }
    return examples;
  }

  private static Optional<CellKind> findKind(Optional<SequenceValue> value) {
    if (value.isEmpty()) {
      return Optional.of(CellKind.INVALID);
    }
    if (value.get().kind() == SequenceValue.Kind.TIMESTAMP) {
      return Optional.of(CellKind.TIMESTAMP);
    }
    return value.filter(SequenceValue::hasUnknownUnit).map(_ -> CellKind.NUMBER_OF_UNKNOWN_UNIT);
  }

  /** Passes the values of the live rows to the sinks that apply to them. */
  private void scanColumn(
      int column,
      Consumer<BigDecimal> numberSink,
      BiConsumer<Optional<SequenceValue>, Value> cellSink) {
    Snapshot snapshot = table.getSnapshot();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      ColumnVector cells = batch.getColumn(column);
      for (int code : findLiveCodes(batch, cells)) {
        Value cell = cells.decodeValue(code);
        Optional<SequenceValue> value = table.parseSequenceValue(column, cell);
        cellSink.accept(value, cell);
        if (value.isPresent() && value.get().kind() != SequenceValue.Kind.UNSET) {
          numberSink.accept(value.get().number());
        }
      }
    }
  }

  /** Text such as 1/28 is an LSN only in a column that has an unambiguous one. */
  private final class PartialDates {
    private List<Value> leastCell = List.of();
    private boolean hasLsn;

    void addCell(Value cell) {
      if (!hasLsn) {
        hasLsn = SequenceValue.identifiesLsnColumn(cell);
        if (SequenceValue.isPartialDate(cell)) {
          leastCell = LEAST_CELLS.combiner().apply(leastCell, List.of(cell));
        }
      }
    }

    /** Throws ABORTED on every worker if the column has only ambiguous LSNs. Collective. */
    void checkColumn(int column) {
      List<Value> cells = LEAST_CELLS.reduceAll(exchange, leastCell);
      if (!cells.isEmpty()
          && exchange.reduceLongs(new long[] {hasLsn ? 1 : 0}, Math::max)[0] == 0) {
        throw createError(column, SequenceValue.SUPPORTED_FORMATS, cells);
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
