package dev.fdrepair.sql.statement;

import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.Operand;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * SELECT.
 *
 * @param source null without FROM, which gives one row
 * @param limit NULL for no limit
 */
public record SelectStatement(
    List<Output> outputs, @Nullable RelationName source, WhereClause where, Operand limit)
    implements Query {
  /** Selects {@code columns} of every row. An empty list selects every column. */
  public static SelectStatement ofRelation(RelationName source, List<String> columns) {
    List<Output> outputs =
        columns.isEmpty()
            ? List.of(new Output.Wildcard())
            : columns.stream().<Output>map(column -> new Output.Cell(column, null)).toList();
    return new SelectStatement(
        outputs, source, WhereClause.ofConstant(true), Operand.ofConstant(Datum.NULL));
  }

  @Override
  public List<Field> describeResult(Session session, List<Datum> arguments) {
    return resolveOutputs(session, openSource(session), arguments).getFields();
  }

  @Override
  public Result.Rows execute(Session session, List<Datum> arguments) {
    Relation relation = openSource(session);
    SelectList selectList = resolveOutputs(session, relation, arguments);
    long maxRowCount = evaluateLimit(arguments);
    RowStream rows;
    if (relation == null || selectList.hasRowCount()) {
      long rowCount =
          relation == null
              ? 1
              : relation.countRows(
                  where.toSelection(
                      relation.getColumns(), arguments, session.getTransaction().getSettings()));
      rows = RowStream.of(List.of(SqlType.formatRow(rowCount))).limitRows(maxRowCount);
    } else {
      rows =
          relation.readRows(
              where.toSelection(
                  relation.getColumns(), arguments, session.getTransaction().getSettings()),
              selectList.getSourceColumns(),
              maxRowCount);
    }
    return new Result.Rows("SELECT", selectList.getFields(), selectList.projectRows(rows));
  }

  private @Nullable Relation openSource(Session session) {
    return source == null ? null : session.openRelation(source);
  }

  private SelectList resolveOutputs(
      Session session, @Nullable Relation relation, List<Datum> arguments) {
    var selectList = new SelectList();
    for (Output output : outputs) {
      switch (output) {
        case Output.Wildcard() -> {
          List<Field> fields = getColumns(relation, "*").getFields();
          for (int column = 0; column < fields.size(); column++) {
            selectList.addColumn(fields.get(column), column);
          }
        }
        case Output.Cell cell -> {
          Columns columns = getColumns(relation, cell.column());
          int column = columns.resolveColumn(cell.column());
          Field field = columns.getFields().get(column);
          selectList.addColumn(
              cell.alias() == null ? field : new Field(cell.alias(), field.type()), column);
        }
        case Output.RowCount count -> selectList.addRowCount(count.name());
        case Output.Constant constant ->
            selectList.addConstant(constant.name(), constant.function().apply(session, arguments));
      }
    }
    selectList.checkAggregation();
    return selectList;
  }

  private static Columns getColumns(@Nullable Relation relation, String column) {
    if (relation == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" does not exist, because the SELECT has no FROM",
          column);
    }
    return relation.getColumns();
  }

  private long evaluateLimit(List<Datum> arguments) {
    String text = limit.evaluate(arguments).text();
    long maxRowCount = text == null ? Long.MAX_VALUE : SqlType.parseBigint(text);
    if (maxRowCount < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
    }
    return maxRowCount;
  }
}
