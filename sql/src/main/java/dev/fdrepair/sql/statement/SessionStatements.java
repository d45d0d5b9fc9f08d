package dev.fdrepair.sql.statement;

import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.session.Portal;
import dev.fdrepair.sql.session.Query;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Setting;
import dev.fdrepair.sql.session.Statement;
import dev.fdrepair.sql.session.Transaction;
import dev.fdrepair.sql.syntax.Expression;
import dev.fdrepair.sql.syntax.QueryTree;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The statements that only concern the session: transaction control, settings and cursors. */
public final class SessionStatements {

  private SessionStatements() {}

  /** Returns a statement that runs {@code action} and completes with {@code tag}. */
  public static Statement ofAction(String tag, Consumer<Session> action) {
    return (session, _) -> {
      action.accept(session);
      return new Result.Completion(tag);
    };
  }

  public static Statement ofCommit() {
    Statement commit = ofAction("COMMIT", Session::commit);
    Statement rollback = ofRollback(Session::rollBack);
    return new Recovery((session, arguments) ->
        (session.getTransaction().getState() == Transaction.State.FAILED ? rollback : commit)
            .execute(session, arguments));
  }

  public static Statement ofRollback(Consumer<Session> action) {
    return new Recovery(ofAction("ROLLBACK", action));
  }

  /** A null {@code value} restores the one with which the session started. */
  public static Statement ofAssignment(
      String tag, Setting setting, @Nullable String value, boolean isLocal) {
    return ofAction(
        tag,
        session ->
            session
                .getTransaction()
                .assignSetting(
                    setting,
                    value == null ? session.getInitialSettings().getValue(setting) : value,
                    isLocal));
  }

  public static Statement ofResetAll() {
    return ofAction("RESET", SessionStatements::resetSettings);
  }

  public static Statement ofDiscardAll() {
    return ofAction(
        "DISCARD ALL",
        session -> {
          if (session.getTransaction().getState() != Transaction.State.IMPLICIT) {
            throw new SqlException(
                SqlState.ACTIVE_SQL_TRANSACTION,
                "DISCARD ALL cannot run inside a transaction block");
          }
          resetSettings(session);
          session.getStatements().clear();
        });
  }

  public static Statement ofShow(String name) {
    String columnName =
        name.equals(Transaction.READ_ONLY_PARAMETER) ? name : Setting.forName(name).getSqlName();
    var item =
        new QueryTree.Item(
            Expression.call("current_setting", Expression.ofString(name)), columnName);
    return new SelectStatement(QueryTree.ofSelect(List.of(item), null, Expression.TRUE));
  }

  public static Statement ofDeclare(String cursor, Query query) {
    return (session, arguments) -> {
      session.getTransaction().checkExplicit("DECLARE CURSOR");
      var portal = new Portal(query, arguments);
      session.getPortals().add(cursor, portal);
      try {
        portal.execute(session);
      } catch (RuntimeException failure) {
        session.getPortals().remove(cursor);
        throw failure;
      }
      return new Result.Completion("DECLARE CURSOR");
    };
  }

  public static Statement ofFetch(String cursor, long maxRowCount) {
    return new CursorFetch(cursor, maxRowCount);
  }

  private static void resetSettings(Session session) {
    session.getTransaction().resetSettings(session.getInitialSettings());
  }

  /** A statement that ends the failed state of a transaction. */
  private record Recovery(Statement statement) implements Statement {
    @Override
    public Result execute(Session session, List<Datum> arguments) {
      return statement.execute(session, arguments);
    }

    @Override
    public boolean isAllowedInFailedTransaction() {
      return true;
    }
  }

  private record CursorFetch(String cursor, long maxRowCount) implements Query {
    @Override
    public void handleLostRows(Session session) {
      session.getPortals().getOrThrow(cursor).markRowsAsLost(session);
    }

    @Override
    public List<Field> describeResult(Session session, Planner planner) {
      return session.getPortals().getOrThrow(cursor).getOpenRows().fields();
    }

    @Override
    public Result.Rows execute(Session session, List<Datum> arguments) {
      Result.Rows rows = session.getPortals().getOrThrow(cursor).getOpenRows();
      return new Result.Rows(
          "FETCH", rows.fields(), RowStream.of(rows.stream().iterator()).limitRows(maxRowCount));
    }
  }
}
