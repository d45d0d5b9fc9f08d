package dev.fdrepair.repair.count;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.CountMessage.Answer;
import dev.fdrepair.repair.count.CountMessage.Lookup;
import dev.fdrepair.repair.count.CountMessage.Request;
import dev.fdrepair.repair.screen.KeyFilter;
import dev.fdrepair.repair.screen.Projection;
import dev.fdrepair.repair.screen.Screen;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.Channel;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Answers one call's lookups in a grouping that has no index. The keys are broadcast as a filter,
 * every worker scans its rows for them, and each key's owner adds up the matches.
 */
final class ScanCounter {
  private final GroupingContext context;
  private final Requester requester;
  private final Resolver resolver;

  private ScanCounter(Worker worker, LookupBatch batch, int groupingNumber) {
    Grouping grouping = batch.getGroupings().get(groupingNumber);
    var format =
        TallyFormat.create(
            worker.table().getRuleSet(), grouping.getTrusts(), grouping.getValueColumns());
    context = new GroupingContext(worker, grouping, format);
    requester = new Requester(context, batch, groupingNumber);
    resolver = new Resolver(context);
  }

  /**
   * Sets the summaries of the keys with these grouping numbers. A collective call of four rounds.
   */
  static void answerLookups(
      Worker worker, Screen screen, LookupBatch batch, List<Integer> groupingNumbers) {
    List<ScanCounter> counters =
        worker.mapInParallel(groupingNumbers, number -> new ScanCounter(worker, batch, number));
    List<KeyFilter> filters =
        KeyFilter.shareKeys(worker, worker.mapInParallel(counters, ScanCounter::sendLookups));
    worker
        .scheduler()
        .runInParallel(counters.size(), i -> counters.get(i).sendMatches(screen, filters.get(i)));
    List<Channel> channels =
        counters.stream().map(counter -> counter.context.getChannel()).toList();
    Channel.exchangeMessages(worker.exchange(), channels);
    worker.runInParallel(counters, ScanCounter::sendAnswers);
    Channel.exchangeMessages(worker.exchange(), channels);
    worker.runInParallel(counters, ScanCounter::receiveAnswers);
  }

  /** Returns the hashes of the keys. */
  private LongSet sendLookups() {
    var keyHashes = new LongOpenHashSet();
    for (Lookup lookup : requester.getLookups()) {
      keyHashes.add(context.hashKey(lookup.key()));
      sendToOwner(lookup);
    }
    return keyHashes;
  }

  /** Counts the matching snapshot rows, then replaces each rewritten row by its current version. */
  private void sendMatches(Screen screen, KeyFilter filter) {
    Projection projection = context.getProjection();
    var updates = new UpdateBuilder(context);
    updates.addTuples(screen.countTuples(projection, context.getTallyFormat(), filter), null);
    WorkingTable table = context.getWorker().table();
    context.readRows(
        context.getValueColumns(),
        Ints.asList(table.findRewrittenRows(projection.getColumns())),
        row -> row,
        (row, snapshotCells) -> {
          if (isMatch(snapshotCells, filter)) {
            updates.countRow(row, snapshotCells, -1);
          }
          RowCells currentCells = table.applyPatch(row, snapshotCells);
          if (isMatch(currentCells, filter)) {
            updates.countRow(row, currentCells, 1);
          }
        });
    updates.buildUpdates().forEach(this::sendToOwner);
  }

  private void sendAnswers() {
    context.receiveMessages((request, _) -> resolver.handleRequest((Request) request));
    resolver.answerLookups(requester.getCallGroupings());
  }

  private void receiveAnswers() {
    context.receiveMessages((answer, _) -> requester.handleAnswer((Answer) answer));
  }

  private boolean isMatch(RowCells row, KeyFilter filter) {
    List<Value> key = context.findKeyValues(row);
    return key != null && filter.containsKey(context.hashKey(Tuple.ofKey(key)));
  }

  private void sendToOwner(Request request) {
    context.sendMessage(context.getOwner(context.hashKey(request.key())), request);
  }
}
