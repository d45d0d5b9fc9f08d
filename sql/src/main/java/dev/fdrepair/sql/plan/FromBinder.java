package dev.fdrepair.sql.plan;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.sql.engine.EngineSql;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.MemoryRelation;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.Identifiers;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the items of FROM. */
record FromBinder(Planner planner) {
  /**
   * Merges a subquery that only projects and filters into its parent, so that the shards can
   * evaluate both.
   */
  FromClause bindClause(QueryTree.@Nullable From from, Scope scope) {
    return from == null ? FromClause.EMPTY : bindItem(from, scope, List.of(), true);
  }

  FromClause bindBlock(Block block, QueryTree.Alias alias, boolean mayMerge) {
    if (!mayMerge
        || !block.isProjection()
        || block.hasRange()
        || !block.outputs().stream().allMatch(output -> isMergeable(output, block.from()))) {
      return wrapBlock(block, alias);
    }
    FromClause from = block.from();
    return new FromClause(
        from.sql(),
        from.sources(),
        from.preservedSources(),
        from.joinConditions(),
        block.conjuncts(),
        nameColumns(alias, block.names(), block.outputs()));
  }

  /** An aggregate of only an outer query's columns would belong to that query. */
  private static boolean isMergeable(Term output, FromClause from) {
    return !output.contains(term ->
        term.hasKind(Operator.Kind.VOLATILE)
            || term instanceof Term.Subquery
            || (term instanceof Term.Column column && !from.sources().contains(column.source())));
  }

  FromClause wrapBlock(Block block, QueryTree.Alias alias) {
    Block encoded = TextOutputs.encodeBlock(block);
    return wrapSql("(" + planner.translate(encoded) + ")", alias, block.names(), encoded.outputs());
  }

  /** {@code sql} yields the columns {@code c0, c1, ...} with the types of {@code outputs}. */
  FromClause wrapSql(String sql, QueryTree.Alias alias, List<String> names, List<Term> outputs) {
    Source source = planner.createSource();
    return FromClause.ofSource(
        source,
        () -> sql + " " + source.getAlias(),
        nameColumns(alias, names, source.createColumns(outputs)));
  }

  FromClause bindRelation(Relation relation, QueryTree.Alias alias) {
    ScanSource scan = planner.createScan(relation);
    List<String> names = scan.getSchema().columnNames();
    List<Term> columns = new ArrayList<>(names.size());
    for (int index = 0; index < names.size(); index++) {
      columns.add(scan.getColumn(index));
    }
    return FromClause.ofSource(scan, scan::toSql, nameColumns(alias, names, columns));
  }

  /** {@code precedingColumns} are those that a lateral item can see. */
  private FromClause bindItem(
      QueryTree.From from, Scope scope, List<Scope.Entry> precedingColumns, boolean isOnlyItem) {
    planner.countStep();
    return switch (from) {
      case QueryTree.TableReference table -> {
        Scope.CommonTable commonTable =
            table.schema() == null ? scope.findCommonTable(table.name()) : null;
        yield commonTable != null
            ? commonTable.bindReference(table.alias(), scope, isOnlyItem)
            : bindRelation(planner.openRelation(table.schema(), table.name()), table.alias());
      }
      case QueryTree.DerivedTable derived ->
          bindBlock(
              new QueryBinder(planner)
                  .bindTypedQuery(
                      derived.query(),
                      derived.isLateral() ? new Scope(scope, precedingColumns) : scope),
              derived.alias(),
              isOnlyItem);
      case QueryTree.FunctionTable function ->
          bindFunction(function, new Scope(scope, precedingColumns));
      case QueryTree.Join join -> {
        FromClause left = bindItem(join.left(), scope, precedingColumns, false);
        yield bindJoin(
            join,
            left,
            bindItem(join.right(), scope, concatLists(precedingColumns, left.columns()), false),
            scope);
      }
    };
  }

