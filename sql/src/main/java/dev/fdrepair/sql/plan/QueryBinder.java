package dev.fdrepair.sql.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds queries. */
record QueryBinder(Planner planner) {
  private static final QueryTree.Alias NO_ALIAS = new QueryTree.Alias("", List.of());
  private static final List<QueryTree.Item> ALL_COLUMNS =
      List.of(new QueryTree.Item(new Expression.Wildcard(List.of()), null));
  private static final QueryTree.Select SELECT_ALL =
      new QueryTree.Select(false, List.of(), ALL_COLUMNS, null, Expression.TRUE, List.of(), null);

  /** Throws if {@code term}, which is in {@code clause}, depends on more than one row. */
  static void checkRowLevel(Term term, String clause) {
    if (term.contains(part -> part.isAggregate() || part.hasKind(Operator.Kind.MULTI_ROW))) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "aggregate, window and set-returning functions are not allowed in %s",
          clause);
    }
  }

  /** Like {@link #bindQuery}, with text in place of an unknown type. */
  Block bindTypedQuery(QueryTree query, Scope scope) {
    return bindQuery(query, scope).mapResultTerms(planner.getCasts()::resolveUnknown);
  }

  Block bindQuery(QueryTree query, Scope outerScope) {
    planner.enterQuery();
    Scope scope = outerScope;
    List<CommonTableBinder> commonTables = new ArrayList<>(0);
    for (QueryTree.CommonTable table : query.commonTables()) {
      var binder = new CommonTableBinder(planner, table, scope);
      commonTables.add(binder);
      scope = scope.createChild();
      scope.addCommonTable(table.alias().name(), binder);
    }
    var items = new FromBinder(planner);
    QueryTree.Body body =
        query.body() instanceof QueryTree.Select select
            ? ChangesView.rewriteSelect(select)
            : query.body();
    FromClause from =
        switch (body) {
          case QueryTree.Select select -> items.bindClause(select.from(), scope);
          case QueryTree.SetOperation operation -> bindSetOperation(operation, scope);
          case QueryTree.Values values -> bindValues(values, scope);
          case QueryTree.Nested nested ->
              items.bindBlock(bindTypedQuery(nested.query(), scope), NO_ALIAS, true);
        };
    Block block =
        new SelectBinder(planner, from, scope)
            .bindSelect(
                body instanceof QueryTree.Select select ? select : SELECT_ALL, query.order())
            .withRange(
                evaluateRowCount(query.limit(), "LIMIT", Block.NO_LIMIT),
                evaluateRowCount(query.offset(), "OFFSET", 0));
    planner.leaveQuery();
    if (block.hasRange() || !block.distinctKeys().isEmpty()) {
      scope.getRepeatability().recordOrderDependentPart();
    }
    List<String> definitions =
        commonTables.stream().flatMap(table -> table.formatDefinition().stream()).toList();
    if (definitions.isEmpty()) {
      return block;
    }
    block = TextOutputs.encodeBlock(block.mapResultTerms(planner.getCasts()::resolveUnknown));
    return selectAll(
        "(WITH %s %s)".formatted(String.join(", ", definitions), planner.translate(block)), block);
  }

  /**
   * Returns the rows of the subquery {@code sql}, whose columns are like those of {@code model}.
   */
  Block selectAll(String sql, Block model) {
    FromClause from =
        new FromBinder(planner).wrapSql(sql, NO_ALIAS, model.names(), model.outputs());
    return Block.ofProjection(from, List.of(), Lists.transform(from.columns(), Scope.Entry::term))
        .withNames(model.names());
  }

  Block castOutputs(Block block, List<SqlType> types) {
    checkColumnCount(block.outputs().size(), types.size());
    return block.withOutputs(
        Streams.zip(block.outputs().stream(), types.stream(), planner.getCasts()::cast).toList());
  }

  private FromClause bindSetOperation(QueryTree.SetOperation operation, Scope scope) {
    Block left = bindBranch(operation.left(), scope);
    Block right = bindBranch(operation.right(), scope);
    List<SqlType> types = findColumnTypes(List.of(left.outputs(), right.outputs()));
    left = castOutputs(left, types);
    right = castOutputs(right, types);
    String operator = operation.operator();
    if (operator.startsWith("union")) {
      List<List<Term>> outputs = encodeColumns(List.of(left.outputs(), right.outputs()));
      left = TextOutputs.replaceOutputs(left, outputs.getFirst());
      right = TextOutputs.replaceOutputs(right, outputs.getLast());
    }
    // Equal numbers can have different texts, so a separate step removes the duplicates.
    boolean needsDistinct =
        operator.equals("union") && left.outputs().stream().anyMatch(TextOutputs::isEncoded);
    String sql =
        "((%s) %s (%s))"
            .formatted(
                planner.translate(left),
                needsDistinct ? "union all" : operator,
                planner.translate(right));
    var items = new FromBinder(planner);
    if (needsDistinct) {
      Block rows = selectAll(sql, left);
      return items.wrapBlock(rows.withDistinctKeys(rows.outputs()), NO_ALIAS);
    }
    return items.wrapSql(sql, NO_ALIAS, left.names(), left.outputs());
  }

  /** Returns a block whose outputs can be converted without drawing their random keys again. */
  private Block bindBranch(QueryTree query, Scope scope) {
    Block block = bindQuery(query, scope);
    return block.outputs().stream().anyMatch(block::isRandomKey)
        ? selectAll("(" + planner.translate(block) + ")", block)
        : block;
  }

  /** Applies {@link TextOutputs#encodeColumn} to each column of {@code rows}. */
  private static List<List<Term>> encodeColumns(List<List<Term>> rows) {
    List<List<Term>> columns =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(
                index -> TextOutputs.encodeColumn(Lists.transform(rows, row -> row.get(index))))
            .toList();
    return IntStream.range(0, rows.size())
        .mapToObj(index -> columns.stream().map(column -> column.get(index)).toList())
        .toList();
  }

  private FromClause bindValues(QueryTree.Values values, Scope scope) {
    List<List<Term>> rows =
        values.rows().stream().map(new ExpressionBinder(planner, scope)::bindAll).toList();
    List<SqlType> types = findColumnTypes(rows);
    List<Term> tuples = new ArrayList<>();
    List<List<Term>> typedRows =
        rows.stream()
            .map(
                row -> Streams.zip(row.stream(), types.stream(), planner.getCasts()::cast).toList())
            .toList();
    for (List<Term> row : encodeColumns(typedRows)) {
      tuples.add(Operator.of("($*)").apply(SqlType.RECORD, row));
      checkRowLevel(tuples.getLast(), "VALUES");
    }
    String columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> "c" + index)
            .collect(Collectors.joining(", "));
    return new FromBinder(planner)
        .wrapSql(
            Operator.of("(SELECT * FROM (VALUES $*) v(" + columns + "))")
                .apply(SqlType.RECORD, tuples)
                .toSql(),
            NO_ALIAS,
            IntStream.rangeClosed(1, types.size()).mapToObj(number -> "column" + number).toList(),
            tuples.getFirst().operands());
  }

  private static List<SqlType> findColumnTypes(List<List<Term>> rows) {
    rows.forEach(row -> checkColumnCount(row.size(), rows.getFirst().size()));
    return IntStream.range(0, rows.getFirst().size())
        .mapToObj(column -> Casts.findCommonType(Lists.transform(rows, row -> row.get(column))))
        .toList();
  }

  private static void checkColumnCount(int actual, int expected) {
    if (actual != expected) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "expected a row of %d columns, but got %d", expected, actual);
    }
  }

  private long evaluateRowCount(Expression expression, String clause, long defaultCount) {
    if (expression.equals(Expression.NULL)) {
      return defaultCount;
    }
    Term count =
        planner
            .getCasts()
            .cast(
                new ExpressionBinder(planner, Scope.createRoot()).bind(expression), SqlType.BIGINT);
    Value text = planner.isDescribing() ? null : planner.evaluateTerms(List.of(count)).getFirst();
    long rowCount = text == null ? defaultCount : SqlType.parseBigint(text.toString());
    if (rowCount < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "%s must not be negative", clause);
    }
    return rowCount;
  }
}
