package dev.fdrepair.storage.undo;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one shard's rewrites that spread a load's values: the load put the new value into the row's
 * group, and without the load's rows and their copies, that value would not have outnumbered the
 * old one. The rows of the loads and files that have been undone before count as the load's.
 *
 * <p>A purge or a short history can hide the votes of some of the load's rows. A rewrite that these
 * can have decided is <em>doubtful</em>, unless other rows account for its votes. An instance finds
 * the rewrites once, on one thread.
 */
public final class SpreadFinder {
  private static final int BATCH_HASH_COUNT = 1 << 16;

  private final UndoneLoad load;
  private final SupportQueries queries;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Long2LongOpenHashMap countsByHash = new Long2LongOpenHashMap();
  private final LongSet requestedHashes = new LongLinkedOpenHashSet();
  private final List<Doubt> doubts = new ArrayList<>();
  private final List<WeightDoubt> weightDoubts = new ArrayList<>();
  private final LongSet doubtfulHashes = new LongLinkedOpenHashSet();
  private final SetMultimap<List<Value>, LoggedCell> spreadByKey = LinkedHashMultimap.create();

  private final ListMultimap<List<Value>, RemovedSupport> supportByKey =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  private long undecidedCount;

  /** The {@code count} rows of the load that had voted for a rewrite that stays. */
  record RemovedSupport(LoggedCell rewrite, long groupValue, long count) {}

  /**
   * The caller may modify the maps.
   *
   * @param undecidedCount the rewrites that stay although the load may have caused them
   */
  record Result(
      SetMultimap<List<Value>, LoggedCell> spreadByKey,
      ListMultimap<List<Value>, RemovedSupport> supportByKey,
      long undecidedCount) {}

  /** One cell of a row in one pass's log. */
  record LoggedCell(long operationId, int column) {}

  private record Candidate(
      List<Value> key,
      LoggedCell rewrite,
      @Nullable Value newValue,
      List<VoteGroups.Winner> winners) {}

  /**
   * A doubtful rewrite.
   *
   * @param requiredCount the independent rows that make the load's unknown votes too few
   * @param hasEvidence whether some row of the load is known to have had the group or the value
   */
  private record Doubt(Candidate candidate, long requiredCount, boolean hasEvidence) {}

  /** A rewrite that has spread a value, unless {@code hash} counts {@code requiredWeight}. */
  private record WeightDoubt(List<Value> key, LoggedCell rewrite, long hash, long requiredWeight) {}

  /** The known votes for one winner that a pass owed to the load's rows, and to their copies. */
  private record Votes(long loadedCount, long copyCount) {
    long getTotal() {
      return loadedCount + copyCount;
    }
  }

  SpreadFinder(UndoneLoad load, SupportQueries queries) {
    this.load = load;
    this.queries = queries;
  }

  /** Returns the groups and values of the doubtful rewrites. It belongs in a task. */
  public static HashCounts listDoubtfulHashes(UndoneLoad load, SupportQueries queries) {
    var finder = new SpreadFinder(load, queries);
    finder.examineRewrites();
    var hashes = new HashCounts(load.getFiles());
    finder.doubtfulHashes.forEach((long hash) -> hashes.add(hash, 1));
    hashes.finish();
    return hashes;
  }

  Result findRewrites() {
    examineRewrites();
    resolveDoubts();
    return new Result(spreadByKey, supportByKey, undecidedCount);
  }

  private void examineRewrites() {
    load.forEachLaterRewrite(this::addCandidate);
    resolveCandidates();
  }

  private void addCandidate(VoteGroups votes) {
    CellRewrite rewrite = votes.rewrite();
    var cell = new LoggedCell(votes.pass().log().getOperationId(), rewrite.column());
    List<VoteGroups.Winner> winners = votes.listWinners();
    candidates.add(new Candidate(rewrite.key(), cell, rewrite.newValue(), winners));
    for (VoteGroups.Winner winner : winners) {
      requestedHashes.add(winner.groupValue());
      requestedHashes.add(SupportHashes.hashCopies(winner.groupValue()));
      requestedHashes.add(SupportHashes.hashCopiesOfPass(winner.groupValue(), cell.operationId()));
    }
    if (Math.max(requestedHashes.size(), candidates.size()) >= BATCH_HASH_COUNT) {
      resolveCandidates();
    }
  }

