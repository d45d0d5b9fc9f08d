package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Aggregates lists of records by key, where the result needs all of a key's records at once. */
final class KeyedAggregation {
  private KeyedAggregation() {}

  private static final class OwnedKey<T> {
    List<T> records = new ArrayList<>(2);
  }

  /**
   * Replaces each list by what {@code aggregator} returns, at the key's owner, for the records of
   * all workers. It takes two rounds. Collective.
   *
   * @param aggregator may modify its list, whose order depends on the placement
   */
  static <T> void aggregateByKey(
      Exchange exchange,
      RecordCodec<List<T>> codec,
      Map<Value, List<T>> recordsByKey,
      BiFunction<Value, List<T>, List<T>> aggregator) {
    var outbox = new Outbox(exchange);
    recordsByKey.forEach((key, records) -> {
      MessageWriter writer = outbox.getWriter(Reduction.getOwner(key, exchange));
      writer.writeValue(key);
      codec.encoder().accept(records, writer);
    });
    Map<Value, OwnedKey<T>> ownedKeys = new HashMap<>();
    List<OwnedKey<T>> requests = new ArrayList<>();
    var senders = new IntArrayList();
    outbox.exchangeRecords((reader, sender) -> {
      OwnedKey<T> owned =
          ownedKeys.computeIfAbsent(reader.readNonNullValue(), _ -> new OwnedKey<>());
      owned.records.addAll(codec.decoder().apply(reader));
      requests.add(owned);
      senders.add(sender);
    });
    ownedKeys.forEach((key, owned) -> owned.records = aggregator.apply(key, owned.records));
    for (int i = 0; i < requests.size(); i++) {
      codec.encoder().accept(requests.get(i).records, outbox.getWriter(senders.getInt(i)));
    }
    // An owner replies in the order of the requests, so a reply does not repeat its key.
    MessageReader[] replies = outbox.exchangeMessages();
    recordsByKey.replaceAll(
        (key, _) -> codec.decoder().apply(replies[Reduction.getOwner(key, exchange)]));
  }
}
