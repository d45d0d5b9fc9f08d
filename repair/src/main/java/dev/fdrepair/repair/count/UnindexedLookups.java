package dev.fdrepair.repair.count;

import com.google.common.collect.Lists;
import dev.fdrepair.repair.screen.Screen;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs the {@link ScanCounter}s of one call in four rounds, which it shares with the indexed
 * lookups. The pass task owns it.
 *
 * <p>In the first round the workers do not know each other's groupings yet. A message then is a
 * sequence of records: a grouping as a byte string, a count, and lookups as a byte string. Each
 * worker announces each of its groupings to all others, in a record with its total count of
 * lookups. A record that has lookups has the count 0. Afterwards every grouping has a channel of
 * its own.
 */
final class UnindexedLookups {
  private final Screen screen;
  private final Worker worker;
  private final LookupBatch batch;
  private final Channel requestChannel = new Channel();
  private final Map<Grouping, ScanCounter> countersByGrouping = new HashMap<>();

  /** The counters of all workers' groupings, in the same order on all workers. */
  private List<ScanCounter> counters = List.of();

  private Round nextRound = Round.LOOKUPS;

  private enum Round {
    LOOKUPS,
    KEY_FILTERS,
    MATCHES,
    ANSWERS,
    NONE
  }

  /** What the first round has brought for one grouping. */
  private static final class Requests {
    final MessageWriter ownedLookups = new MessageWriter();
    long globalLookupCount;
  }

  /** Writes the keys of {@code batch} that have one of {@code groupings} into the first round. */
  UnindexedLookups(Screen screen, LookupBatch batch, List<Grouping> groupings) {
    this.screen = screen;
    this.batch = batch;
    worker = screen.getWorker();
    groupings.forEach(this::sendLookups);
  }

  /** Whether all answers have arrived. It is equal on all workers. */
  boolean isFinished() {
    return nextRound == Round.NONE;
  }

  /** Returns the channels of the next round. */
  List<Channel> getChannels() {
    return nextRound == Round.LOOKUPS
        ? List.of(requestChannel)
        : Lists.transform(counters, ScanCounter::getChannel);
  }

  /** Handles the messages of the last round. */
  void receiveMessages() {
    nextRound =
        switch (nextRound) {
          case LOOKUPS -> {
            receiveLookups();
            yield counters.isEmpty() ? Round.NONE : Round.KEY_FILTERS;
          }
          case KEY_FILTERS -> {
            worker.runInParallel(counters, counter -> counter.sendMatches(screen));
            yield Round.MATCHES;
          }
          case MATCHES -> {
            worker.runInParallel(counters, ScanCounter::sendAnswers);
            yield Round.ANSWERS;
          }
          case ANSWERS -> {
            worker.runInParallel(counters, ScanCounter::receiveAnswers);
            yield Round.NONE;
          }
          case NONE -> Round.NONE;
        };
  }

  private void sendLookups(Grouping grouping) {
    byte[] encodedGrouping = GroupingCodec.encodeGrouping(grouping);
    var lookupsByOwner = new Int2ObjectOpenHashMap<MessageWriter>();
    int lookupCount =
        getCounter(grouping)
            .emitLookups((lookup, owner) ->
                lookup.writeTo(lookupsByOwner.computeIfAbsent(owner, _ -> new MessageWriter())));
    lookupsByOwner.forEach((owner, lookups) ->
        writeRecord(requestChannel.getWriter(owner), encodedGrouping, 0, lookups.asSlice()));
    writeRecord(requestChannel.getBroadcastWriter(), encodedGrouping, lookupCount, ByteSlice.EMPTY);
  }

  private static void writeRecord(
      MessageWriter writer, byte[] grouping, int lookupCount, ByteSlice lookups) {
    writer.writeByteString(grouping);
    writer.writeVarint(lookupCount);
    writer.writeByteString(lookups);
  }

  private void receiveLookups() {
    Map<byte[], Requests> requestsByGrouping = new TreeMap<>(Arrays::compare);
    requestChannel.readMessages((reader, _) -> {
      while (reader.hasRemaining()) {
        Requests requests =
            requestsByGrouping.computeIfAbsent(reader.readByteString(), _ -> new Requests());
        requests.globalLookupCount += reader.readVarint();
        requests.ownedLookups.writeRawBytes(reader.readSlice());
      }
    });
    counters = new ArrayList<>();
    requestsByGrouping.forEach((grouping, requests) -> {
      ScanCounter counter = getCounter(GroupingCodec.decodeGrouping(ByteSlice.of(grouping)));
      counter.broadcastKeys(
          requests.ownedLookups.asSlice().openReader(), requests.globalLookupCount);
      counters.add(counter);
    });
  }

  private ScanCounter getCounter(Grouping grouping) {
    return countersByGrouping.computeIfAbsent(
        grouping, _ -> new ScanCounter(worker, batch, grouping));
  }
}
