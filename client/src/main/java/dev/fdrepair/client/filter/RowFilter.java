package dev.fdrepair.client.filter;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.proto.FilterExpression.Operator;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A validated filter, which is evaluated on one row or on a batch, column by column. Immutable. */
public sealed interface RowFilter {
  /** Evaluates the filter on a row that has one cell per column of the schema. */
  boolean matchesRow(List<@Nullable Value> row);

  /** Removes from {@code rows} those rows of {@code batch} that do not match. */
  void retainMatchingRows(RowBatch batch, BitSet rows);

  /** Returns a new superset of the matching rows, or null if no index can provide one. */
  @Nullable BitSet findCandidateRows(RowBatch batch);

  /** Returns the live rows of {@code batch} that match. */
  default BitSet findMatchingRows(RowBatch batch) {
    BitSet rows = findCandidateRows(batch);
    if (rows == null) {
      rows = new BitSet();
      rows.set(0, batch.getRowCount());
    }
    rows.andNot(batch.getDeletedRows());
    retainMatchingRows(batch, rows);
    return rows;
  }

  /** Returns, for some columns, a superset of the values that a matching row can have. */
  default Map<Integer, Set<Value>> findPossibleValues() {
    return Map.of();
  }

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
      return operator == Operator.IN && !expression.getNumeric()
          ? new EqualityTerm(
              expression.getColumn(),
              expression.getValuesList().stream().map(value -> Value.wrap(value.toByteArray())))
          : new Term(expression.getColumn(), CellPredicate.compile(expression));
    }
    List<RowFilter> operands =
        expression.getOperandsList().stream().map(operand -> compileNode(operand, schema)).toList();
    return operator == Operator.AND
        ? new Conjunction(combineTerms(operands, Term.class, Term::intersectTerms))
        : new Disjunction(
            combineTerms(
                combineTerms(operands, Term.class, Term::uniteTerms),
                EqualityTerm.class,
                EqualityTerm::uniteTerms));
  }

  /**
   * Replaces the operands of {@code type} with one for each column, at the index of its first,
   * because each term decodes its whole column.
   */
  private static <T extends RowFilter> List<RowFilter> combineTerms(
      List<RowFilter> operands, Class<T> type, Function<List<T>, T> combiner) {
    Map<Integer, List<RowFilter>> termsByColumn = new HashMap<>();
    List<List<RowFilter>> groups = new ArrayList<>();
    for (RowFilter operand : operands) {
      List<RowFilter> group =
          type.isInstance(operand)
              ? termsByColumn.computeIfAbsent(
                  operand.streamColumns().findFirst().orElseThrow(), _ -> new ArrayList<>())
              : new ArrayList<>();
      if (group.isEmpty()) {
        groups.add(group);
      }
      group.add(operand);
    }
    return groups.stream()
        .<RowFilter>map(group ->
            group.size() == 1
                ? group.getFirst()
                : combiner.apply(group.stream().map(type::cast).toList()))
        .toList();
  }

  /** Tests one column. On a batch, it tests each dictionary entry at most once. */
  record Term(int column, CellPredicate predicate) implements RowFilter {
    private static Term intersectTerms(List<Term> terms) {
      return new Term(
          terms.getFirst().column(),
          cell -> Iterables.all(terms, term -> term.predicate().matches(cell)));
    }

    private static Term uniteTerms(List<Term> terms) {
      return new Term(
          terms.getFirst().column(),
          cell -> Iterables.any(terms, term -> term.predicate().matches(cell)));
    }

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
      if (rows.isEmpty()) {
        return;
      }
      ColumnVector vector = batch.getColumn(column);
      if (rows.cardinality() > batch.getRowCount() / 2) {
        rows.and(vector.findRows(vector.findCodes(predicate::matches), batch.getRowCount()));
        return;
      }
      var matchingCodes = new BitSet();
      var testedCodes = new BitSet();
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

    @Override
    public @Nullable BitSet findCandidateRows(RowBatch batch) {
      return null;
    }
  }

  /** A term that only some listed values match, so that the column's index finds its rows. */
  final class EqualityTerm implements RowFilter {
    private final Term term;
    private final Set<Value> values;
    private final int[] valueHashes;

    private EqualityTerm(int column, Stream<Value> values) {
      this.values = values.collect(Collectors.toUnmodifiableSet());
      term = new Term(column, cell -> cell != null && this.values.contains(cell));
      valueHashes = this.values.stream().mapToInt(ColumnIndex::hashValue).distinct().toArray();
    }

    private static EqualityTerm uniteTerms(List<EqualityTerm> terms) {
      return new EqualityTerm(
          terms.getFirst().term.column(),
          terms.stream().flatMap(operand -> operand.values.stream()));
    }

    @Override
    public Map<Integer, Set<Value>> findPossibleValues() {
      return Map.of(term.column(), values);
    }

    @Override
    public Stream<Integer> streamColumns() {
      return term.streamColumns();
    }

    @Override
    public boolean matchesRow(List<@Nullable Value> row) {
      return term.matchesRow(row);
    }

    @Override
    public void retainMatchingRows(RowBatch batch, BitSet rows) {
      term.retainMatchingRows(batch, rows);
    }

    @Override
    public @Nullable BitSet findCandidateRows(RowBatch batch) {
      ColumnIndex index = batch.findIndex(term.column());
      if (index == null) {
        return null;
      }
      var rows = new BitSet();
      index.visitCandidateRows(valueHashes, valueHashes.length, (_, row) -> rows.set(row));
      return rows;
    }
  }

  /** Matches the rows that every operand matches. */
  record Conjunction(List<RowFilter> operands) implements RowFilter {
    @Override
    public Map<Integer, Set<Value>> findPossibleValues() {
      Map<Integer, Set<Value>> valuesByColumn = new TreeMap<>();
      operands.forEach(operand ->
          operand
              .findPossibleValues()
              .forEach((column, values) ->
                  valuesByColumn.merge(
                      column,
                      values,
                      (first, second) -> Set.copyOf(Sets.intersection(first, second)))));
      return valuesByColumn;
    }

    @Override
    public @Nullable BitSet findCandidateRows(RowBatch batch) {
      return operands.stream()
          .flatMap(operand -> Stream.ofNullable(operand.findCandidateRows(batch)))
          .min(Comparator.comparingInt(BitSet::cardinality))
          .orElse(null);
    }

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
    public Map<Integer, Set<Value>> findPossibleValues() {
      List<Map<Integer, Set<Value>>> alternatives =
          operands.stream().map(RowFilter::findPossibleValues).toList();
      Map<Integer, Set<Value>> valuesByColumn = new TreeMap<>();
      alternatives.forEach(alternative ->
          alternative.forEach((column, values) ->
              valuesByColumn.computeIfAbsent(column, _ -> new HashSet<>()).addAll(values)));
      alternatives.forEach(alternative -> valuesByColumn.keySet().retainAll(alternative.keySet()));
      return valuesByColumn;
    }

    @Override
    public @Nullable BitSet findCandidateRows(RowBatch batch) {
      var rows = new BitSet();
      for (RowFilter operand : operands) {
        BitSet candidates = operand.findCandidateRows(batch);
        if (candidates == null) {
          return null;
        }
        rows.or(candidates);
      }
      return rows;
    }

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
