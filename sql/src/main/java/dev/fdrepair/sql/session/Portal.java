package dev.fdrepair.sql.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its arguments, and its unread rows once it has started. A cursor is a portal.
 */
public final class Portal implements AutoCloseable {
  private final Statement statement;
  private final List<Datum> arguments;
  private final FormatCodes resultFormats;
  private @Nullable Result result;
  private @Nullable MemoryAccount resultMemory;
  private long savepointSequence;
  private boolean hasLostRows;
  private Consumer<Session> successListener = _ -> {};

  public Portal(ParsedStatement parsed, List<Datum> parameters, FormatCodes resultFormats) {
    if (parameters.size() < parsed.parameterCount()) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", parsed.parameterCount());
    }
    this.statement = parsed.statement();
    this.arguments = parameters;
    this.resultFormats = resultFormats;
  }

  /** Creates the portal of a cursor. */
  public Portal(Query query, List<Datum> arguments) {
    this.statement = query;
    this.arguments = arguments;
    this.resultFormats = FormatCodes.TEXT;
  }

  void setSuccessListener(Consumer<Session> listener) {
    successListener = listener;
  }

  public FormatCodes getResultFormats() {
    return resultFormats;
  }

  public List<Field> describeResult(Session session) {
    return result instanceof Result.Rows rows
        ? rows.fields()
        : session.describeResult(statement, arguments);
  }

  /** Like {@link #execute(Session, ResultCheck)}, for a caller that can use any result. */
  @CanIgnoreReturnValue
  public Result execute(Session session) {
    return execute(session, ResultCheck.NONE);
  }

  /** Executes the statement on the first call. A later call returns the remaining rows. */
  @CanIgnoreReturnValue
  public Result execute(Session session, ResultCheck check) {
    session.getTransaction().checkAccepts(statement);
    checkNoRowsLost();
    if (result == null) {
      savepointSequence = session.getTransaction().getSavepointSequence();
      result = session.executeStatement(statement, arguments, check);
      successListener.accept(session);
      if (result instanceof Result.Rows) {
        resultMemory = session.getMemory().detachMessageAccount();
      }
    } else if (!(result instanceof Result.Rows)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already been executed");
    }
    return result;
  }

  /** Records a failure while rows were being sent. The client discards those that it received. */
  public void markRowsAsLost(Session session) {
    if (!hasLostRows) {
      hasLostRows = true;
      statement.handleLostRows(session);
    }
  }

  boolean hasStartedAfterSavepoint(long sequence) {
    return savepointSequence >= sequence;
  }

  /**
   * Returns whether this is a prepared query that has not started. If so, the caller must describe
   * it after {@link #execute}, which detects a replaced table, and before it sends the rows.
   */
  public boolean deferDescription() {
    if (result == null && statement instanceof PreparedStatement.StableQuery query) {
      query.deferDescription();
      return true;
    }
    return false;
  }

  public boolean isDescriptionDeferred() {
    return result == null
        && statement instanceof PreparedStatement.StableQuery query
        && query.isDescriptionDeferred();
  }

  /** Returns the remaining rows of a query that has started. */
  public Result.Rows getOpenRows() {
    checkNoRowsLost();
    if (result instanceof Result.Rows rows) {
      return rows;
    }
    throw new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal is not an open cursor");
  }

  @Override
  public void close() {
    if (resultMemory != null) {
      resultMemory.close();
    }
    if (result != null) {
      result.closeRows();
    }
  }

  private void checkNoRowsLost() {
    if (hasLostRows) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the cursor cannot continue after a failed fetch");
    }
  }
}
