package dev.fdrepair.sql.engine;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The engine's process. It serves one query for each connection to its socket. Its input has the
 * ids of cancelled queries, and ends with the node. Its output has an error, or {@link
 * #READY_PREFIX} and the socket's address, and then each change of the number of cancelled queries
 * that do not stop.
 */
public final class EngineMain {
  static final String READY_PREFIX = "listening on ";

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);

  /** DuckDB recurses once for each subquery and join. Only the used part is resident. */
  private static final long QUERY_STACK_BYTES = 64 << 20;

  private final Database database;
  private final Map<Integer, Execution> executionsById = new ConcurrentHashMap<>();

  private long abandonedQueryCount;

  private EngineMain(Database database) {
    this.database = database;
  }

  /** The only argument is the size of the node's heap in bytes. */
  @SuppressWarnings("SystemOut") // The node reads the output.
  public static void main(String[] arguments) {
    try {
      preferForOutOfMemoryKill();
      var engine = new EngineMain(Database.open(new EngineLimits(Long.parseLong(arguments[0]))));
      var socket = UnlinkedSocket.open(Path.of(System.getProperty("java.io.tmpdir")));
      startEssentialThread("acceptor", () -> engine.acceptQuery(socket.server()));
      startEssentialThread("maintenance", engine::runMaintenance);
      System.out.println(READY_PREFIX + socket.address());
      engine.readCancellations();
    } catch (IOException | SQLException | RuntimeException | LinkageError failure) {
      System.out.println(Throwables.getRootCause(failure));
    } finally {
      Database.deleteFiles();
      haltProcess();
    }
  }

  /** Skips the orderly shutdown, which could wait for a thread in native code. */
  static void haltProcess() {
    Runtime.getRuntime().halt(1);
  }

  /** When the machine has no memory left, the kernel should end this process and not the node. */
  private static void preferForOutOfMemoryKill() {
    try {
      Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
    } catch (IOException _) {
      // The node still enforces the process's own limit.
    }
  }

  /** Repeats {@code step}. One query's use of the whole heap must not end the other queries. */
  private static void startEssentialThread(String name, Runnable step) {
    Thread.ofPlatform()
        .name(name)
        .uncaughtExceptionHandler((_, _) -> haltProcess())
        .start(() -> {
          while (true) {
            try {
              step.run();
            } catch (OutOfMemoryError _) {
              Uninterruptibles.sleepUninterruptibly(MAINTENANCE_INTERVAL);
            }
          }
        });
  }

  private void acceptQuery(ServerSocketChannel server) {
    try {
      SocketChannel socket = server.accept();
      try {
        Thread.ofPlatform()
            .name("query")
            .stackSize(QUERY_STACK_BYTES)
            .start(new QueryServer(database, socket, executionsById));
      } catch (OutOfMemoryError _) {
        socket.close();
      }
    } catch (IOException _) {
      // The process has no file descriptor left until a query ends.
      Uninterruptibles.sleepUninterruptibly(MAINTENANCE_INTERVAL);
    }
  }

  @SuppressWarnings("SystemOut") // The node reads the output.
  private void runMaintenance() {
    Uninterruptibles.sleepUninterruptibly(MAINTENANCE_INTERVAL);
    if (!executionsById.isEmpty()) {
      database.updateSpillLimit();
    }
    executionsById.values().forEach(Execution::repeatCancellation);
    long count = executionsById.values().stream().filter(Execution::isAbandoned).count();
    if (count != abandonedQueryCount) {
      System.out.println(count);
      abandonedQueryCount = count;
    }
  }

  private void readCancellations() throws IOException {
    var input = new DataInputStream(System.in);
    while (true) {
      Execution execution = executionsById.get(input.readInt());
      if (execution != null) {
        execution.cancel();
      }
    }
  }
}
