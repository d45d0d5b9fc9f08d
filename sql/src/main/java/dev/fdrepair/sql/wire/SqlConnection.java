package dev.fdrepair.sql.wire;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.netty.IdleClientHandler;
import dev.fdrepair.rpc.netty.PendingLogins;
import dev.fdrepair.sql.session.Session;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;

/** The life of one connection: startup, authentication, the session, and the close. */
final class SqlConnection implements Runnable {
  /** Ends a client that keeps a table version pinned without sending or reading anything. */
  static final Duration STALL_TIMEOUT = Duration.ofHours(1);

  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(20);
  private static final int CANCEL_REQUEST_CODE = 80_877_102;

  private final SqlServer server;
  private final Channel channel;
  private final MemoryAccount memory;
  private final MessageDecoder decoder;
  private final MessageQueue input;
  private final MessageWriter output;

  /** Runs on the Netty thread, before the channel reads. */
  SqlConnection(SqlServer server, Channel channel) {
    this.server = server;
    this.channel = channel;
    this.memory =
        server.getContext().client().getEnvironment().memory().openAccount(MemoryPool.SQL);
    this.decoder = new MessageDecoder(server.getContext().listeners(), memory.openChild());
    this.input = new MessageQueue(channel, LOGIN_TIMEOUT, memory);
    this.output = new MessageWriter(channel, STALL_TIMEOUT, memory);
    channel
        .pipeline()
        .addLast(new IdleClientHandler(memory, input::isAwaitingInput), decoder, input);
  }

  @Override
  public void run() {
    try {
      Message message = input.takeMessage();
      int code = message.readInt();
      if (code == CANCEL_REQUEST_CODE) {
        server.cancelStatement(message.readBytes(Long.BYTES).getLong());
      } else {
        StartupRequest request = StartupRequest.parse(code, message);
        serveSession(openSession(request), request);
      }
      input.findInputError().ifPresent(error -> output.writeError("FATAL", error));
    } catch (RuntimeException failure) {
      output.writeError(
          "FATAL", input.findInputError().orElseGet(() -> QueryLoop.translateFailure(failure)));
    } finally {
      memory.close();
      output.close();
    }
  }

  private Session openSession(StartupRequest request) {
    SqlServer.Context context = server.getContext();
    if (context.listeners().getAddress().requiresTls()
        && channel.pipeline().get(SslHandler.class) == null) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the node requires TLS; connect with sslmode=require or verify-full");
    }
    request.negotiateVersion(output);
    Role role = request.getRole();
    server.getAuthenticator().authenticateRole(role, input, output);
    decoder.allowLargeMessages();
    return new Session(
        server.getExecutor(), context.spoolDirectory(), role, request.createSettings(), memory);
  }

  private void serveSession(Session session, StartupRequest request) {
    long cancelKey = server.registerSession(session);
    try (session) {
      PendingLogins.completeLogin(channel);
      channel.closeFuture().addListener(_ -> session.getCancellation().cancelStatement());
      session.setProcessId((int) (cancelKey >>> Integer.SIZE));
      new QueryLoop(server, session, input, output, request.isFromJdbcDriver())
          .serveBatches(cancelKey);
    } finally {
      server.unregisterSession(cancelKey);
    }
  }
}
