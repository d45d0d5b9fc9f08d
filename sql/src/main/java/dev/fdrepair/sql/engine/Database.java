package dev.fdrepair.sql.engine;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.io.File;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/**
 * The instance of DuckDB in the engine's process. It has no thread: a query runs on its caller's.
 * It spills into the working directory. Thread-safe.
 */
final class Database {
  private static final File SPILL_DIRECTORY = Path.of("").toAbsolutePath().toFile();
  private static final Duration SPILL_LIMIT_LIFETIME = Duration.ofMillis(100);
  private static final int SPILL_LIMIT_STEP_COUNT = 64;

  private final EngineLimits limits;
  private final DuckDBConnection root;
  private final DuckDBConnection settingsConnection;
  private final AtomicLong reservedValueBytes = new AtomicLong();
  private final AtomicLong nextSpillUpdateNanos = new AtomicLong(System.nanoTime());
  private volatile long spillLimitBytes = -1;

  private Database(EngineLimits limits, DuckDBConnection root) throws SQLException {
    this.limits = limits;
    this.root = root;
    this.settingsConnection = root.duplicate();
  }

  static Database open(EngineLimits limits) throws SQLException {
    var settings = new Properties();
    // The callbacks find their query through the calling thread.
    settings.put("threads", "1");
    settings.put("async_threads", "0");
    settings.put("memory_limit", limits.getOperatorBytes() + "B");
    // Only these threads return freed memory to the kernel while no query allocates.
    settings.put("allocator_background_threads", "true");
    // A filter would otherwise collect 2,048 rows of any length, outside the memory limit.
    settings.put("enable_caching_operators", "false");
    // This optimizer would scan an input twice, and so mix two versions of a table.
    settings.put("disabled_optimizers", "window_self_join");
    settings.put("temp_directory", SPILL_DIRECTORY.toString());
    settings.put("autoinstall_known_extensions", "false");
    settings.put("autoload_known_extensions", "false");
    settings.put("allow_community_extensions", "false");
    settings.put("allow_persistent_secrets", "false");
    var connection =
        new DuckDBDriver().connect("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
    ScanFunction.register(connection);
    CallFunction.register(connection);
    ReserveFunction.register(connection);
    PlainNumericFunction.register(connection);
    try (var statement = connection.createStatement()) {
      statement.execute(
          """
          SET enable_external_access = false;
          SET allowed_configs = ['TimeZone', 'max_streaming_buffer_size', 'max_temp_directory_size'];
          SET lock_configuration = true\
          """);
    }
    var database = new Database(limits, connection);
    database.updateSpillLimit();
    return database;
  }

  /** Deletes the working directory, for the case that the node has ended and cannot. */
  static void deleteFiles() {
    listFiles().forEach(File::delete);
    var _ = SPILL_DIRECTORY.delete();
  }

  EngineLimits getLimits() {
    return limits;
  }

  DuckDBConnection openConnection() throws SQLException {
    updateSpillLimit();
    return root.duplicate();
  }

  /** Lets the spill files have half of the space that the disk would now have without them. */
  void updateSpillLimit() {
    long updateNanos = nextSpillUpdateNanos.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - updateNanos < 0
        || !nextSpillUpdateNanos.compareAndSet(
            updateNanos, nowNanos + SPILL_LIMIT_LIFETIME.toNanos())) {
      return;
    }
    long spilledBytes = listFiles().stream().mapToLong(File::length).sum();
    long limitBytes = Math.max(spilledBytes, (spilledBytes + SPILL_DIRECTORY.getUsableSpace()) / 2);
    if (Math.abs(limitBytes - spillLimitBytes) <= limitBytes / SPILL_LIMIT_STEP_COUNT) {
      return;
    }
    try (var statement = settingsConnection.createStatement()) {
      statement.execute("SET GLOBAL max_temp_directory_size = '" + limitBytes + "B'");
      spillLimitBytes = limitBytes;
    } catch (SQLException _) {
      // DuckDB refuses a limit that the files have exceeded meanwhile. The next update has its
      // size.
    }
  }

  /** Reserves memory for the values of expressions, or throws 53200. */
  void reserveValueBytes(long byteCount) {
    if (reservedValueBytes.addAndGet(byteCount) > limits.getValueBytes()) {
      releaseValueBytes(byteCount);
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "the values that the queries on a node compute for batches of up to 2,048 rows exceed %d MiB; compute shorter or fewer values, or start the nodes with a larger --memory",
          limits.getValueBytes() >> 20);
    }
  }

  void releaseValueBytes(long byteCount) {
    reservedValueBytes.addAndGet(-byteCount);
  }

  private static List<File> listFiles() {
    File[] files = SPILL_DIRECTORY.listFiles();
    return files == null ? List.of() : List.of(files);
  }
}