  private FromClause bindFunction(QueryTree.FunctionTable function, Scope scope) {
    var expressions = new ExpressionBinder(planner, scope);
    Expression.Call call = function.call();
    if (call.name().equals("pg_get_keywords")) {
      Columns columns = Columns.ofView(List.of(Field.ofText("word")));
      return bindRelation(
          new MemoryRelation(
              columns, () -> Identifiers.RESERVED_WORDS.stream().map(SqlType::formatRow).toList()),
          function.alias());
    }
    if (call.name().equals("fdrepair.changes")) {
      return bindRelation(openChanges(expressions.bindAll(call.arguments())), function.alias());
    }
    Term value;
    String rows;
    if (call.name().equals("generate_series")) {
      List<Term> bounds = planner.getCasts().unifyTypes(expressions.bindAll(call.arguments()));
      if (bounds.size() < 2 || bounds.size() > 3 || !bounds.getFirst().type().isInteger()) {
        throw Functions.createUndefinedError(call.name(), bounds);
      }
      value = bounds.getFirst();
      rows = formatSeries(bounds, function.hasOrdinality());
    } else {
      value = TextOutputs.encodeColumn(List.of(expressions.bind(call))).getFirst();
      rows =
          function.hasOrdinality()
              ? formatNumberedElements(TextOutputs.removeMarker(value))
              : "SELECT " + value.toSql() + " AS c0";
    }
    String name = function.alias().name();
    return function.hasOrdinality()
        ? wrapSql(
            "(" + rows + ")",
            function.alias(),
            List.of(name, "ordinality"),
            List.of(value, new Term.Constant(null, SqlType.BIGINT)))
        : wrapSql("(" + rows + ")", function.alias(), List.of(name), List.of(value));
  }

  /**
   * Computes each number from the value, because the engine reorders the rows of a lateral item.
   */
  private static String formatSeries(List<Term> bounds, boolean hasOrdinality) {
    SqlType type = bounds.getFirst().type();
    String template =
        hasOrdinality
            ? """
            SELECT %s AS c0, CAST((CAST(n AS HUGEINT) - start) // step + 1 AS BIGINT) AS c1 \
            FROM (SELECT $0 AS start, $1 AS stop, $2 AS step) bounds, generate_series(start, stop, step) series(n) ORDER BY c1\
            """
            : "SELECT %s AS c0 FROM generate_series($0, $1, $2) series(n)";
    return Operator.of(template.replace("%s", EngineSql.formatCast("n", type)))
        .apply(
            type,
            bounds.getFirst(),
            bounds.get(1),
            bounds.size() == 3 ? bounds.getLast() : new Term.Constant("1", type))
        .toSql();
  }

  /** Unnests the positions beside the elements, for the same reason. */
  private static String formatNumberedElements(Term value) {
    return "SELECT %s AS c0, unnest(generate_series(1, len(elements))) AS c1 FROM (SELECT %s AS elements)"
        .formatted(
            EngineSql.formatCast("unnest(elements)", value.type()),
            Functions.formatResultList(value));
  }

