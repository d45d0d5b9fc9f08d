package dev.fdrepair.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query with the clauses that apply to its whole body. A NULL limit or offset is absent. */
public record QueryTree(
    List<CommonTable> commonTables,
    Body body,
    List<Expression.SortKey> order,
    Expression limit,
    Expression offset) {

  public static QueryTree of(Body body) {
    return new QueryTree(List.of(), body, List.of(), Expression.NULL, Expression.NULL);
  }

  public static QueryTree ofSelect(List<Item> items, @Nullable From from, Expression where) {
    return of(new Select(false, List.of(), items, from, where, List.of(), null));
  }

  /**
   * An item of WITH.
   *
   * @param isRecursive whether RECURSIVE applies to it, and its query names it
   * @param isShared whether the text that follows it names it more than once
   */
  public record CommonTable(Alias alias, QueryTree query, boolean isRecursive, boolean isShared) {}

  /** {@code columnNames} rename the first columns. */
  public record Alias(String name, List<String> columnNames) {}

  /** What produces the rows of a query. */
  public sealed interface Body {}

  /** SELECT, up to its HAVING. */
  public record Select(
      boolean isDistinct,
      List<Expression> distinctKeys,
      List<Item> items,
      @Nullable From from,
      Expression where,
      List<Expression> groupKeys,
      @Nullable Expression having)
      implements Body {}

  /** An item of a select list. */
  public record Item(Expression expression, @Nullable String alias) {}

  /** {@code operator} is UNION, INTERSECT or EXCEPT, and may end with ALL. */
  public record SetOperation(String operator, QueryTree left, QueryTree right) implements Body {}

  /** VALUES. */
  public record Values(List<List<Expression>> rows) implements Body {}

  /** A query in parentheses that further clauses follow. */
  public record Nested(QueryTree query) implements Body {}

  /** An item of FROM. */
  public sealed interface From {}

  /** A table, a view or an item of WITH. */
  public record TableReference(@Nullable String schema, String name, Alias alias) implements From {}

  /** A query in FROM. */
  public record DerivedTable(QueryTree query, boolean isLateral, Alias alias) implements From {}

  /** A function in FROM. */
  public record FunctionTable(Expression.Call call, boolean hasOrdinality, Alias alias)
      implements From {}

  /** A cross join is an inner join on TRUE. */
  public record Join(
      Kind kind, From left, From right, Expression condition, List<String> usingNames)
      implements From {
    /** Which sides keep their unmatched rows. */
    public enum Kind {
      INNER,
      LEFT,
      RIGHT,
      FULL
    }
  }
}
