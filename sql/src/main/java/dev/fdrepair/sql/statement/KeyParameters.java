package dev.fdrepair.sql.statement;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A WHERE that equates each key column with a parameter and tests nothing else. With text
 * arguments, it selects one key without a plan.
 *
 * @param indexes by key column, the index of its parameter
 */
record KeyParameters(List<Integer> indexes) {
  /** {@code where} has been bound to only a table with {@code columns}, so its names are valid. */
  static Optional<KeyParameters> tryMatch(Expression where, Columns columns) {
    List<Integer> keyColumns = columns.getSchema().keyColumns();
    var indexes = new Integer[keyColumns.size()];
    Deque<Expression> conjuncts = new ArrayDeque<>(List.of(where));
    while (!conjuncts.isEmpty()) {
      if (!(conjuncts.pop() instanceof Expression.Call call)) {
        return Optional.empty();
      }
      if (call.name().equals("and")) {
        conjuncts.addAll(call.arguments());
        continue;
      }
      if (!(call.name().equals("=")
          && call.arguments().getFirst() instanceof Expression.Name name
          && call.arguments().getLast() instanceof Expression.Parameter parameter)) {
        return Optional.empty();
      }
      int keyIndex = keyColumns.indexOf(columns.getSchema().columnNames().indexOf(name.name()));
      if (keyIndex < 0 || indexes[keyIndex] != null) {
        return Optional.empty();
      }
      indexes[keyIndex] = parameter.index();
    }
    return Arrays.asList(indexes).contains(null)
        ? Optional.empty()
        : Optional.of(new KeyParameters(List.of(indexes)));
  }

  /** Whether a cast of {@code argument} to text changes nothing. */
  static boolean isText(Datum argument) {
    return argument.type() == SqlType.UNKNOWN
        || argument.type() == SqlType.TEXT
        || argument.type() == SqlType.VARCHAR;
  }

  /** Returns null if an argument is NULL or no text. */
  @Nullable Key findKey(List<Datum> arguments) {
    List<Value> values = new ArrayList<>(indexes.size());
    for (int index : indexes) {
      String text = arguments.get(index).text();
      if (text == null || !isText(arguments.get(index))) {
        return null;
      }
      values.add(Value.of(text));
    }
    return new Key(values);
  }
}
