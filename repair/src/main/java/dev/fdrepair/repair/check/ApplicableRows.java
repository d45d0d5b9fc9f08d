package dev.fdrepair.repair.check;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.ColumnPredicate.Operator;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.MarkedCell;
import dev.fdrepair.core.table.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the rows of one batch that are in a group of one rule. One thread uses an instance. */
final class ApplicableRows {
  private static final int CHUNK_ROW_COUNT = 4096;

  private final RowBatch batch;
  private final List<CodeFilter> filters;
  private final BitSet excludedRows = new BitSet();

  /** Evaluates a predicate once per dictionary code. */
  private record CodeFilter(
      ColumnPredicate predicate, ColumnVector column, BitSet testedCodes, BitSet matchingCodes) {
    boolean matchesCode(int code) {
      if (code == ColumnVector.NULL_CODE || predicate.values().isEmpty()) {
        return predicate.matchesCell(null) == (code == ColumnVector.NULL_CODE);
      }
      if (!testedCodes.get(code)) {
        testedCodes.set(code);
        matchingCodes.set(code, predicate.matchesCell(column.decodeValue(code)));
      }
      return matchingCodes.get(code);
    }
  }

  private ApplicableRows(RowBatch batch, List<ColumnPredicate> predicates) {
    this.batch = batch;
    this.filters =
        predicates.stream()
            .map(predicate ->
                new CodeFilter(
                    predicate, batch.getColumn(predicate.column()), new BitSet(), new BitSet()))
            .toList();
    excludedRows.or(batch.getDeletedRows());
  }

  static BitSet findRows(RowBatch batch, RuleSet rules, Rule rule) {
    return forRule(batch, rules, rule).findOffsets(0, batch.getRowCount());
  }

  /** Returns the exact count, or stops early with a lower bound of at least {@code limit}. */
  static long countRows(List<RowBatch> batches, RuleSet rules, Rule rule, long limit) {
    return countRows(Lists.transform(batches, batch -> forRule(batch, rules, rule)), limit);
  }

  /** Whether a live row satisfies the {@code where} clause of {@code rule}. */
  static boolean hasMatchingRow(List<RowBatch> batches, Rule rule) {
    return countRows(
            Lists.transform(batches, batch -> new ApplicableRows(batch, rule.conditions())), 1)
        > 0;
  }

  private static long countRows(List<ApplicableRows> batches, long limit) {
    long count = 0;
    for (ApplicableRows rows : batches) {
      int rowCount = rows.batch.getRowCount();
      for (int start = 0; start < rowCount; start += CHUNK_ROW_COUNT) {
        count += rows.findOffsets(start, Math.min(CHUNK_ROW_COUNT, rowCount - start)).cardinality();
        if (count >= limit) {
          return count;
        }
      }
    }
    return count;
  }

  private static ApplicableRows forRule(RowBatch batch, RuleSet rules, Rule rule) {
    List<ColumnPredicate> predicates = new ArrayList<>(rule.conditions());
    for (int column : rule.determinant()) {
      List<Value> ignoredValues =
          rules.ignoredValues().stream()
              .filter(ignored -> ignored.column() == column)
              .map(Condition::value)
              .toList();
      predicates.add(new ColumnPredicate(column, Operator.NOT_IN, ignoredValues));
    }
    var rows = new ApplicableRows(batch, predicates);
    List<Integer> columns = rule.listColumns();
    MarkedCell.findCells(List.of(batch))
        .filter(cell -> columns.contains(cell.column()))
        .forEach(cell -> rows.excludedRows.set(cell.row()));
    return rows;
  }

  /**
   * Returns the offsets from {@code start} of the applicable rows among the next {@code rowCount}.
   */
  private BitSet findOffsets(int start, int rowCount) {
    int[] codes = new int[rowCount];
    BitSet offsets = excludedRows.get(start, start + rowCount);
    offsets.flip(0, rowCount);
    for (CodeFilter filter : filters) {
      filter.column().readCodes(start, rowCount, codes);
      for (int i = 0; i < rowCount; i++) {
        if (!filter.matchesCode(codes[i])) {
          offsets.clear(i);
        }
      }
    }
    return offsets;
  }
}
