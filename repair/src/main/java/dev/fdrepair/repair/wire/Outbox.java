package dev.fdrepair.repair.wire;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;

/**
 * Collects one round's records for each destination worker, within the job's memory. Not
 * thread-safe.
 */
public final class Outbox {
  private final Exchange exchange;
  private final MemoryAccount memory;
  private final MessageWriter[] writers;

  public Outbox(Exchange exchange) {
    this.exchange = exchange;
    memory = exchange.getMemory().openChild();
    writers = new MessageWriter[exchange.getWorkerCount()];
    Arrays.setAll(writers, _ -> new MessageWriter(memory));
  }

  /** Returns a writer that is valid until the next round. */
  public MessageWriter getWriter(int destination) {
    return writers[destination];
  }

  /** Runs the round, empties this outbox, and returns a reader of each sender's message. */
  public MessageReader[] exchangeMessages() {
    return exchangeMessages(exchange::exchangeAll);
  }

  /** Runs the round by calling {@code round} instead of {@link Exchange#exchangeAll}. */
  public MessageReader[] exchangeMessages(UnaryOperator<byte[][]> round) {
    var outgoing = new byte[writers.length][];
    for (int destination = 0; destination < writers.length; destination++) {
      memory.reserveBytes(writers[destination].getSize());
      outgoing[destination] = writers[destination].toByteArray();
      writers[destination] = new MessageWriter(memory);
    }
    memory.resizeTo(Arrays.stream(outgoing).mapToLong(message -> message.length).sum());
    byte[][] incoming = round.apply(outgoing);
    memory.resizeTo(0);
    return Arrays.stream(incoming).map(MessageReader::new).toArray(MessageReader[]::new);
  }

  /** Runs the round, then calls {@code recordReader} with each record's reader and sender. */
  public void exchangeRecords(ObjIntConsumer<MessageReader> recordReader) {
    MessageReader[] readers = exchangeMessages();
    for (int sender = 0; sender < readers.length; sender++) {
      while (readers[sender].hasRemaining()) {
        recordReader.accept(readers[sender], sender);
      }
    }
  }
}
