package dev.fdrepair.sql.statement;

import static java.util.Objects.requireNonNullElse;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.session.ChangeSet;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.OpenTable.SchemaId;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.RowChange;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The retained plan of a prepared DELETE of one row, or of an UPDATE that assigns parameters to it.
 * Arguments that it cannot take, and a changed table, go to {@code general}.
 *
 * @param parameterIndexesByColumn the assignments
 */
record PointChange(
    ChangeStatement general,
    SchemaId schemaId,
    KeyParameters key,
    Map<Integer, Integer> parameterIndexesByColumn)
    implements Statement {
  static Optional<Statement> tryCreate(ChangeStatement statement, Session session) {
    OpenTable table = session.openTable(statement.target().name());
    Columns columns = table.columns();
    Assignments assignments = requireNonNullElse(statement.assignments(), Assignments.NONE);
    List<Integer> targets = assignments.resolveColumns(columns);
    Map<Integer, Integer> indexesByColumn = new LinkedHashMap<>();
    for (int index = 0; index < targets.size(); index++) {
      if (!(assignments.values().get(index) instanceof Expression.Parameter parameter)
          || columns.getSchema().isKeyColumn(targets.get(index))) {
        return Optional.empty();
      }
      indexesByColumn.put(targets.get(index), parameter.index());
    }
    return KeyParameters.tryMatch(statement.where(), columns)
        .map(key -> new PointChange(statement, table.getSchemaId(), key, indexesByColumn));
  }

  @Override
  public Result execute(Session session, List<Datum> arguments) {
    OpenTable table = general.openTable(session);
    Key rowKey = key.findKey(arguments);
    boolean isUsable = table.getSchemaId().equals(schemaId);
    Map<Integer, @Nullable Value> cells = new LinkedHashMap<>();
    for (Map.Entry<Integer, Integer> assignment : parameterIndexesByColumn.entrySet()) {
      Datum argument = arguments.get(assignment.getValue());
      isUsable &= KeyParameters.isText(argument);
      cells.put(assignment.getKey(), Value.ofNullable(argument.text()));
    }
    if (rowKey == null || !isUsable) {
      return general.execute(session, arguments);
    }
    var changes = new ChangeSet(table);
    changes.addChange(new RowChange(general.getKind(), rowKey, cells, null));
    return new Result.Completion(
        general.getCommand() + " " + session.runAtomically(() -> session.changeRows(changes)));
  }

  @Override
  public List<Field> describeResult(Session session, Planner planner) {
    return general.describeResult(session, planner);
  }
}