  /**
   * The table determines the columns, so a description needs its name before any parameter's value.
   */
  private Relation openChanges(List<Term> arguments) {
    List<Term> texts =
        arguments.stream().map(term -> planner.getCasts().cast(term, SqlType.TEXT)).toList();
    if (texts.size() == 2
        && texts.getFirst() instanceof Term.Constant table
        && table.text() != null
        && texts.getLast() instanceof Term.Constant cursor) {
      return planner.openChanges(table.text(), cursor.text());
    }
    throw new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "fdrepair.changes takes a table name, which is a literal, and a cursor, which is a literal or a parameter");
  }

  private FromClause bindJoin(QueryTree.Join join, FromClause left, FromClause right, Scope scope) {
    List<Scope.Entry> columns = concatLists(left.columns(), right.columns());
    checkDistinctAliases(left, right);
    List<Term> conjuncts =
        new ArrayList<>(
            Comparisons.splitConjuncts(
                new ExpressionBinder(planner, new Scope(scope, columns))
                    .bindFilter(join.condition(), "ON")));
    for (int index = 0; index < join.usingNames().size(); index++) {
      var name = new Expression.Name(List.of(), join.usingNames().get(index));
      Scope.Entry leftColumn = new Scope(null, left.columns()).resolveColumn(name);
      Scope.Entry rightColumn = new Scope(null, right.columns()).resolveColumn(name);
      conjuncts.add(
          new Comparisons(planner.getCasts())
              .bindComparison("=", leftColumn.useTerm(), rightColumn.useTerm()));
      columns.replaceAll(entry ->
          entry.equals(leftColumn) || entry.equals(rightColumn)
              ? new Scope.Entry(entry.table(), entry.name(), entry.term(), true)
              : entry);
      columns.add(
          index,
          new Scope.Entry(
              null,
              leftColumn.name(),
              mergeColumns(join.kind(), leftColumn.term(), rightColumn.term()),
              false));
    }
    boolean keepsLeft =
        join.kind() == QueryTree.Join.Kind.LEFT || join.kind() == QueryTree.Join.Kind.FULL;
    boolean keepsRight =
        join.kind() == QueryTree.Join.Kind.RIGHT || join.kind() == QueryTree.Join.Kind.FULL;
    for (Term conjunct : conjuncts) {
      QueryBinder.checkRowLevel(conjunct, "ON");
      if (!keepsLeft) {
        left.pushCondition(conjunct);
      }
      if (!keepsRight) {
        right.pushCondition(conjunct);
      }
    }
    Term condition = Comparisons.combine(Operator.AND, conjuncts);
    return new FromClause(
        () ->
            Operator.of(
                    "$0 "
                        + join.kind()
                        + (right.sources().size() > 1 ? " JOIN ($1) ON $2" : " JOIN $1 ON $2"))
                .formatCall(
                    List.of(
                        left.sql().get(),
                        right.sql().get(),
                        conjuncts.isEmpty() ? "true" : condition.toSql())),
        concatLists(left.sources(), right.sources()),
        concatLists(
            keepsRight ? List.of() : left.preservedSources(),
            keepsLeft ? List.of() : right.preservedSources()),
        concatLists(concatLists(left.joinConditions(), right.joinConditions()), conjuncts),
        List.of(),
        columns);
  }

  private Term mergeColumns(QueryTree.Join.Kind kind, Term left, Term right) {
    return switch (kind) {
      case INNER, LEFT -> left;
      case RIGHT -> right;
      case FULL ->
          Operator.of("coalesce($*)")
              .withScaleRule(ScaleRule.ofAllOperands(ScaleRule.Kind.COALESCE))
              .apply(left.type(), planner.getCasts().unifyTypes(List.of(left, right)));
    };
  }

  private static void checkDistinctAliases(FromClause left, FromClause right) {
    Set<@Nullable String> leftAliases = new HashSet<>();
    left.columns().forEach(entry -> leftAliases.add(entry.table()));
    for (Scope.Entry entry : right.columns()) {
      if (!Strings.isNullOrEmpty(entry.table()) && leftAliases.contains(entry.table())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS, "table name \"%s\" specified more than once", entry.table());
      }
    }
  }

  private static List<Scope.Entry> nameColumns(
      QueryTree.Alias alias, List<String> names, List<Term> terms) {
    if (alias.columnNames().size() > terms.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns, but %d names",
          alias.name(),
          terms.size(),
          alias.columnNames().size());
    }
    List<Scope.Entry> columns = new ArrayList<>(terms.size());
    for (int index = 0; index < terms.size(); index++) {
      columns.add(
          new Scope.Entry(
              alias.name(),
              (index < alias.columnNames().size() ? alias.columnNames() : names).get(index),
              terms.get(index),
              false));
    }
    return columns;
  }

  private static <T> List<T> concatLists(List<T> first, List<T> second) {
    return Lists.newArrayList(Iterables.concat(first, second));
  }
}
