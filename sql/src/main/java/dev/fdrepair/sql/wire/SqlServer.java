package dev.fdrepair.sql.wire;

import com.google.common.base.Suppliers;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.RequestObserver;
import dev.fdrepair.rpc.netty.Listeners;
import dev.fdrepair.rpc.netty.PendingLogins;
import dev.fdrepair.sql.engine.Engine;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.fragment.FragmentService;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import io.netty.channel.Channel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** A node's SQL endpoint: what its connections share. Thread-safe. */
public final class SqlServer {
  private static final long HEAP_BYTES_PER_SESSION = 2 << 20;
  private static final int MIN_SESSION_LIMIT = 100;
  private static final int MAX_SESSION_LIMIT = 1_000;

  /**
   * The parts of the node that the server uses.
   *
   * @param client has the node's privileges
   * @param spoolDirectory holds the data of each COPY FROM until it is loaded, and what the engine
   *     spills
   */
  public record Context(
      int nodeId,
      Listeners listeners,
      FdRepairClient client,
      Path spoolDirectory,
      RequestObserver observer) {}

  private final Context context;
  private final FragmentExecutor executor;
  private final ScramAuthenticator authenticator;
  private final SecureRandom random = new SecureRandom();
  private final int sessionLimit =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SESSION,
          MIN_SESSION_LIMIT,
          MAX_SESSION_LIMIT);

  /** Exceeds the session limit, so that a full server can still refuse or cancel with a message. */
  private final PendingLogins logins =
      new PendingLogins(2L * sessionLimit, Runtime.getRuntime().maxMemory());

  private final Map<Long, Session> sessionsByCancelKey = new HashMap<>();

  private SqlServer(Context context, FragmentExecutor executor) {
    this.executor = executor;
    this.context = context;
    this.authenticator = new ScramAuthenticator(context.listeners()::listClientPasswords);
  }

  /**
   * Listens on the node's SQL port. Everything else is loaded when the first client connects. The
   * caller closes the returned engine.
   */
  public static Engine start(Context context, Dispatcher dispatcher) {
    var engine =
        new Engine(
            context.spoolDirectory().resolve("sql-scratch"),
            context.client().getEnvironment().memory());
    engine.deleteScratchFiles();
    var executor = new FragmentExecutor(context.client(), engine, context.nodeId());
    new FragmentService(executor).registerHandlers(dispatcher);
    Supplier<SqlServer> server = Suppliers.memoize(() -> new SqlServer(context, executor));
    context
        .listeners()
        .bindPort(
            context.listeners().getAddress().getSqlPort(),
            channel -> server.get().acceptConnection(channel));
    return engine;
  }

  Context getContext() {
    return context;
  }

  FragmentExecutor getExecutor() {
    return executor;
  }

  ScramAuthenticator getAuthenticator() {
    return authenticator;
  }

  /** Returns the secret with which a cancel request names {@code session}. */
  synchronized long registerSession(Session session) {
    if (sessionsByCancelKey.size() >= sessionLimit) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "the node already has %d SQL connections", sessionLimit);
    }
    long cancelKey = random.nextLong(Long.MAX_VALUE);
    sessionsByCancelKey.put(cancelKey, session);
    return cancelKey;
  }

  synchronized void unregisterSession(long cancelKey) {
    sessionsByCancelKey.remove(cancelKey);
  }

  synchronized void cancelStatement(long cancelKey) {
    Session session = sessionsByCancelKey.get(cancelKey);
    if (session != null) {
      session.getCancellation().cancelStatement();
    }
  }

  private void acceptConnection(Channel channel) {
    logins.addChannel(channel);
    Listeners.startThread("sql-session", new SqlConnection(this, channel));
  }
}
