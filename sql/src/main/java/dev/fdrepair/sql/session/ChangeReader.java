package dev.fdrepair.sql.session;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads {@code fdrepair.changes(table, cursor)} for one statement, without pending writes. */
final class ChangeReader implements Relation, StatementCut.Reader {
  private final Session session;
  private final OpenTable table;
  private final Columns columns;
  private final @Nullable String cursorText;
  private @Nullable TableView view;
  private @Nullable StatementCut statementCut;

  /** {@code cursorText} is null in a statement that is only described. */
  ChangeReader(Session session, String tableName, @Nullable String cursorText) {
    this.session = session;
    this.table = openCurrentTable(session, tableName);
    this.columns =
        Columns.ofView(
            Lists.transform(ChangeScan.listColumnNames(table.table().getSchema()), Field::ofText));
    this.cursorText = cursorText;
  }

  /** Implements {@code fdrepair.change_cursor(table)}. */
  static String fetchCursor(Session session, String tableName) {
    OpenTable table = openCurrentTable(session, tableName);
    if (session.getTransaction().getVersions().findPinnedView(table).isPresent()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the transaction has pinned a version of \"%s\", which lacks changes that precede this cursor; call fdrepair.change_cursor before the first read",
          tableName);
    }
    return session.getTransaction().fetchCursor(table).toString();
  }

  /** A copy would never receive the cells of a column that a cached table lacks. */
  private static OpenTable openCurrentTable(Session session, String tableName) {
    session.clearTableCache();
    return session.openTable(RelationName.ofTable(tableName));
  }

  @Override
  public Columns getColumns() {
    return columns;
  }

  @Override
  public RowStream readRows(Selection selection, List<Integer> selectedColumns, long limit) {
    if (cursorText == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "the cursor of fdrepair.changes is NULL");
    }
    ChangeScan changes =
        translateFailure(() -> getView().scanChanges(ChangeCursor.parseText(cursorText)));
    Iterator<List<@Nullable Value>> rows =
        new AbstractIterator<>() {
          @Override
          protected @Nullable List<@Nullable Value> computeNext() {
            return translateFailure(changes::hasNext) ? changes.next().toCells() : endOfData();
          }
        };
    return new RowStream(
            columns.scanRows(rows, selectedColumns, selection.filter()), changes::close)
        .limitRows(limit);
  }

  @Override
  public void retainVersion() {
    if (statementCut == null) {
      statementCut = session.acquireCut();
      view = statementCut.getView(table);
    }
  }

  @Override
  public OpenTable getTable() {
    return table;
  }

  /** One read finds the deleted keys, and another the changed rows. */
  @Override
  public int getShardReadCount() {
    return 2;
  }

  @Override
  public void close() {
    if (view != null) {
      view.close();
    }
    if (statementCut != null) {
      statementCut.removeUser();
      statementCut = null;
    }
  }

  private TableView getView() {
    if (view == null) {
      view = session.getTransaction().openView(table);
    }
    if (table.table().hasAddedColumns()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "columns were added to \"%s\" during the transaction",
          table.getName());
    }
    return view;
  }

  /** A driver would retry the serialization failure of an expired cursor forever. */
  private static <T> T translateFailure(Supplier<T> read) {
    try {
      return read.get();
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.VERSION_EXPIRED) {
        throw failure;
      }
      throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "%s", failure.getMessage());
    }
  }
}
