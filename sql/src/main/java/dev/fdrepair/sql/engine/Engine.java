package dev.fdrepair.sql.engine;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's instance of DuckDB, which the first query loads. It stores no table and has no thread: a
 * query runs on its caller's thread, and reads only its {@link EngineQuery#inputs}. Thread-safe.
 */
public final class Engine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Engine.class);
  private static final long MIN_MEMORY_BYTES = 64 << 20;
  private static final int HEAP_DIVISOR = 4;

  private final Path spillDirectory;
  private final long memoryBytes;
  private final AtomicLong reservedValueBytes = new AtomicLong();
  private @Nullable DuckDBConnection database;

  /** The engine owns {@code spillDirectory}, and deletes what it finds there. */
  public Engine(Path spillDirectory, long heapBytes) {
    this.spillDirectory = spillDirectory;
    this.memoryBytes = Math.max(MIN_MEMORY_BYTES, heapBytes / HEAP_DIVISOR);
  }

  /** Starts {@code query}. An interrupt of the thread that starts or reads it cancels it. */
  public RowStream execute(EngineQuery query) {
    var execution = new Execution(this, query);
    try {
      execution.start();
      return new RowStream(execution, execution::close);
    } catch (RuntimeException failure) {
      execution.close();
      throw failure;
    }
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /**
   * Reserves memory for the values of expressions, which DuckDB does not count, or throws 53200.
   */
  void reserveValueBytes(long byteCount) {
    long limit = Math.max(MIN_MEMORY_BYTES, memoryBytes / 2);
    if (reservedValueBytes.addAndGet(byteCount) > limit) {
      releaseValueBytes(byteCount);
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "the values that the queries on a node compute for batches of up to 2,048 rows exceed %d MiB; compute shorter or fewer values, or start the nodes with a larger --memory",
          limit >> 20);
    }
  }

  void releaseValueBytes(long byteCount) {
    reservedValueBytes.addAndGet(-byteCount);
  }

  synchronized DuckDBConnection openConnection() throws SQLException {
    if (database == null) {
      database = openDatabase();
    }
    return database.duplicate();
  }

  /** An internal error invalidates the instance, so the next query opens another. */
  synchronized void discardDatabase() throws SQLException {
    if (database != null) {
      LOGGER.warn("The SQL engine restarts after an internal error");
      database.close();
      database = null;
    }
  }

  private DuckDBConnection openDatabase() throws SQLException {
    var settings = new Properties();
    settings.putAll(
        Map.of(
            // The callbacks find their query through the calling thread.
            "threads", "1",
            "async_threads", "0",
            "memory_limit", memoryBytes + "B",
            "allocator_flush_threshold", "4MiB",
            "temp_directory", spillDirectory.toString(),
            "max_temp_directory_size", clearSpillDirectory() / 2 + "B",
            "autoinstall_known_extensions", "false",
            "autoload_known_extensions", "false",
            "allow_community_extensions", "false",
            "allow_persistent_secrets", "false"));
    var connection =
        new DuckDBDriver().connect("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
    deleteExtractedLibrary();
    ScanFunction.register(connection);
    CallFunction.register(connection);
    ReserveFunction.register(connection);
    PlainNumericFunction.register(connection);
    try (var statement = connection.createStatement()) {
      statement.execute(
          """
          SET enable_external_access = false;
          SET allowed_configs = ['TimeZone', 'max_streaming_buffer_size'];
          SET lock_configuration = true\
          """);
    }
    return connection;
  }

  /** Returns the free bytes of the directory's disk. */
  private long clearSpillDirectory() {
    try {
      MoreFiles.deleteDirectoryContents(
          Files.createDirectories(spillDirectory), RecursiveDeleteOption.ALLOW_INSECURE);
      return Files.getFileStore(spillDirectory).getUsableSpace();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The driver extracts 70 MB into a temporary file, which a killed process would leave behind. */
  private static void deleteExtractedLibrary() {
    try (Stream<String> mappings =
        Files.lines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
      for (String mapping :
          mappings.filter(line -> line.matches(".*/libduckdb_java\\d+\\.so")).toList()) {
        Files.deleteIfExists(Path.of(mapping.substring(mapping.indexOf('/'))));
      }
    } catch (IOException _) {
      // Without /proc, the driver deletes the file when the process exits.
    }
  }
}
