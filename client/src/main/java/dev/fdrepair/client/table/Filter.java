package dev.fdrepair.client.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.proto.FilterExpression.Operator;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A predicate on a row, which the shards evaluate. As in SQL, a NULL cell matches only {@link
 * #isNull}. Text is compared as unsigned UTF-8 bytes unless {@link #asNumeric} is used. Immutable.
 */
public final class Filter {
  /** Matches every row. */
  public static final Filter ALL = allOf(List.of());

  /** Matches no row. */
  public static final Filter NONE = anyOf(List.of());

  private final Operator operator;
  private final List<Filter> operands;
  private final String column;
  private final List<Value> values;
  private final boolean numeric;
  private final int depth;

  private Filter(
      Operator operator,
      List<Filter> operands,
      String column,
      List<Value> values,
      boolean numeric) {
    this.operator = operator;
    this.operands = List.copyOf(operands);
    this.column = column;
    this.values = List.copyOf(values);
    this.numeric = numeric;
    this.depth = 1 + operands.stream().mapToInt(operand -> operand.depth).max().orElse(0);
    RowLimits.checkLimit("the nesting depth of the filter", depth, RowLimits.MAX_FILTER_DEPTH);
  }

  public static Filter equalTo(String column, String value) {
    return in(column, List.of(value));
  }

  /**
   * Matches the rows in which each of {@code columns} has the corresponding one of {@code values}.
   */
  static Filter matchCells(List<String> columns, List<Value> values) {
    checkArgument(
        columns.size() == values.size(),
        "expected %s values, but got %s",
        columns.size(),
        values.size());
    return allOf(
        Streams.zip(
                columns.stream(),
                values.stream(),
                (name, value) -> new Filter(Operator.IN, List.of(), name, List.of(value), false))
            .toList());
  }

  public static Filter notEqualTo(String column, String value) {
    return equalTo(column, value).negate();
  }

  public static Filter lessThan(String column, String value) {
    return createTerm(Operator.LESS, column, List.of(value));
  }

  public static Filter atMost(String column, String value) {
    return createTerm(Operator.LESS_OR_EQUAL, column, List.of(value));
  }

  public static Filter greaterThan(String column, String value) {
    return createTerm(Operator.GREATER, column, List.of(value));
  }

  public static Filter atLeast(String column, String value) {
    return createTerm(Operator.GREATER_OR_EQUAL, column, List.of(value));
  }

  public static Filter in(String column, List<String> values) {
    return createTerm(Operator.IN, column, values);
  }

  public static Filter isNull(String column) {
    return createTerm(Operator.IS_NULL, column, List.of());
  }

  public static Filter isNotNull(String column) {
    return isNull(column).negate();
  }

  public static Filter allOf(List<Filter> filters) {
    return combineFilters(Operator.AND, filters);
  }

  public static Filter anyOf(List<Filter> filters) {
    return combineFilters(Operator.OR, filters);
  }

  public Filter and(Filter other) {
    return allOf(List.of(this, other));
  }

  public Filter or(Filter other) {
    return anyOf(List.of(this, other));
  }

  /** Returns SQL's {@code NOT}: a comparison with a NULL cell matches neither filter. */
  public Filter negate() {
    return new Filter(
        negateOperator(operator),
        Lists.transform(operands, Filter::negate),
        column,
        values,
        numeric);
  }

  /** Returns a filter that compares decimal numbers, and to which any other cell is like NULL. */
  public Filter asNumeric() {
    return new Filter(operator, Lists.transform(operands, Filter::asNumeric), column, values, true);
  }

  /**
   * Returns a filter that is equivalent for rows that have {@code cellsByColumn}, without the lists
   * of values that those cells decide.
   */
  public Filter bindCells(Map<String, Value> cellsByColumn) {
    if (operator == Operator.AND || operator == Operator.OR) {
      List<Filter> boundOperands =
          operands.stream().map(operand -> operand.bindCells(cellsByColumn)).toList();
      return boundOperands.stream()
          .filter(
              operand -> operand.operator == negateOperator(operator) && operand.operands.isEmpty())
          .findFirst()
          .orElseGet(() -> combineFilters(operator, boundOperands));
    }
    Value cell = cellsByColumn.get(column);
    if (cell == null || numeric || (operator != Operator.IN && operator != Operator.NOT_IN)) {
      return this;
    }
    return values.contains(cell) == (operator == Operator.IN) ? ALL : NONE;
  }

  /** Returns the wire form, in which columns are indexes into {@code schema}. */
  public FilterExpression toMessage(Schema schema) {
    var message = FilterExpression.newBuilder().setOperator(operator).setNumeric(numeric);
    if (operator == Operator.AND || operator == Operator.OR) {
      operands.forEach(operand -> message.addOperands(operand.toMessage(schema)));
    } else {
      message.setColumn(schema.getColumnIndex(column));
      values.forEach(value -> message.addValues(ByteString.copyFrom(value.getBytes())));
    }
    return message.build();
  }

  /**
   * Returns values of which {@code columnName} has one in every matching row, if there are such.
   */
  public Optional<List<Value>> findPossibleValues(String columnName) {
    if (operator == Operator.IN && !numeric && column.equals(columnName)) {
      return Optional.of(values);
    }
    List<List<Value>> operandValues =
        operands.stream()
            .flatMap(operand -> operand.findPossibleValues(columnName).stream())
            .toList();
    if (operator == Operator.AND) {
      return operandValues.stream().min(Comparator.comparingInt(List::size));
    }
    if (operator == Operator.OR && operandValues.size() == operands.size()) {
      return Optional.of(operandValues.stream().flatMap(List::stream).toList());
    }
    return Optional.empty();
  }

  private static Filter createTerm(Operator operator, String column, List<String> values) {
    return new Filter(operator, List.of(), column, Lists.transform(values, Value::of), false);
  }

  private static Filter combineFilters(Operator operator, List<Filter> filters) {
    List<Filter> operands = new ArrayList<>();
    for (Filter filter : filters) {
      operands.addAll(filter.operator == operator ? filter.operands : List.of(filter));
    }
    return new Filter(operator, operands, "", List.of(), false);
  }

  private static Operator negateOperator(Operator operator) {
    return switch (operator) {
      case AND -> Operator.OR;
      case OR -> Operator.AND;
      case IS_NULL -> Operator.IS_NOT_NULL;
      case IS_NOT_NULL -> Operator.IS_NULL;
      case IN -> Operator.NOT_IN;
      case NOT_IN -> Operator.IN;
      case LESS -> Operator.GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> Operator.GREATER;
      case GREATER -> Operator.LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> Operator.LESS;
      case UNRECOGNIZED -> throw new AssertionError(operator);
    };
  }
}
