package dev.fdrepair.sql.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.fdrepair.core.env.ThreadPriorities;
import dev.fdrepair.sql.type.SqlException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.Supplier;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkReader;
import org.jspecify.annotations.Nullable;

/** One query in the engine's process. One thread runs it, and any other may cancel it. */
final class Execution implements AutoCloseable {
  /** The query on whose behalf the engine calls a Java function. */
  static final ScopedValue<Execution> CURRENT = ScopedValue.newInstance();

  /**
   * The driver's nextChunk returns false both at the end and after an error, and does not expose
   * the error. Its ResultSet does, but is five times as slow and hides the first chunk's errors.
   */
  private static final Method CHECK_ERROR = findMethod("DuckDBChunkedResult", "checkError");

  /** The driver cancels only a statement that it has prepared, and not during nextChunk. */
  private static final Method INTERRUPT =
      findMethod("DuckDBNative", "duckdb_jdbc_interrupt", ByteBuffer.class);

  private static final VarHandle CONNECTION_HANDLE =
      TextVectors.findField(DuckDBConnection.class, "connRef");

  /** What the engine allocates outside its limit to parse, plan and initialize an expression. */
  private static final long BYTES_PER_EXPRESSION = 8 << 10;

  /** The queries of clients for their catalogs have fewer. */
  private static final int MAX_FREE_EXPRESSION_COUNT = 1_000;

  /** Some steps of DuckDB's planner ignore a cancellation for minutes. */
  private static final int MAX_CANCELLATION_COUNT = 10;

  private final Database database;
  private final String sql;
  private final Map<Integer, Integer> columnCountsByInput;
  private final NodeConnection node;
  private final Supplier<Integer> callCount;
  private final int threadId = ThreadPriorities.getCurrentThreadId();
  private @Nullable DuckDBConnection connection;
  private @Nullable DuckDBChunkedResult result;
  private @Nullable RuntimeException callbackFailure;

  /** A failure that may have interrupted a message, so that the socket is unusable. */
  private @Nullable RuntimeException socketFailure;

  private long reservedValueBytes;
  private volatile int cancellationCount;
  private boolean isClosed;

  private interface EngineCall<T extends @Nullable Object> {
    T call() throws SQLException, ReflectiveOperationException;
  }

  Execution(
      Database database,
      String sql,
      Map<Integer, Integer> columnCountsByInput,
      NodeConnection node) {
    this.database = database;
    this.sql = sql;
    this.columnCountsByInput = columnCountsByInput;
    this.node = node;
    this.callCount =
        Suppliers.memoize(() -> Iterables.size(Splitter.on(CallFunction.NAME).split(sql)) - 1);
  }

  NodeConnection getNode() {
    return node;
  }

  EngineLimits getLimits() {
    return database.getLimits();
  }

  int getColumnCount(int inputIndex) {
    return requireNonNull(columnCountsByInput.get(inputIndex));
  }

  /** Returns how many calls of Java functions the query has. Their results can exist at once. */
  int getCallCount() {
    return callCount.get();
  }

  void start(String timeZone) {
    reserveValueBytes(
        BYTES_PER_EXPRESSION * (EngineSql.countExpressions(sql) - MAX_FREE_EXPRESSION_COUNT));
    var statement =
        callEngine(() -> {
          DuckDBConnection newConnection = database.openConnection();
          synchronized (this) {
            connection = newConnection;
          }
          try (var settings = newConnection.createStatement()) {
            // The buffer's size omits the text of most cells, so it may hold only one chunk.
            settings.execute(
                "SET max_streaming_buffer_size = '1B'; SET TimeZone = "
                    + EngineSql.quoteText(timeZone));
          }
          return newConnection.prepare(sql);
        });
    result = callEngine(statement::query);
  }

  /** Returns null after the last chunk. A chunk is valid until the next call. */
  @Nullable DuckDBDataChunkReader readChunk() {
    DuckDBChunkedResult chunks = requireNonNull(result);
    return this.<@Nullable DuckDBDataChunkReader>callEngine(() -> {
      if (chunks.nextChunk()) {
        return chunks.chunk();
      }
      CHECK_ERROR.invoke(chunks);
      return null;
    });
  }

  /** The query keeps its largest reservation until it ends. */
  void reserveValueBytes(long byteCount) {
    var _ = runCallback(() -> growReservation(byteCount));
  }

  /** Keeps the failure of {@code callback}, which the engine would reduce to its message. */
  <T extends @Nullable Object> T runCallback(Supplier<T> callback) {
    checkRunnable();
    try {
      return callback.get();
    } catch (OutOfMemoryError _) {
      socketFailure = getLimits().createResidentMemoryError();
      throw socketFailure;
    } catch (UncheckedIOException failure) {
      socketFailure = failure;
      throw failure;
    } catch (RuntimeException failure) {
      callbackFailure = failure;
      throw failure;
    }
  }

  synchronized void cancel() {
    if (isClosed) {
      return;
    }
    if (++cancellationCount == MAX_CANCELLATION_COUNT) {
      // The node now limits the query's memory through that of the process.
      releaseReservation();
      ThreadPriorities.minimizePriority(threadId);
    }
    try {
      if (connection != null) {
        INTERRUPT.invoke(null, (ByteBuffer) CONNECTION_HANDLE.get(connection));
      }
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** DuckDB forgets a cancellation whenever it begins a statement. */
  void repeatCancellation() {
    if (cancellationCount > 0) {
      cancel();
    }
  }

  boolean isAbandoned() {
    return cancellationCount >= MAX_CANCELLATION_COUNT;
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    try {
      if (result != null) {
        result.close();
      }
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    } finally {
      releaseReservation();
    }
  }

  private synchronized long growReservation(long byteCount) {
    if (byteCount > reservedValueBytes) {
      database.reserveValueBytes(byteCount - reservedValueBytes);
      reservedValueBytes = byteCount;
    }
    return reservedValueBytes;
  }

  private synchronized void releaseReservation() {
    database.releaseValueBytes(reservedValueBytes);
    reservedValueBytes = 0;
  }

  private void checkRunnable() {
    if (socketFailure != null) {
      throw socketFailure;
    }
    if (cancellationCount > 0) {
      throw SqlException.ofCancellation();
    }
  }

  private <T extends @Nullable Object> T callEngine(EngineCall<T> call) {
    try {
      T value = ScopedValue.where(CURRENT, this).call(call::call);
      // The optimizer ignores the failure of a constant that it tries to fold.
      callbackFailure = null;
      checkRunnable();
      return value;
    } catch (RuntimeException failure) {
      throw failure;
    } catch (Exception failure) {
      Throwable cause = failure instanceof InvocationTargetException ? failure.getCause() : failure;
      RuntimeException error = EngineErrors.translateError(requireNonNull(cause), getLimits());
      checkRunnable();
      throw callbackFailure != null ? callbackFailure : error;
    }
  }

  private static Method findMethod(String className, String name, Class<?>... parameterTypes) {
    try {
      Method method =
          Class.forName("org.duckdb." + className).getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(className + " has no method " + name, failure);
    }
  }
}
