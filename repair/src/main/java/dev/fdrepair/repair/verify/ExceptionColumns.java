package dev.fdrepair.repair.verify;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.MarkedCell;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns exception marks into {@code where} conditions. Each column that has a mark anywhere gets an
 * additional column, which is NULL exactly in the marked rows. Every rule on the original column
 * then requires that the additional one is not NULL.
 */
final class ExceptionColumns {
  private static final Value UNMARKED = Value.of("");

  private ExceptionColumns() {}

  /** Returns an input without marks whose rules have the same violations. Collective. */
  static WorkerContext replaceMarks(WorkerContext context) {
    Schema schema = context.schema();
    long[] localCounts = new long[schema.getColumnCount()];
    MarkedCell.findCells(context.batches()).forEach(cell -> localCounts[cell.column()]++);
    long[] markCounts = context.exchange().sumLongs(localCounts);
    List<Integer> markedColumns =
        IntStream.range(0, markCounts.length)
            .filter(column -> markCounts[column] > 0)
            .boxed()
            .toList();
    if (markedColumns.isEmpty()) {
      return context;
    }
    int firstColumn = schema.getColumnCount();
    RuleSet rules = context.rules();
    return context.withTable(
        new RuleSet(
            rules.rules().stream()
                .map(rule -> addConditions(rule, markedColumns, firstColumn))
                .toList(),
            rules.ignoredValues(),
            List.of(),
            List.of(),
            List.of()),
        context.batches().stream()
            .map(batch -> addColumns(batch, markedColumns, firstColumn))
            .toList());
  }

  private static Rule addConditions(Rule rule, List<Integer> markedColumns, int firstColumn) {
    List<ColumnPredicate> conditions = new ArrayList<>(rule.conditions());
    for (int column : rule.listColumns()) {
      if (markedColumns.contains(column)) {
        conditions.add(
            new ColumnPredicate(
                firstColumn + markedColumns.indexOf(column),
                ColumnPredicate.Operator.NOT_IN,
                List.of()));
      }
    }
    return new Rule(rule.index(), rule.determinant(), rule.dependent(), conditions, rule.text());
  }

  private static RowBatch addColumns(RowBatch batch, List<Integer> markedColumns, int firstColumn) {
    List<MarkColumn> columns =
        markedColumns.stream().map(_ -> new MarkColumn(new BitSet())).toList();
    MarkedCell.findCells(List.of(batch))
        .forEach(
            cell -> columns.get(markedColumns.indexOf(cell.column())).markedRows.set(cell.row()));
    return new ExtendedBatch(batch, firstColumn, columns);
  }

  private record ExtendedBatch(RowBatch batch, int firstColumn, List<MarkColumn> columns)
      implements RowBatch {
    @Override
    public int getRowCount() {
      return batch.getRowCount();
    }

    @Override
    public RowBatch getBase() {
      return new ExtendedBatch(batch.getBase(), firstColumn, columns);
    }

    @Override
    public BitSet getDeletedRows() {
      return batch.getDeletedRows();
    }

    @Override
    public ColumnVector getColumn(int column) {
      return column < firstColumn ? batch.getColumn(column) : columns.get(column - firstColumn);
    }
  }

  private record MarkColumn(BitSet markedRows) implements ColumnVector {
    @Override
    public int getDictionarySize() {
      return 2;
    }

    @Override
    public long getMaxCellBytes() {
      return 0;
    }

    @Override
    public int getCode(int row) {
      return markedRows.get(row) ? NULL_CODE : NULL_CODE + 1;
    }

    @Override
    public void readCodes(int firstRow, int rowCount, int[] codes) {
      for (int i = 0; i < rowCount; i++) {
        codes[i] = getCode(firstRow + i);
      }
    }

    @Override
    public @Nullable Value decodeValue(int code) {
      return code == NULL_CODE ? null : UNMARKED;
    }

    @Override
    public ValueDecoder createDecoder() {
      return new EmptyValueDecoder();
    }
  }

  /** Decodes a dictionary in which no entry has any bytes. */
  private static final class EmptyValueDecoder implements ValueDecoder {

    @Override
    public int decodeChunk(int[] codes, int start, int end) {
      return 1;
    }

    @Override
    public byte[] getBytes() {
      return UNMARKED.getBytes();
    }

    @Override
    public int[] getOffsets() {
      return new int[2];
    }
  }
}
