package dev.fdrepair.sql.engine;

import com.google.common.collect.AbstractIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The requests of one query in the engine's process to its node. */
final class NodeConnection {
  private final EngineChannel channel;
  private int readerCount;

  /** A function has failed in the node, which keeps the exception. */
  static final class NodeFailureException extends RuntimeException {}

  NodeConnection(EngineChannel channel) {
    this.channel = channel;
  }

  /** Opens the input when its first batch is needed. The node closes it. */
  Iterator<BatchReader.Batch> readInput(int index, List<Integer> columns) {
    return new AbstractIterator<>() {
      private final Queue<BatchReader.Batch> receivedBatches = new ArrayDeque<>();
      private int readerNumber = -1;

      @Override
      protected BatchReader.@Nullable Batch computeNext() {
        try {
          if (readerNumber < 0) {
            readerNumber = readerCount++;
            channel.writeMessage(EngineMessage.OPEN_INPUT);
            channel.writeInt(index);
            channel.writeIntegers(columns);
          }
          if (receivedBatches.isEmpty()) {
            channel.writeMessage(EngineMessage.READ_BATCH);
            channel.writeInt(readerNumber);
            while (channel.readMessage() == EngineMessage.BATCH) {
              receivedBatches.add(channel.readBatch());
            }
          }
          return receivedBatches.isEmpty() ? endOfData() : receivedBatches.remove();
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    };
  }

  /** Returns the result of the session's function {@code name} for each list of arguments. */
  List<@Nullable String> callFunction(String name, List<List<String>> argumentLists) {
    try {
      channel.writeMessage(EngineMessage.CALL_FUNCTION);
      channel.writeText(name);
      channel.writeInt(argumentLists.size());
      for (List<String> arguments : argumentLists) {
        channel.writeInt(arguments.size());
        for (String argument : arguments) {
          channel.writeText(argument);
        }
      }
      List<@Nullable String> results = new ArrayList<>();
      while (results.size() < argumentLists.size()) {
        if (channel.readMessage() == EngineMessage.NODE_FAILURE) {
          throw new NodeFailureException();
        }
        results.add(channel.readNullableText());
      }
      return results;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
