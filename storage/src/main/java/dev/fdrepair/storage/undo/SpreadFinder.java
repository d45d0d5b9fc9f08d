package dev.fdrepair.storage.undo;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.CellRewrite;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Finds one shard's rewrites that spread a load's values: the load put the new value into the row's
 * group, and without the load's rows and their copies, that value would not have outnumbered the
 * old one. The rows of the loads and files that have been undone before count as the load's. An
 * instance finds them once, on one thread.
 */
final class SpreadFinder {
  private static final int BATCH_HASH_COUNT = 1 << 16;

  private final UndoneLoad load;
  private final UnaryOperator<long[]> supportCounter;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Long2IntLinkedOpenHashMap indexesByHash = new Long2IntLinkedOpenHashMap();
  private final SetMultimap<List<Value>, LoggedCell> spreadByKey = LinkedHashMultimap.create();

  private final ListMultimap<List<Value>, RemovedSupport> supportByKey =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  /** The {@code count} rows of the load that had voted for a rewrite that stays. */
  record RemovedSupport(LoggedCell rewrite, long groupValue, long count) {}

  /** The caller may modify the maps. */
  record Result(
      SetMultimap<List<Value>, LoggedCell> spreadByKey,
      ListMultimap<List<Value>, RemovedSupport> supportByKey) {}

  /** One cell of a row in one pass's log. */
  record LoggedCell(long operationId, int column) {}

  private record Candidate(List<Value> key, LoggedCell rewrite, List<VoteGroups.Winner> winners) {}

  /**
   * {@code supportCounter} sums the counts of {@link SupportCounter} over all shards, for each
   * hash.
   */
  SpreadFinder(UndoneLoad load, UnaryOperator<long[]> supportCounter) {
    this.load = load;
    this.supportCounter = supportCounter;
  }

  Result findRewrites() {
    load.forEachLaterRewrite(this::addCandidate);
    resolveCandidates();
    return new Result(spreadByKey, supportByKey);
  }

  private void addCandidate(VoteGroups votes) {
    RewriteLog log = votes.pass().log();
    List<VoteGroups.Winner> winners = votes.listWinners();
    candidates.add(
        new Candidate(
            votes.rewrite().key(),
            new LoggedCell(log.getOperationId(), votes.rewrite().column()),
            winners));
    for (VoteGroups.Winner winner : winners) {
      long groupValue = winner.groupValue();
      indexesByHash.putIfAbsent(groupValue, indexesByHash.size());
      indexesByHash.putIfAbsent(SupportCounter.hashCopies(groupValue), indexesByHash.size());
      indexesByHash.putIfAbsent(
          SupportCounter.hashCopiesOfPass(groupValue, log.getOperationId()), indexesByHash.size());
    }
    if (Math.max(indexesByHash.size(), candidates.size()) >= BATCH_HASH_COUNT) {
      resolveCandidates();
    }
  }

  private void resolveCandidates() {
    long[] counts =
        indexesByHash.isEmpty()
            ? new long[0]
            : supportCounter.apply(indexesByHash.keySet().toLongArray());
    LongUnaryOperator counter = hash -> counts[indexesByHash.get(hash)];
    for (Candidate candidate : candidates) {
      for (VoteGroups.Winner winner : candidate.winners()) {
        long groupValue = winner.groupValue();
        long loadedCount = counter.applyAsLong(groupValue);
        long ownCopyCount =
            counter.applyAsLong(
                SupportCounter.hashCopiesOfPass(groupValue, candidate.rewrite().operationId()));
        // Those of the pass's own copies that exceed the other cells are from its earlier rounds,
        // and have voted.
        long copyCount =
            counter.applyAsLong(SupportCounter.hashCopies(groupValue))
                - Math.min(ownCopyCount, winner.otherCellCount());
        if (loadedCount == 0) {
          continue;
        }
        long missingCount = winner.lead() - loadedCount - copyCount;
        if (missingCount <= 0 || countRemovedSupport(candidate, groupValue) >= missingCount) {
          spreadByKey.put(candidate.key(), candidate.rewrite());
        } else {
          supportByKey.put(
              candidate.key(), new RemovedSupport(candidate.rewrite(), groupValue, loadedCount));
        }
      }
    }
    candidates.clear();
    indexesByHash.clear();
  }

  /** Sums the {@link RemovedSupport} of the earlier undos. */
  private long countRemovedSupport(Candidate candidate, long groupValue) {
    return load.getLaterLogs().stream()
        .filter(later -> later.log().getOperationId() > candidate.rewrite().operationId())
        .flatMap(later -> later.log().findEntries(candidate.key()).stream())
        .map(LogEntry::rewrite)
        .filter(entry ->
            entry.reason() == RewriteReason.UNDO_SUPPORT
                && entry.classId() == candidate.rewrite().operationId()
                && entry.decisionId() == groupValue)
        .mapToLong(CellRewrite::spreadEditTime)
        .sum();
  }
}