  private void resolveCandidates() {
    if (candidates.isEmpty()) {
      return;
    }
    requestedHashes.add(SupportHashes.UNKNOWN_ROWS);
    fetchCounts();
    candidates.forEach(this::requestDetails);
    fetchCounts();
    candidates.forEach(this::resolveCandidate);
    candidates.clear();
    countsByHash.clear();
  }

  private void fetchCounts() {
    long[] hashes = requestedHashes.toLongArray();
    long[] counts = hashes.length == 0 ? hashes : queries.countSupport(hashes);
    for (int index = 0; index < hashes.length; index++) {
      if (counts[index] != 0) {
        countsByHash.put(hashes[index], counts[index]);
      }
    }
    requestedHashes.clear();
  }

  /** Only the rewrites in the groups of the load's rows need the times of their votes. */
  private void requestDetails(Candidate candidate) {
    for (VoteGroups.Winner winner : candidate.winners()) {
      if (countsByHash.get(winner.groupValue()) > 0) {
        hashDeletedVoters(candidate, winner).forEach(requestedHashes::add);
        hashLaterCopies(candidate, winner).forEach(requestedHashes::add);
      }
      if (countsByHash.get(SupportHashes.UNKNOWN_ROWS) > 0) {
        LongStream.concat(hashPartlyKnownVoters(winner), hashUnknownVoters(winner))
            .forEach(requestedHashes::add);
      }
    }
    if (requestedHashes.size() >= BATCH_HASH_COUNT) {
      fetchCounts();
    }
  }

  private void resolveCandidate(Candidate candidate) {
    boolean isSpread = false;
    Doubt doubt = null;
    for (VoteGroups.Winner winner : candidate.winners()) {
      Votes votes = countVotes(candidate, winner);
      long missingCount = winner.lead() - votes.getTotal();
      if (votes.getTotal() > 0) {
        missingCount -= missingCount > 0 ? countRemovedSupport(candidate, winner.groupValue()) : 0;
        if (missingCount <= 0 && !addWeightDoubt(candidate, winner, 1 - missingCount)) {
          isSpread = true;
          continue;
        }
        supportByKey.put(
            candidate.key(),
            new RemovedSupport(candidate.rewrite(), winner.groupValue(), votes.loadedCount()));
      }
      missingCount = Math.max(1, missingCount);
      long partlyKnownCount = sumCounts(hashPartlyKnownVoters(winner));
      if (partlyKnownCount + sumCounts(hashUnknownVoters(winner)) >= missingCount
          && winner.voteCount() >= votes.getTotal() + missingCount
          && (doubt == null || !doubt.hasEvidence())) {
        doubt =
            new Doubt(
                candidate,
                winner.voteCount() - votes.getTotal() - missingCount + 1,
                votes.getTotal() + partlyKnownCount > 0);
      }
    }
    if (isSpread) {
      spreadByKey.put(candidate.key(), candidate.rewrite());
    } else if (doubt != null) {
      addDoubt(doubt);
    }
  }

  private Votes countVotes(Candidate candidate, VoteGroups.Winner winner) {
    long groupValue = winner.groupValue();
    long loadedCount = countsByHash.get(groupValue);
    if (loadedCount == 0) {
      return new Votes(0, 0);
    }
    long ownCopyCount =
        countsByHash.get(
            SupportHashes.hashCopiesOfPass(groupValue, candidate.rewrite().operationId()));
    // Those of the pass's own copies that exceed the other cells are from its earlier rounds,
    // and have voted.
    return new Votes(
        loadedCount - sumCounts(hashDeletedVoters(candidate, winner)),
        countsByHash.get(SupportHashes.hashCopies(groupValue))
            - Math.min(ownCopyCount, winner.otherCellCount())
            - sumCounts(hashLaterCopies(candidate, winner)));
  }

