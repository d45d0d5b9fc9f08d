package dev.fdrepair.repair.collective;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.ObjIntConsumer;

/**
 * Combines the records of all workers, either into one record or into one per key. A key's
 * <em>owner</em> is the worker that its hash selects; keys are compared as exact bytes.
 *
 * @param combiner an associative and commutative function that does not modify its arguments
 */
public record Reduction<T>(RecordCodec<T> codec, BinaryOperator<T> combiner) {
  /** Returns the index of the worker that owns {@code key}. */
  public static int getOwner(Value key, Exchange exchange) {
    return exchange.getOwner(Hashes.mixBits(key.hashCode()));
  }

  /** Returns the combination of every worker's {@code contribution}, in one round. */
  public T reduceAll(Exchange exchange, T contribution) {
    return codec.decodeRecord(
        exchange.reduceAll(codec.encodeRecord(contribution), this::combineMessages));
  }

  byte[] combineMessages(byte[] left, byte[] right) {
    return codec.encodeRecord(combiner.apply(codec.decodeRecord(left), codec.decodeRecord(right)));
  }

  /** Returns the combined record of each key that this worker owns, in one round. */
  public Map<Value, T> reduceAtOwners(Exchange exchange, Map<Value, T> contributions) {
    return sendToOwners(exchange, contributions, (_, _) -> {});
  }

  /** Replaces each of {@code records} with the combined record of its key, in two rounds. */
  public void reduceByKey(Exchange exchange, Map<Value, T> records) {
    List<Value> receivedKeys = new ArrayList<>();
    var senders = new IntArrayList();
    Map<Value, T> combined =
        sendToOwners(
            exchange,
            records,
            (key, sender) -> {
              receivedKeys.add(key);
              senders.add(sender);
            });
    var outbox = new Outbox(exchange);
    for (int i = 0; i < receivedKeys.size(); i++) {
      T record = Objects.requireNonNull(combined.get(receivedKeys.get(i)));
      codec.encoder().accept(record, outbox.getWriter(senders.getInt(i)));
    }
    // An owner replies in the order of the requests, so a reply does not repeat its key.
    MessageReader[] replies = outbox.exchangeMessages();
    for (Map.Entry<Value, T> entry : records.entrySet()) {
      entry.setValue(codec.decoder().apply(replies[getOwner(entry.getKey(), exchange)]));
    }
  }

  private Map<Value, T> sendToOwners(
      Exchange exchange, Map<Value, T> contributions, ObjIntConsumer<Value> senderListener) {
    var outbox = new Outbox(exchange);
    for (Map.Entry<Value, T> entry : contributions.entrySet()) {
      MessageWriter writer = outbox.getWriter(getOwner(entry.getKey(), exchange));
      writer.writeValue(entry.getKey());
      codec.encoder().accept(entry.getValue(), writer);
    }
    Map<Value, T> combined = new HashMap<>();
    outbox.exchangeRecords((reader, sender) -> {
      Value key = reader.readNonNullValue();
      combined.merge(key, codec.decoder().apply(reader), combiner);
      senderListener.accept(key, sender);
    });
    return combined;
  }
}
