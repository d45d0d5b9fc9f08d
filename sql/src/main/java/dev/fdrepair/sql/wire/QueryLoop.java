package dev.fdrepair.sql.wire;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.parse.SqlParser;
import dev.fdrepair.sql.parse.TransactionScanner;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.session.ParsedStatement;
import dev.fdrepair.sql.session.Portal;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Setting;
import dev.fdrepair.sql.session.Settings;
import dev.fdrepair.sql.session.Transaction;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a session's batches: a Query message, or the extended messages up to a Sync. */
final class QueryLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryLoop.class);

  /** A value exists in the message, as text, as a token, as a cell, in a request and in a frame. */
  private static final long MESSAGE_COPY_COUNT = 6;

  /** COMMIT, ROLLBACK and CLOSE release memory, so they must run when there is none. */
  private static final int MAX_UNREFUSED_BYTES = 64;

  private static final List<Setting> REPORTED_SETTINGS =
      List.of(
          Setting.APPLICATION_NAME,
          Setting.CLIENT_ENCODING,
          Setting.DATE_STYLE,
          Setting.DEFAULT_TRANSACTION_READ_ONLY,
          Setting.IN_HOT_STANDBY,
          Setting.INTEGER_DATETIMES,
          Setting.INTERVAL_STYLE,
          Setting.IS_SUPERUSER,
          Setting.SERVER_ENCODING,
          Setting.SERVER_VERSION,
          Setting.STANDARD_CONFORMING_STRINGS,
          Setting.TIME_ZONE);

  private final Session session;
  private final MessageQueue input;
  private final MessageWriter output;
  private final PortalRunner runner;
  private final ExtendedQueries extendedQueries;
  private @Nullable Settings reportedSettings;

  QueryLoop(
      SqlServer server,
      Session session,
      MessageQueue input,
      MessageWriter output,
      boolean isJdbcClient) {

    this.session = session;
    this.input = input;
    this.output = output;
    this.runner = new PortalRunner(session, input, output, server.getContext().observer());
    this.extendedQueries = new ExtendedQueries(session, runner, output, isJdbcClient);
  }

  /** Logs an internal error without its message, which could contain a cell value. */
  static SqlException translateFailure(RuntimeException failure) {
    SqlException error = SqlException.from(failure);
    if (error.getState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error(
          "A SQL request failed with {} at {}",
          failure.getClass().getName(),
          Arrays.toString(failure.getStackTrace()));
    }
    return error;
  }

  /** Returns when the input ends. Throws if the connection cannot continue. */
  void serveBatches(long cancelKey) {
    reportSettings();
    reportParameter("session_authorization", session.getRole().getUserName());
    output.writeMessage(Response.BACKEND_KEY_DATA, body -> body.writeLong(cancelKey));
    do {
      reportReadiness();
    } while (serveBatch());
  }

  /** Returns false if the input ends before the batch does. */
  private boolean serveBatch() {
    session.getTransaction().getBatchProgress().beginBatch();
    boolean hasFailed = false;
    while (true) {
      Message message = input.takeMessage();
      input.setTimeout(SqlConnection.STALL_TIMEOUT);
      switch (message.type()) {
        case Message.TERMINATE -> {
          return false;
        }
        case Message.SYNC -> {
          tryAction(session::endBatch);
          return true;
        }
        case Message.QUERY -> {
          if (!hasFailed) {
            tryAction(() -> runSimpleQuery(message));
            return true;
          }
        }
        case Message.PARSE, Message.BIND, Message.DESCRIBE, Message.EXECUTE, Message.CLOSE ->
            hasFailed = hasFailed || !tryAction(() -> handleExtendedMessage(message));
        case Message.FLUSH -> output.flush();
        case Message.COPY_DATA, Message.COPY_DONE, Message.COPY_FAIL -> {
          // The remainder of a COPY that has already failed.
        }
        default -> throw message.createTypeError();
      }
    }
  }

  private void runSimpleQuery(Message message) {
    for (Iterator<ParsedStatement> statements = parseSimpleQuery(message).iterator();
        statements.hasNext(); ) {
      try (var portal = new Portal(statements.next(), List.of(), FormatCodes.TEXT)) {
        runner.runSimple(portal, !statements.hasNext());
      }
    }
    session.endBatch();
  }

  /**
   * A refused query still begins the transaction that it would have left open. The error then fails
   * that transaction, so that the client's next statements do not commit one by one.
   */
  private List<ParsedStatement> parseSimpleQuery(Message message) {
    int maxScannedBytes = Message.PREFIX_BYTES;
    try {
      reserveMemory(message);
      maxScannedBytes = Integer.MAX_VALUE;
      String sql = message.readString();
      message.expectEnd();
      return SqlParser.parseStatements(sql, session.getMemory().getMessageAccount());
    } catch (RuntimeException refusal) {
      if (TransactionScanner.leavesTransactionOpen(message.decodePrefix(maxScannedBytes))) {
        session.getTransaction().begin();
      }
      throw refusal;
    }
  }

  private void handleExtendedMessage(Message message) {
    reserveMemory(message);
    extendedQueries.handleMessage(message);
  }

  private void reserveMemory(Message message) {
    MemoryAccount account = session.getMemory().getMessageAccount();
    long byteCount = MESSAGE_COPY_COUNT * message.body().capacity();
    if (message.getSize() <= MAX_UNREFUSED_BYTES) {
      account.forceReserveBytes(byteCount);
    } else {
      account.reserveBytes(byteCount);
    }
  }

  /** Returns false after reporting the failure of {@code action} to the client. */
  @CanIgnoreReturnValue
  private boolean tryAction(Runnable action) {
    try {
      action.run();
      return true;
    } catch (RuntimeException failure) {
      SqlException error = translateFailure(failure);
      if (error.getState() == SqlState.CONNECTION_FAILURE) {
        throw error;
      }
      session.failTransaction();
      output.writeError(
          "ERROR", session.getTransaction().getBatchProgress().describeFailure(error));
      output.flush();
      return false;
    } finally {
      session.endMessage();
    }
  }

  /** Reports each setting that drivers track, if it has changed since the last call. */
  private void reportSettings() {
    Settings settings = session.getTransaction().getSettings();
    if (settings.equals(reportedSettings)) {
      return;
    }
    for (Setting setting : REPORTED_SETTINGS) {
      if (reportedSettings == null
          || !reportedSettings.getValue(setting).equals(settings.getValue(setting))) {
        reportParameter(setting.getSqlName(), settings.getValue(setting));
      }
    }
    reportedSettings = settings;
  }

  private void reportParameter(String name, String value) {
    output.writeMessage(
        Response.PARAMETER_STATUS,
        body -> {
          MessageWriter.writeString(body, name);
          MessageWriter.writeString(body, value);
        });
  }

  private void reportReadiness() {
    reportSettings();
    session.drainNotices().forEach(output::writeNotice);
    Transaction.State state = session.getTransaction().getState();
    char status =
        switch (state) {
          case IMPLICIT -> 'I';
          case EXPLICIT -> 'T';
          case FAILED -> 'E';
        };
    output.writeMessage(Response.READY_FOR_QUERY, body -> body.writeByte(status));
    output.flush();
    boolean isInTransaction = state != Transaction.State.IMPLICIT;
    Duration timeout =
        session
            .getTransaction()
            .getSettings()
            .getDuration(
                isInTransaction
                    ? Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT
                    : Setting.IDLE_SESSION_TIMEOUT);
    if (!isInTransaction
        || (timeout.isPositive() && timeout.compareTo(SqlConnection.STALL_TIMEOUT) < 0)) {
      input.setTimeout(timeout);
    }
  }
}
