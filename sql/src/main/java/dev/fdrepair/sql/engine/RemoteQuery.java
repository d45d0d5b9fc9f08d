package dev.fdrepair.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The node's side of one query: it yields the result's rows, and meanwhile answers the engine's
 * requests for input and for the session's functions. One thread at a time uses it.
 */
final class RemoteQuery extends AbstractIterator<List<@Nullable Value>> {
  /** The allowance of a session or a fragment covers a row of this size. */
  private static final int MAX_UNRESERVED_BYTES = 64 << 10;

  /** A cell exists as a value, as text, and in the encoded row. */
  private static final int CELL_COPY_COUNT = 4;

  private final EngineProcess process;
  private final EngineQuery query;
  private final int queryId;

  /** Holds the latest row or list of arguments, whose size only the engine's memory limits. */
  private final MemoryAccount memory;

  private final List<InputSender> readers = new ArrayList<>();
  private @Nullable SocketChannel socket;
  private @Nullable EngineChannel channel;
  private @Nullable RuntimeException functionFailure;
  private long receivedBytes;
  private int unreadRowCount;
  private int columnCount;
  private boolean isComputing;
  private boolean mayHaveEndedProcess;
  private boolean isClosed;

  /** Takes over the caller's acquisition of {@code process}. */
  RemoteQuery(EngineProcess process, EngineQuery query, MemoryAccount memory) {
    this.process = process;
    this.query = query;
    this.queryId = process.createQueryId();
    this.memory = memory;
  }

  void start() {
    try {
      socket = process.openSocket();
      channel = new EngineChannel(socket);
      channel.writeInt(queryId);
      channel.writeText(query.sql());
      channel.writeText(EngineSql.formatZoneName(query.timeZone()));
      channel.writeInt(query.inputs().size());
      for (Map.Entry<Integer, EngineQuery.Input> input : query.inputs().entrySet()) {
        channel.writeInt(input.getKey());
        channel.writeInt(input.getValue().columnCount());
      }
      var _ = awaitRows(channel);
    } catch (IOException failure) {
      throw translateFailure(failure);
    }
  }

  /** Returns once the engine has released the query's memory, unless it is computing. */
  void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      if (socket != null && !tryCloseSocket(socket)) {
        process.cancelQuery(queryId);
      }
    } finally {
      setComputing(false);
      process.release();
      memory.close();
      readers.forEach(InputSender::close);
      readers.clear();
    }
  }

  @Override
  protected @Nullable List<@Nullable Value> computeNext() {
    EngineChannel engine = requireNonNull(channel);
    try {
      while (unreadRowCount == 0) {
        engine.writeMessage(EngineMessage.NEXT_ROWS);
        if (!awaitRows(engine)) {
          close();
          return endOfData();
        }
      }
      unreadRowCount--;
      releaseReceivedBytes();
      List<@Nullable Value> row = new ArrayList<>(columnCount);
      for (int column = 0; column < columnCount; column++) {
        int length = engine.readInt();
        row.add(length == EngineChannel.NULL_LENGTH ? null : Value.wrap(readCell(engine, length)));
      }
      return row;
    } catch (IOException failure) {
      throw translateFailure(failure);
    }
  }

  /** Answers requests until rows follow. Returns false at the end of the result. */
  private boolean awaitRows(EngineChannel engine) throws IOException {
    while (true) {
      setComputing(true);
      EngineMessage message = engine.readMessage();
      setComputing(false);
      switch (message) {
        case ACCEPTED -> {}
        case OPEN_INPUT ->
            readers.add(
                new InputSender(
                    requireNonNull(query.inputs().get(engine.readInt()))
                        .opener()
                        .apply(engine.readIntegers())));
        case READ_BATCH -> {
          process.checkMemoryForInput();
          readers.get(engine.readInt()).sendBatches(engine);
        }
        case CALL_FUNCTION -> callFunction(engine);
        case ROWS -> {
          unreadRowCount = engine.readInt();
          columnCount = engine.readInt();
          return true;
        }
        case END -> {
          return false;
        }
        case FAILURE ->
            throw new SqlException(SqlState.valueOf(engine.readText()), "%s", engine.readText());
        case NODE_FAILURE -> throw requireNonNull(functionFailure);
        case BATCH, RESULT, NEXT_ROWS ->
            throw new IllegalStateException("the SQL engine has sent " + message);
      }
    }
  }

  /** Reads all arguments first, because the engine reads nothing until it has sent them. */
  private void callFunction(EngineChannel engine) throws IOException {
    releaseReceivedBytes();
    String name = engine.readText();
    List<List<String>> argumentLists = new ArrayList<>();
    for (int callCount = engine.readInt(); callCount > 0; callCount--) {
      List<String> arguments = new ArrayList<>();
      for (int count = engine.readInt(); count > 0; count--) {
        arguments.add(new String(readCell(engine, engine.readInt()), UTF_8));
      }
      argumentLists.add(arguments);
    }
    for (List<String> arguments : argumentLists) {
      try {
        String result = query.functions().callFunction(name, arguments);
        engine.writeMessage(EngineMessage.RESULT);
        engine.writeText(result);
      } catch (RuntimeException failure) {
        if (SqlException.from(failure).getState() == SqlState.QUERY_CANCELED) {
          throw failure;
        }
        // The engine decides, because it ignores the failure of a constant that it tries to fold.
        functionFailure = failure;
        engine.writeMessage(EngineMessage.NODE_FAILURE);
        return;
      }
    }
  }

  private byte[] readCell(EngineChannel engine, int length) throws IOException {
    receivedBytes += length;
    if (receivedBytes > MAX_UNRESERVED_BYTES) {
      try {
        memory.resizeTo(CELL_COPY_COUNT * receivedBytes);
      } catch (FdRepairException refusal) {
        throw SqlException.from(refusal);
      }
    }
    return engine.readBytes(length);
  }

  private void releaseReceivedBytes() {
    if (receivedBytes > MAX_UNRESERVED_BYTES) {
      memory.forceResizeTo(0);
      memory.releasePriority();
    }
    receivedBytes = 0;
  }

  private void setComputing(boolean newIsComputing) {
    if (newIsComputing && !isComputing) {
      mayHaveEndedProcess = process.beginComputation();
    } else if (isComputing && !newIsComputing) {
      mayHaveEndedProcess = false;
      process.endComputation();
    }
    isComputing = newIsComputing;
  }

  private SqlException translateFailure(IOException failure) {
    if (failure instanceof ClosedByInterruptException) {
      return SqlException.ofCancellation();
    }
    return process.explainSocketFailure(failure, mayHaveEndedProcess);
  }

  /** Returns false if the query may still be running. */
  private boolean tryCloseSocket(SocketChannel openSocket) {
    try (openSocket) {
      requireNonNull(channel).awaitClose();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
