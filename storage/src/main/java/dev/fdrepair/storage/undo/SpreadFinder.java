package dev.fdrepair.storage.undo;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.CellRewrite;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds one shard's rewrites that spread a load's values: the load put the new value into the row's
 * group, and without the load's rows and their copies, that value would not have outnumbered the
 * old one. An instance finds them once, on one thread.
 */
final class SpreadFinder {
  private static final int BATCH_HASH_COUNT = 1 << 16;

  private final UndoneLoad load;
  private final UnaryOperator<long[]> supportCounter;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Long2IntLinkedOpenHashMap indexesByHash = new Long2IntLinkedOpenHashMap();
  private final SetMultimap<List<Value>, LoggedCell> spreadByKey = LinkedHashMultimap.create();

  /** One cell of a row in one pass's log. */
  record LoggedCell(long operationId, int column) {}

  /** {@code lead} is the number of cells by which the new value outnumbered the old one. */
  private record Candidate(List<Value> key, LoggedCell rewrite, long lead, long[] groupValues) {}

  /**
   * {@code supportCounter} sums the counts of {@link SupportCounter} over all shards, for each
   * hash.
   */
  SpreadFinder(UndoneLoad load, UnaryOperator<long[]> supportCounter) {
    this.load = load;
    this.supportCounter = supportCounter;
  }

  SetMultimap<List<Value>, LoggedCell> findRewrites() {
    load.forEachLaterVote(this::addCandidate);
    resolveCandidates();
    return spreadByKey;
  }

  private void addCandidate(RewriteLog log, CellRewrite vote) {
    long[] groupValues = load.hashGroupValues(vote);
    long lead = countVotes(vote, vote.newValue()) - Math.max(1, countVotes(vote, vote.oldValue()));
    candidates.add(
        new Candidate(
            vote.key(), new LoggedCell(log.getOperationId(), vote.column()), lead, groupValues));
    for (long groupValue : groupValues) {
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
      for (long groupValue : candidate.groupValues()) {
        long loadedCount = counter.applyAsLong(groupValue);
        long copyCount =
            counter.applyAsLong(SupportCounter.hashCopies(groupValue))
                - counter.applyAsLong(
                    SupportCounter.hashCopiesOfPass(groupValue, candidate.rewrite().operationId()));
        if (loadedCount > 0 && loadedCount + copyCount >= candidate.lead()) {
          spreadByKey.put(candidate.key(), candidate.rewrite());
        }
      }
    }
    candidates.clear();
    indexesByHash.clear();
  }

  private static long countVotes(CellRewrite vote, @Nullable Value value) {
    return vote.explanation().topValues().stream()
        .filter(count -> Objects.equals(count.value(), value))
        .mapToLong(ValueCount::count)
        .sum();
  }
}
