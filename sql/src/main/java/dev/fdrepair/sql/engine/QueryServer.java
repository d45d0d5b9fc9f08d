package dev.fdrepair.sql.engine;

import com.google.common.base.Ascii;
import dev.fdrepair.sql.type.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.duckdb.DuckDBDataChunkReader;

/** The engine's side of one query's socket. It runs the query on its own thread. */
record QueryServer(Database database, SocketChannel socket, Map<Integer, Execution> executionsById)
    implements Runnable {
  /** An error's message can quote a value of any length, which the node would have to hold. */
  private static final int MAX_MESSAGE_LENGTH = 16 << 10;

  @Override
  public void run() {
    try (socket) {
      var channel = new EngineChannel(socket);
      try {
        runQuery(channel);
        channel.writeMessage(EngineMessage.END);
      } catch (NodeConnection.NodeFailureException _) {
        channel.writeMessage(EngineMessage.NODE_FAILURE);
      } catch (UncheckedIOException failure) {
        throw failure.getCause();
      } catch (RuntimeException failure) {
        sendFailure(channel, SqlException.from(failure));
      } catch (OutOfMemoryError _) {
        sendFailure(channel, database.getLimits().createResidentMemoryError());
      }
      channel.sendMessages();
      // The node may still be sending a batch, and reads the failure only afterwards.
      channel.awaitClose();
    } catch (IOException _) {
      // The node has closed the query.
    }
  }

  private void runQuery(EngineChannel channel) throws IOException {
    int queryId = channel.readInt();
    String sql = channel.readText();
    String timeZone = channel.readText();
    Map<Integer, Integer> columnCountsByInput = new HashMap<>();
    for (int count = channel.readInt(); count > 0; count--) {
      columnCountsByInput.put(channel.readInt(), channel.readInt());
    }
    try (var execution =
        new Execution(database, sql, columnCountsByInput, new NodeConnection(channel))) {
      executionsById.put(queryId, execution);
      // This fails if the node has cancelled the query before its id was known here.
      channel.writeMessage(EngineMessage.ACCEPTED);
      channel.sendMessages();
      execution.start(timeZone);
      sendRows(channel, List.of(), 0);
      for (DuckDBDataChunkReader chunk; (chunk = execution.readChunk()) != null; ) {
        sendRows(channel, TextReader.createReaders(chunk), (int) chunk.rowCount());
      }
    } finally {
      executionsById.remove(queryId);
    }
  }

  /** Returns when the node has asked for further rows. */
  private static void sendRows(EngineChannel channel, List<TextReader> columns, int rowCount)
      throws IOException {
    channel.writeMessage(EngineMessage.ROWS);
    channel.writeInt(rowCount);
    channel.writeInt(columns.size());
    for (int row = 0; row < rowCount; row++) {
      for (TextReader column : columns) {
        column.sendCell(row, channel);
      }
    }
    var _ = channel.readMessage();
  }

  private static void sendFailure(EngineChannel channel, SqlException error) throws IOException {
    if (channel.isInMessage()) {
      throw new IOException(error);
    }
    channel.writeMessage(EngineMessage.FAILURE);
    channel.writeText(error.getState().name());
    channel.writeText(Ascii.truncate(error.getMessage(), MAX_MESSAGE_LENGTH, "..."));
  }
}