  private LongStream hashDeletedVoters(Candidate candidate, VoteGroups.Winner winner) {
    return SupportHashes.hashDeletionsBefore(
        load, winner.groupValue(), candidate.rewrite().operationId());
  }

  private LongStream hashLaterCopies(Candidate candidate, VoteGroups.Winner winner) {
    long groupValue = winner.groupValue();
    long passId = candidate.rewrite().operationId();
    return countsByHash.get(SupportHashes.hashCopies(groupValue))
            == countsByHash.get(SupportHashes.hashCopiesOfPass(groupValue, passId))
        ? LongStream.empty()
        : load.getLaterMarkers().tailMap(passId, /* inclusive= */ false).keySet().stream()
            .mapToLong(laterId -> SupportHashes.hashCopiesOfPass(groupValue, laterId));
  }

  private static LongStream hashPartlyKnownVoters(VoteGroups.Winner winner) {
    return winner.partialHashes().stream().mapToLong(SupportHashes::hashUnknown);
  }

  private static LongStream hashUnknownVoters(VoteGroups.Winner winner) {
    return LongStream.of(
        SupportHashes.PURGED_ROWS, SupportHashes.hashUnknown(winner.dependency().hashRule()));
  }

  private long sumCounts(LongStream hashes) {
    return hashes.map(countsByHash::get).sum();
  }

  /** Returns whether the weights of independent rows may still supply {@code missingWeight}. */
  private boolean addWeightDoubt(
      Candidate candidate, VoteGroups.Winner winner, long missingWeight) {
    VoteGroups.Weights weights = winner.weights();
    if (weights == null || !hasDoubtCapacity()) {
      return false;
    }
    weightDoubts.add(
        new WeightDoubt(
            candidate.key(),
            candidate.rewrite(),
            weights.winnerHash(),
            missingWeight + weights.maxLoserWeight()));
    doubtfulHashes.add(weights.winnerHash());
    return true;
  }

  private boolean hasDoubtCapacity() {
    return Math.max(doubts.size() + weightDoubts.size(), doubtfulHashes.size())
        < queries.getMaxDoubtfulHashCount();
  }

  /** A rewrite that is no longer in effect needs no decision. */
  private void addDoubt(Doubt doubt) {
    Candidate candidate = doubt.candidate();
    MergedRow row = load.getSnapshot().findRowWithHistory(candidate.key());
    if (row == null
        || !Objects.equals(row.getValue(candidate.rewrite().column()), candidate.newValue())) {
      return;
    }
    if (!hasDoubtCapacity()) {
      undecidedCount++;
      return;
    }
    doubts.add(doubt);
    candidate.winners().forEach(winner -> doubtfulHashes.add(winner.groupValue()));
  }

  /** Without evidence, the missing votes can as well be those of other rows that are gone. */
  private void resolveDoubts() {
    if (doubtfulHashes.isEmpty()) {
      return;
    }
    long[] hashes = doubtfulHashes.toLongArray();
    var rowCounts = new Long2LongOpenHashMap(hashes, queries.countIndependentRows(hashes));
    weightDoubts.stream()
        .filter(doubt -> rowCounts.get(doubt.hash()) < doubt.requiredWeight())
        .forEach(doubt -> spreadByKey.put(doubt.key(), doubt.rewrite()));
    for (Doubt doubt : doubts) {
      Candidate candidate = doubt.candidate();
      long rowCount =
          candidate.winners().stream()
              .mapToLong(winner -> rowCounts.get(winner.groupValue()))
              .sum();
      if (rowCount >= doubt.requiredCount()
          || spreadByKey.containsEntry(candidate.key(), candidate.rewrite())) {
        continue;
      }
      if (doubt.hasEvidence()) {
        spreadByKey.put(candidate.key(), candidate.rewrite());
      } else {
        undecidedCount++;
      }
    }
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
