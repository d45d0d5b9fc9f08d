package dev.fdrepair.testkit.lifecycle;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.engine.Engine;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.parse.SqlParser;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.session.Portal;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.session.Settings;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.testkit.history.JdbcConnectionPool;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The server's SQL sessions without the wire protocol, for the simulator's tasks. */
public final class EmbeddedSessionPool {
  private static final int SESSION_COUNT = 4;

  private final Queue<Session> idleSessions = new ArrayDeque<>();

  public EmbeddedSessionPool(FdRepairClient client) {
    for (int index = 0; index < SESSION_COUNT; index++) {
      idleSessions.add(
          new Session(
              // The statements are point writes, which never start the engine.
              new FragmentExecutor(
                  client,
                  new Engine(Path.of("sql-scratch"), client.getEnvironment().memory()),
                  /* nodeId= */ 0),
              Path.of(""),
              Role.WRITER,
              Settings.DEFAULTS,
              MemoryAccount.createUnlimited()));
    }
  }

  /** Commits {@code statements} in the session that has been idle longest. */
  public void commitTransaction(List<String> statements) {
    executeStatements(Iterables.concat(List.of("BEGIN"), statements, List.of("COMMIT")));
  }

  /**
   * Executes each of {@code statements} as a batch of its own, in the session that has been idle
   * longest.
   */
  public void executeStatements(Iterable<String> statements) {
    Session session = idleSessions.remove();
    try {
      for (String sql : statements) {
        executeStatement(session, sql);
        session.endBatch();
      }
    } catch (SqlException | FdRepairException failure) {
      session.failTransaction();
      session.rollBack();
      throw JdbcConnectionPool.translateFailure(
          SqlException.from(failure).getState().getCode(), failure);
    } finally {
      idleSessions.add(session);
    }
  }

  private void executeStatement(Session session, String sql) {
    try (var portal =
        new Portal(
            SqlParser.parseStatements(sql, MemoryAccount.createUnlimited()).getFirst(),
            List.of(),
            FormatCodes.TEXT)) {
      session
          .getTransaction()
          .beginStatement(/* isLastOfBatch= */ true, /* canReportPartialBatch= */ true);
      portal.execute(session);
    }
  }
}
