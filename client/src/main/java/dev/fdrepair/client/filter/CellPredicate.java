package dev.fdrepair.client.filter;

import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.proto.FilterExpression.Operator;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One term of a filter, as a test of a single cell. */
@FunctionalInterface
interface CellPredicate {
  boolean matches(@Nullable Value cell);

  /** Compiles a term, or throws INVALID_INPUT. */
  static CellPredicate compile(FilterExpression term) {
    if (term.getOperator() == Operator.IS_NULL) {
      return Objects::isNull;
    }
    if (term.getOperator() == Operator.IS_NOT_NULL) {
      return Objects::nonNull;
    }
    List<Value> values =
        term.getValuesList().stream().map(value -> Value.wrap(value.toByteArray())).toList();
    if (!term.getNumeric()) {
      Predicate<Value> comparison = compileComparison(term.getOperator(), values);
      return cell -> cell != null && comparison.test(cell);
    }
    Predicate<BigDecimal> comparison =
        compileComparison(
            term.getOperator(), values.stream().map(CellPredicate::parseOperand).toList());
    return cell -> cell != null && CellNumbers.parseNumber(cell).filter(comparison).isPresent();
  }

  private static <T extends Comparable<T>> Predicate<T> compileComparison(
      Operator operator, List<T> values) {
    if (operator == Operator.IN || operator == Operator.NOT_IN) {
      Set<T> members = new TreeSet<>(values);
      return cell -> members.contains(cell) == (operator == Operator.IN);
    }
    if (values.size() != 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the filter operator %s has %d values".formatted(operator, values.size()));
    }
    T bound = values.getFirst();
    return switch (operator) {
      case LESS -> cell -> cell.compareTo(bound) < 0;
      case LESS_OR_EQUAL -> cell -> cell.compareTo(bound) <= 0;
      case GREATER -> cell -> cell.compareTo(bound) > 0;
      case GREATER_OR_EQUAL -> cell -> cell.compareTo(bound) >= 0;
      default ->
          throw new FdRepairException(
              ErrorCode.INVALID_INPUT, "unknown filter operator " + operator);
    };
  }

  private static BigDecimal parseOperand(Value value) {
    return CellNumbers.parseNumber(value)
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.INVALID_INPUT,
                "a numeric filter has an operand that is not a decimal number"));
  }
}
