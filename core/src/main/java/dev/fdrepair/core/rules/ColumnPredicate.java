package dev.fdrepair.core.rules;

import dev.fdrepair.core.Value;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rule's {@code where} clause requires of one column. Every operator is one of three: {@code
 * =} is {@code IN} with one value, {@code !=} is {@code NOT_IN} with one value, and {@code is not
 * null} is {@code NOT_IN} with none. As in SQL, NULL satisfies only {@code IS_NULL}.
 *
 * @param values distinct and ascending; empty under {@code IS_NULL}
 */
public record ColumnPredicate(int column, Operator operator, List<Value> values) {
  public enum Operator {
    IN,
    NOT_IN,
    IS_NULL
  }

  public ColumnPredicate {
    values = values.stream().distinct().sorted().toList();
  }

  /** Returns the predicate {@code column = value}. */
  public static ColumnPredicate ofEquality(int column, Value value) {
    return new ColumnPredicate(column, Operator.IN, List.of(value));
  }

  /** Whether a row whose cell in {@link #column} is {@code cell} satisfies this predicate. */
  public boolean matchesCell(@Nullable Value cell) {
    return switch (operator) {
      case IN -> cell != null && Collections.binarySearch(values, cell) >= 0;
      case NOT_IN -> cell != null && Collections.binarySearch(values, cell) < 0;
      case IS_NULL -> cell == null;
    };
  }

  /** Returns the conjunction with {@code other}, or nothing if no cell satisfies both. */
  Optional<ColumnPredicate> intersectWith(ColumnPredicate other) {
    if (operator == Operator.IN) {
      List<Value> common = values.stream().filter(other::matchesCell).toList();
      return common.isEmpty()
          ? Optional.empty()
          : Optional.of(new ColumnPredicate(column, operator, common));
    }
    if (other.operator == Operator.IN) {
      return other.intersectWith(this);
    }
    List<Value> union = Stream.concat(values.stream(), other.values.stream()).toList();
    return operator == other.operator
        ? Optional.of(new ColumnPredicate(column, operator, union))
        : Optional.empty();
  }
}
