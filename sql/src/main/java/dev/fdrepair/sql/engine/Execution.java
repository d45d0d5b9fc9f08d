package dev.fdrepair.sql.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.SqlException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/** One running query and its unread rows. One thread at a time uses it. */
final class Execution extends AbstractIterator<List<@Nullable Value>> {
  /** The query on whose behalf the engine calls a Java function. */
  static final ScopedValue<Execution> CURRENT = ScopedValue.newInstance();

  /**
   * The driver's nextChunk returns false both at the end and after an error, and does not expose
   * the error. Its ResultSet does, but is five times as slow and hides the first chunk's errors.
   */
  private static final java.lang.reflect.Method CHECK_ERROR = findErrorCheck();

  /** What the engine allocates outside its limit to parse, plan and initialize an expression. */
  private static final long BYTES_PER_EXPRESSION = 8 << 10;

  /** The queries of clients for their catalogs have fewer. */
  private static final int MAX_FREE_EXPRESSION_COUNT = 1_000;

  private final Engine engine;
  private final EngineQuery query;
  private final Supplier<Integer> callCount;
  private final List<BatchReader> openReaders = new ArrayList<>();
  private @Nullable DuckDBConnection connection;
  private @Nullable DuckDBPreparedStatement statement;
  private @Nullable DuckDBChunkedResult result;
  private @Nullable RuntimeException callbackFailure;
  private List<DuckDBReadableVector> vectors = List.of();
  private long reservedValueBytes;
  private long chunkRowCount;
  private long nextRow;

  private interface EngineCall<T extends @Nullable Object> {
    T call() throws SQLException, ReflectiveOperationException;
  }

  Execution(Engine engine, EngineQuery query) {
    this.engine = engine;
    this.query = query;
    this.callCount =
        Suppliers.memoize(
            () -> Iterables.size(Splitter.on(CallFunction.NAME).split(query.sql())) - 1);
  }

  EngineQuery getQuery() {
    return query;
  }

  /** Returns how many calls of Java functions the query has. Their results can exist at once. */
  int getCallCount() {
    return callCount.get();
  }

  void start() {
    reserveValueBytes(
        BYTES_PER_EXPRESSION
            * (EngineSql.countExpressions(query.sql()) - MAX_FREE_EXPRESSION_COUNT));
    statement =
        callEngine(() -> {
          connection = engine.openConnection();
          try (var settings = connection.createStatement()) {
            settings.execute(
                "SET max_streaming_buffer_size = '256KiB'; SET TimeZone = "
                    + EngineSql.quoteText(EngineSql.formatZoneName(query.timeZone())));
          }
          return connection.prepare(query.sql());
        });
    result = callEngine(statement::query);
  }

  BatchReader openInput(int index, List<Integer> columns) {
    openReaders.add(requireNonNull(query.inputs().get(index)).opener().apply(columns));
    return openReaders.getLast();
  }

  /** The query keeps its largest reservation until it ends. */
  void reserveValueBytes(long byteCount) {
    if (byteCount > reservedValueBytes) {
      reservedValueBytes =
          runCallback(() -> {
            engine.reserveValueBytes(byteCount - reservedValueBytes);
            return byteCount;
          });
    }
  }

  /** Keeps the failure of {@code callback}, which the engine would reduce to its message. */
  <T extends @Nullable Object> T runCallback(Supplier<T> callback) {
    try {
      return callback.get();
    } catch (RuntimeException failure) {
      callbackFailure = failure;
      throw failure;
    }
  }

  void close() {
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
      openReaders.forEach(BatchReader::close);
      openReaders.clear();
      engine.releaseValueBytes(reservedValueBytes);
      reservedValueBytes = 0;
    }
  }

  @Override
  protected @Nullable List<@Nullable Value> computeNext() {
    while (nextRow == chunkRowCount) {
      if (!callEngine(this::advanceToChunk)) {
        close();
        return endOfData();
      }
    }
    List<@Nullable Value> row = new ArrayList<>(vectors.size());
    for (DuckDBReadableVector vector : vectors) {
      row.add(Value.ofNullable(vector.getString(nextRow)));
    }
    nextRow++;
    return row;
  }

  private boolean advanceToChunk() throws ReflectiveOperationException {
    DuckDBChunkedResult chunks = requireNonNull(result);
    if (!chunks.nextChunk()) {
      CHECK_ERROR.invoke(chunks);
      return false;
    }
    vectors =
        LongStream.range(0, chunks.chunk().columnCount()).mapToObj(chunks.chunk()::vector).toList();
    chunkRowCount = chunks.chunk().rowCount();
    nextRow = 0;
    return true;
  }

  private <T extends @Nullable Object> T callEngine(EngineCall<T> call) {
    try {
      T value = ScopedValue.where(CURRENT, this).call(() -> new InterruptibleCall().run(call));
      // The optimizer ignores the failure of a constant that it tries to fold.
      callbackFailure = null;
      return value;
    } catch (RuntimeException failure) {
      throw failure;
    } catch (Exception failure) {
      Throwable cause = failure instanceof InvocationTargetException ? failure.getCause() : failure;
      if (cause instanceof ClosedByInterruptException) {
        throw SqlException.ofCancellation();
      }
      throw callbackFailure != null
          ? callbackFailure
          : EngineErrors.translateError(requireNonNull(cause), engine);
    }
  }

  private static java.lang.reflect.Method findErrorCheck() {
    try {
      var method = DuckDBChunkedResult.class.getDeclaredMethod("checkError");
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException failure) {
      throw new LinkageError("DuckDBChunkedResult has no method checkError", failure);
    }
  }

  /** Turns an interrupt of the thread, which native code ignores, into a cancellation. */
  private final class InterruptibleCall extends AbstractInterruptibleChannel {
    <T extends @Nullable Object> T run(EngineCall<T> call) throws Exception {
      begin();
      try {
        if (!isOpen()) {
          throw new ClosedByInterruptException();
        }
        return call.call();
      } finally {
        end(true);
      }
    }

    @Override
    protected void implCloseChannel() throws IOException {
      try {
        if (statement != null) {
          statement.cancel();
        }
      } catch (SQLException failure) {
        throw new IOException(failure);
      }
    }
  }
}
