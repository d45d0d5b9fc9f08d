package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.Screen;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.ObjIntConsumer;

/**
 * Answers one call's lookups in a grouping that has no index. The keys go to their owners, which
 * broadcast them as a filter. Every worker scans its rows for them, and the owners add up the
 * matches. The methods are declared in the order of their calls, with one round between each two.
 */
final class ScanCounter {
  private final GroupingContext context;
  private final Requester requester;
  private final Resolver resolver;
  private long globalLookupCount;

  ScanCounter(Worker worker, LookupBatch batch, Grouping grouping) {
    var format =
        TallyFormat.create(
            worker.table().getRuleSet(), grouping.getTrusts(), grouping.getValueColumns());
    context = new GroupingContext(worker, grouping, format);
    requester = new Requester(context, batch);
    resolver = new Resolver(context);
  }

  Channel getChannel() {
    return context.getChannel();
  }

  /** Passes each of this worker's lookups to {@code consumer} with its owner, and counts them. */
  int emitLookups(ObjIntConsumer<CountMessage> consumer) {
    requester.emitLookups(
        context.getGrouping(), lookup -> consumer.accept(lookup, findOwner(lookup)));
    return requester.getLookupCount();
  }

  /**
   * Broadcasts the key hashes of the lookups that this worker owns.
   *
   * @param lookupCount the number of lookups of all workers
   */
  void broadcastKeys(MessageReader ownedLookups, long lookupCount) {
    globalLookupCount = lookupCount;
    var keyHashes = new LongOpenHashSet();
    CountMessage.readAll(
        ownedLookups,
        lookup -> {
          keyHashes.add(context.hashKey(lookup.key()));
          resolver.handleRequest(lookup);
        });
    createKeyExchange().broadcastKeys(keyHashes);
  }

  /** Counts the matching snapshot rows, then replaces each rewritten row by its current version. */
  void sendMatches(Screen screen) {
    KeyFilter filter = createKeyExchange().receiveFilter();
    var updates =
        new UpdateBuilder(context, null, update -> context.sendMessage(findOwner(update), update));
    updates.addTuples(
        screen.countTuples(context.getProjection(), context.getTallyFormat(), filter::containsKey));
    updates.moveChangedRows(
        ChangeLog.SNAPSHOT_VERSION, key -> filter.containsKey(context.hashKey(key)));
  }

  void sendAnswers() {
    context.receiveMessages((update, _) -> resolver.handleRequest(update));
    resolver.answerLookups();
  }

  void receiveAnswers() {
    context.receiveMessages((answer, _) -> requester.handleAnswer(answer));
  }

  private KeyExchange createKeyExchange() {
    return new KeyExchange(context.getWorker(), context.getChannel(), globalLookupCount);
  }

  private int findOwner(CountMessage request) {
    return context.getOwner(context.hashKey(request.key()));
  }
}
