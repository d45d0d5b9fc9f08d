package dev.fdrepair.sql.statement;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.session.ChangeSet;
import dev.fdrepair.sql.session.OpenTable;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.RowChange;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.SqlException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * UPDATE or DELETE of rows whose keys the WHERE clause lists. Any further condition makes it a
 * compare-and-set.
 *
 * @param assignments null for DELETE
 */
public record ChangeByKeyStatement(
    RelationName target, @Nullable Assignments assignments, WhereClause where)
    implements Statement {
  @Override
  public Result execute(Session session, List<Datum> arguments) {
    RowChange.Kind kind = assignments == null ? RowChange.Kind.DELETE : RowChange.Kind.UPDATE;
    session.checkWriteAccess(kind.name(), Role.WRITER);
    OpenTable table = session.openTable(target);
    Columns columns = table.columns();
    Selection selection =
        where.toSelection(columns, arguments, session.getTransaction().getSettings());
    List<Key> keys =
        selection
            .findKeys(columns.getSchema())
            .orElseThrow(() -> createMissingKeyError(kind, columns));
    var changes = new ChangeSet(table);
    for (Key key : keys) {
      Map<Integer, @Nullable Value> cells =
          assignments == null
              ? Map.of()
              : assignments.evaluateCells(columns, key, Map.of(), arguments);
      changes.addChange(
          new RowChange(kind, key, cells, selection.isKeyOnly() ? null : selection.filter()));
    }
    return new Result.Completion(kind + " " + session.changeRows(changes));
  }

  private static SqlException createMissingKeyError(RowChange.Kind kind, Columns columns) {
    List<String> keyNames = columns.getSchema().getKeyNames();
    return SqlException.ofUnsupported(
        kind + " without the primary key",
        "WHERE must give %s with = or IN, for at most %d rows"
            .formatted(keyNames, RowLimits.MAX_KEYS_PER_REQUEST));
  }
}
