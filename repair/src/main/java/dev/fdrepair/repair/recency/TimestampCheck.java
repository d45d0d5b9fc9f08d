package dev.fdrepair.repair.recency;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.core.ClusterVersion;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;

/**
 * Maps the values of the {@code prefer latest} columns to {@link Recency recencies} that keep their
 * order exactly. A few cells without an order count as NULL. More of them abort the pass, because
 * they show that a source has an unsupported format, and would always lose.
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

  private static final long MAX_UNORDERED_ROW_COUNT = 100;
  private static final long ORDERED_ROWS_PER_UNORDERED_ROW = 100;

  private enum CellKind {
    INVALID,
    /** Text such as 1/28, which is an LSN only in a column that has an unambiguous one. */
    PARTIAL_DATE,
    TIMESTAMP,
    /** Has no order beside a TIMESTAMP. */
    NUMBER_OF_UNKNOWN_UNIT,
    OTHER_NUMBER
  }

  /** Receives a distinct cell of a batch, and the number of live rows that have it. */
  private interface CellVisitor {
    void visitCell(Value cell, Optional<SequenceValue> value, int rowCount);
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
  public static void checkColumns(WorkingTable table, Exchange exchange, ClusterVersion version) {
    List<Integer> columns =
        table.getRuleSet().preferences().stream()
            .filter(PreferLatest.class::isInstance)
            .map(preference -> ((PreferLatest) preference).timestampColumn())
            .distinct()
            .toList();
    if (version.sharesTimeForms()) {
      columns.forEach(column -> BasicTimes.registerParser(table, exchange, column));
    }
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
      var check = new TimestampCheck(table, exchange, List.of(column));
      List<Value> mixedCells = check.findMixedCells(classes, column);
      if (!mixedCells.isEmpty()) {
        throw check.createMixedUnitError(column, mixedCells);
      }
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
                sink -> columns.forEach(column -> scanColumn(column, sink, (_, _, _) -> {}))));
  }

  private void checkColumn(int column, Consumer<BigDecimal> numberSink) {
    var census = new Census();
    scanColumn(column, numberSink, census);
    census.reduceCounts();
    long unorderedCount =
        census.getRowCount(CellKind.INVALID)
            + (census.hasLsn() ? 0 : census.getRowCount(CellKind.PARTIAL_DATE));
    long orderedCount = census.getTotalRowCount() - unorderedCount;
    if (unorderedCount > 0) {
      // Text such as 17/28 may be a date too, so it does not show that 12/28 is the exception.
      long ambiguousCount =
          unorderedCount > census.getRowCount(CellKind.INVALID)
              ? census.getRowCount(CellKind.NUMBER_OF_UNKNOWN_UNIT)
              : 0;
      if (!isRare(unorderedCount, orderedCount - ambiguousCount)) {
        CellKind kind =
            census.getRowCount(CellKind.INVALID) > 0 ? CellKind.INVALID : CellKind.PARTIAL_DATE;
        throw createError(column, SequenceValue.SUPPORTED_FORMATS, census.reduceExample(kind));
      }
      boolean hasLsn = census.hasLsn();
      table.addUnorderedCells(
          column,
          cell ->
              SequenceValue.isPartialDate(cell)
                  ? !hasLsn
                  : table.parseTime(column, cell).isEmpty());
    }
    if (census.getRowCount(CellKind.TIMESTAMP) > 0) {
      long numberCount =
          census.getRowCount(CellKind.NUMBER_OF_UNKNOWN_UNIT)
              + (census.hasLsn() ? census.getRowCount(CellKind.PARTIAL_DATE) : 0);
      if (numberCount > 0) {
        checkUnits(column, isRare(unorderedCount + numberCount, orderedCount - numberCount - 1));
      }
    }
  }

  private static boolean isRare(long unorderedCount, long orderedCount) {
    return unorderedCount <= orderedCount
        && unorderedCount
            <= Math.max(MAX_UNORDERED_ROW_COUNT, orderedCount / ORDERED_ROWS_PER_UNORDERED_ROW);
  }

  /**
   * A column may have both timestamps and numbers of an unknown unit. If a group has both, such
   * numbers have no order.
   */
  private void checkUnits(int column, boolean areNumbersRare) {
    for (Rule rule : table.getRuleSet().rules()) {
      if (table.getRuleSet().preferences().contains(new PreferLatest(rule.dependent(), column))) {
        table.setMixedTimeColumn(rule.dependent(), column);
        List<Value> mixedCells = findMixedCells(visitor -> visitRows(rule, visitor), column);
        if (!mixedCells.isEmpty()) {
          if (!areNumbersRare) {
            throw createMixedUnitError(column, mixedCells);
          }
          table.addUnorderedCells(
              column,
              cell ->
                  table.parseTime(column, cell).filter(SequenceValue::hasUnknownUnit).isPresent());
        }
      }
    }
  }

  /**
   * Returns a timestamp and a number of an unknown unit that share a group, or else no cell. The
   * heap holds one range of the groups' hashes at a time.
   */
  private List<Value> findMixedCells(GroupedRows rows, int column) {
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
              if (cell != null && findUnitKind(column, cell).isPresent()) {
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
    return LEAST_CELLS.reduceAll(exchange, mixedCells);
  }

  private FdRepairException createMixedUnitError(int column, List<Value> mixedCells) {
    return createError(column, "a number beside a timestamp to be epoch seconds", mixedCells);
  }

  /** Returns the number of ranges that fit even if each row has its own group. Collective. */
  private int countRanges(GroupedRows rows) {
    long[] byteCount = new long[1];
    rows.visitRows((group, _) -> byteCount[0] += estimateGroupBytes(group));
    long rangeBytes = Math.max(MIN_RANGE_BYTES, exchange.getResources().availableBytes() / 2);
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
      findUnitKind(column, cell).ifPresent(kind -> examples.merge(kind, cell, Comparators::min));
    }
    return examples;
  }

  /** Returns the kind of {@code cell} if it is one of the two that must not share a group. */
  private Optional<CellKind> findUnitKind(int column, Value cell) {
    return table
        .parseSequenceValue(column, cell)
        .flatMap(TimestampCheck::findKind)
        .filter(kind -> kind != CellKind.OTHER_NUMBER);
  }

  private static Optional<CellKind> findKind(SequenceValue value) {
    return switch (value.kind()) {
      case UNSET -> Optional.empty();
      case TIMESTAMP -> Optional.of(CellKind.TIMESTAMP);
      case NUMBER ->
          Optional.of(
              value.hasUnknownUnit() ? CellKind.NUMBER_OF_UNKNOWN_UNIT : CellKind.OTHER_NUMBER);
    };
  }

  /** Passes the values of the live rows to the sinks that apply to them. */
  private void scanColumn(int column, Consumer<BigDecimal> numberSink, CellVisitor cellSink) {
    Snapshot snapshot = table.getSnapshot();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      RowBatch batch = snapshot.getBatch(batchIndex);
      ColumnVector cells = batch.getColumn(column);
      int[] rowCounts = countLiveRowsByCode(batch, cells);
      for (int code = 0; code < rowCounts.length; code++) {
        if (rowCounts[code] > 0 && code != ColumnVector.NULL_CODE) {
          Value cell = requireNonNull(cells.decodeValue(code));
          Optional<SequenceValue> value = table.parseSequenceValue(column, cell);
          cellSink.visitCell(cell, value, rowCounts[code]);
          if (value.isPresent() && value.get().kind() != SequenceValue.Kind.UNSET) {
            numberSink.accept(value.get().number());
          }
        }
      }
    }
  }

  /** The number of a column's rows of each {@link CellKind}, and the least cell of each. */
  @SuppressWarnings("EnumOrdinal") // The workers sum the counts as an array.
  private final class Census implements CellVisitor {
    private static final int LSN_INDEX = CellKind.values().length;

    private final Map<CellKind, Value> examples = new EnumMap<>(CellKind.class);
    private long[] rowCounts = new long[LSN_INDEX + 1];

    @Override
    public void visitCell(Value cell, Optional<SequenceValue> value, int rowCount) {
      (value.isEmpty() ? Optional.of(CellKind.INVALID) : findKind(value.get()))
          .map(kind -> SequenceValue.isPartialDate(cell) ? CellKind.PARTIAL_DATE : kind)
          .ifPresent(kind -> {
            rowCounts[kind.ordinal()] += rowCount;
            examples.merge(kind, cell, Comparators::min);
            if (!hasLsn() && SequenceValue.identifiesLsnColumn(cell)) {
              rowCounts[LSN_INDEX] = 1;
            }
          });
    }

    /** Replaces this worker's counts with those of all workers. Collective. */
    void reduceCounts() {
      rowCounts = exchange.reduceLongs(rowCounts, Long::sum);
    }

    /** Returns the least cell of {@code kind} on any worker. Collective. */
    List<Value> reduceExample(CellKind kind) {
      return LEAST_CELLS.reduceAll(
          exchange, Optional.ofNullable(examples.get(kind)).stream().toList());
    }

    long getRowCount(CellKind kind) {
      return rowCounts[kind.ordinal()];
    }

    long getTotalRowCount() {
      return Arrays.stream(rowCounts, 0, LSN_INDEX).sum();
    }

    boolean hasLsn() {
      return rowCounts[LSN_INDEX] > 0;
    }
  }

  static int[] countLiveRowsByCode(RowBatch batch, ColumnVector cells) {
    int[] rowCounts = new int[cells.getDictionarySize()];
    BitSet deletedRows = batch.getDeletedRows();
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (!deletedRows.get(row)) {
        rowCounts[cells.getCode(row)]++;
      }
    }
    return rowCounts;
  }
}
