package dev.fdrepair.server.shard;

import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.proto.FilterExpression.Operator;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A validated filter, which is evaluated on one row or on a batch, column by column. Immutable. */
public sealed interface RowFilter {
  /** Evaluates the filter on a row that has one cell per column of the schema. */
  boolean matchesRow(List<@Nullable Value> row);

  /** Removes from {@code rows} those rows of {@code batch} that do not match. */
  void retainMatchingRows(RowBatch batch, BitSet rows);

  /** Returns the columns that the filter tests, possibly with repetitions. */
  Stream<Integer> streamColumns();

  /** Compiles {@code expression}, or throws INVALID_INPUT or LIMIT_EXCEEDED. */
  static RowFilter compile(FilterExpression expression, Schema schema) {
    RowLimits.checkLimit(
        "the number of terms in the filter", countTerms(expression, 1), RowLimits.MAX_FILTER_TERMS);
    return compileNode(expression, schema);
  }

  private static long countTerms(FilterExpression expression, int depth) {
    RowLimits.checkLimit("the nesting depth of the filter", depth, RowLimits.MAX_FILTER_DEPTH);
    return Math.max(
        1,
        expression.getOperandsList().stream()
            .mapToLong(operand -> countTerms(operand, depth + 1))
            .sum());
  }

  private static RowFilter compileNode(FilterExpression expression, Schema schema) {
    Operator operator = expression.getOperator();
    if (operator != Operator.AND && operator != Operator.OR) {
      ColumnIndexes.checkColumns(schema, List.of(expression.getColumn()));
      return new Term(expression.getColumn(), CellPredicate.compile(expression));
    }
    List<RowFilter> operands =
        expression.getOperandsList().stream().map(operand -> compileNode(operand, schema)).toList();
    return operator == Operator.AND ? new Conjunction(operands) : new Disjunction(operands);
  }

  /** Tests one column. On a batch, it tests each dictionary entry at most once. */
  record Term(int column, CellPredicate predicate) implements RowFilter {
    @Override
    public Stream<Integer> streamColumns() {
      return Stream.of(column);
    }

    @Override
    public boolean matchesRow(List<@Nullable Value> row) {
      return predicate.matches(row.get(column));
    }

    @Override
    public void retainMatchingRows(RowBatch batch, BitSet rows) {
      ColumnVector vector = batch.getColumn(column);
      var testedCodes = new BitSet(vector.getDictionarySize());
      var matchingCodes = new BitSet(vector.getDictionarySize());
      for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        int code = vector.getCode(row);
        if (!testedCodes.get(code)) {
          testedCodes.set(code);
          matchingCodes.set(code, predicate.matches(vector.decodeValue(code)));
        }
        if (!matchingCodes.get(code)) {
          rows.clear(row);
        }
      }
    }
  }

  /** Matches the rows that every operand matches. */
  record Conjunction(List<RowFilter> operands) implements RowFilter {
    @Override
    public Stream<Integer> streamColumns() {
      return operands.stream().flatMap(RowFilter::streamColumns);
    }

    @Override
    public boolean matchesRow(List<@Nullable Value> row) {
      return operands.stream().allMatch(operand -> operand.matchesRow(row));
    }

    @Override
    public void retainMatchingRows(RowBatch batch, BitSet rows) {
      operands.forEach(operand -> operand.retainMatchingRows(batch, rows));
    }
  }

  /** Matches the rows that at least one operand matches. */
  record Disjunction(List<RowFilter> operands) implements RowFilter {
    @Override
    public Stream<Integer> streamColumns() {
      return operands.stream().flatMap(RowFilter::streamColumns);
    }

    @Override
    public boolean matchesRow(List<@Nullable Value> row) {
      return operands.stream().anyMatch(operand -> operand.matchesRow(row));
    }

    @Override
    public void retainMatchingRows(RowBatch batch, BitSet rows) {
      var unmatchedRows = (BitSet) rows.clone();
      for (RowFilter operand : operands) {
        var matchingRows = (BitSet) unmatchedRows.clone();
        operand.retainMatchingRows(batch, matchingRows);
        unmatchedRows.andNot(matchingRows);
      }
      rows.andNot(unmatchedRows);
    }
  }
}
