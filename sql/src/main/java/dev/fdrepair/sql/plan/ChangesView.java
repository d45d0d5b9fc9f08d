package dev.fdrepair.sql.plan;

import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The view {@code fdrepair.changes}. Its columns depend on a table, so its conditions on {@code
 * table_name} and {@code since} become the arguments of the function of the same name.
 */
final class ChangesView {
  private ChangesView() {}

  /** Returns {@code select} itself unless its only FROM item is the view, with both conditions. */
  static QueryTree.Select rewriteSelect(QueryTree.Select select) {
    if (!(select.from() instanceof QueryTree.TableReference view)
        || !"fdrepair".equals(view.schema())
        || !view.name().equals("changes")) {
      return select;
    }
    List<Expression> conjuncts = new ArrayList<>(listConjuncts(select.where()).toList());
    Optional<Expression> table = removeArgument(conjuncts, "table_name");
    Optional<Expression> cursor = removeArgument(conjuncts, "since");
    if (table.isEmpty() || cursor.isEmpty()) {
      return select;
    }
    return new QueryTree.Select(
        select.isDistinct(),
        select.distinctKeys(),
        select.items(),
        new QueryTree.FunctionTable(
            new Expression.Call("fdrepair.changes", List.of(table.get(), cursor.get())),
            false,
            view.alias()),
        conjuncts.stream()
            .reduce((left, right) -> Expression.call("and", left, right))
            .orElse(Expression.TRUE),
        select.groupKeys(),
        select.having());
  }

  private static Stream<Expression> listConjuncts(Expression condition) {
    return condition instanceof Expression.Call call && call.name().equals("and")
        ? call.arguments().stream().flatMap(ChangesView::listConjuncts)
        : Stream.of(condition);
  }

  /** Removes the first equality of {@code name}. A further one is about the table's column. */
  private static Optional<Expression> removeArgument(List<Expression> conjuncts, String name) {
    for (int index = 0; index < conjuncts.size(); index++) {
      if (conjuncts.get(index) instanceof Expression.Call call && call.name().equals("=")) {
        for (int side = 0; side < 2; side++) {
          if (call.arguments().get(side) instanceof Expression.Name column
              && column.name().equals(name)) {
            conjuncts.remove(index);
            return Optional.of(call.arguments().get(1 - side));
          }
        }
      }
    }
    return Optional.empty();
  }
}
