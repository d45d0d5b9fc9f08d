package dev.fdrepair.repair.wire;

import dev.fdrepair.core.exchange.Exchange;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Collects one round's records for each destination worker. Not thread-safe. */
public final class Outbox {
  private final Exchange exchange;
  private final MessageWriter[] writers;

  public Outbox(Exchange exchange) {
    this.exchange = exchange;
    writers = new MessageWriter[exchange.getWorkerCount()];
    Arrays.setAll(writers, _ -> new MessageWriter());
  }

  public MessageWriter getWriter(int destination) {
    return writers[destination];
  }

  /** Runs the round, empties this outbox, and returns a reader of each sender's message. */
  public MessageReader[] exchangeMessages() {
    var outgoing = new byte[writers.length][];
    Arrays.setAll(outgoing, destination -> writers[destination].drainBytes());
    return Arrays.stream(exchange.exchangeAll(outgoing))
        .map(MessageReader::new)
        .toArray(MessageReader[]::new);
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
