package dev.fdrepair.sql.statement;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.plan.QueryPlan;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.OpenTable.SchemaId;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.List;
import java.util.Optional;

/**
 * The retained plan of a prepared SELECT of one row's columns. Arguments that it cannot take, and a
 * changed table, go to {@code general}.
 */
record PointSelect(
    SelectStatement general,
    RelationName tableName,
    SchemaId schemaId,
    KeyParameters key,
    List<Field> fields,
    List<Integer> columns)
    implements Query {
  static Optional<Statement> tryCreate(
      SelectStatement statement, Session session, List<Datum> arguments) {
    QueryTree query = statement.query();
    if (!(query.body() instanceof QueryTree.Select select
        && select.from() instanceof QueryTree.TableReference reference
        && reference.alias().columnNames().isEmpty()
        && query.equals(QueryTree.ofSelect(select.items(), reference, select.where())))) {
      return Optional.empty();
    }
    QueryPlan plan = session.createDescriber(arguments).planQuery(query);
    return plan.findStoredColumns()
        .flatMap(columns -> {
          RelationName name = RelationName.ofTable(reference.name());
          OpenTable table = session.openTable(name);
          return KeyParameters.tryMatch(select.where(), table.columns())
              .map(key ->
                  new PointSelect(
                      statement, name, table.getSchemaId(), key, plan.getFields(), columns));
        });
  }

  @Override
  public Result.Rows execute(Session session, List<Datum> arguments) {
    OpenTable table = session.openTable(tableName);
    Key rowKey = key.findKey(arguments);
    if (rowKey == null || !table.getSchemaId().equals(schemaId)) {
      return general.execute(session, arguments);
    }
    return new Result.Rows("SELECT", fields, session.readRow(table, rowKey, columns));
  }

  @Override
  public List<Field> describeResult(Session session, Planner planner) {
    return general.describeResult(session, planner);
  }
}
