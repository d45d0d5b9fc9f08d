package dev.fdrepair.server.pass;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.ReviewReader;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.operation.Stager;
import dev.fdrepair.server.operation.StagingAttempt;
import dev.fdrepair.sql.session.Result;
import dev.fdrepair.storage.review.DecisionSelector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stages like {@code undoStager}, and counts what a reject removes from a dry run. The table's lock
 * keeps two rejects from counting one decision.
 */
public record ReviewStager(Stager undoStager, FdRepairClient client) implements Stager {
  private static final int MAX_BATCH_KEY_BYTES = 512 << 10;

  @Override
  public Result stageChange(StagingAttempt attempt) {
    Result result = undoStager.stageChange(attempt);
    Review review = attempt.operation().getReview();
    if (!review.getOfDryRun()) {
      return result;
    }
    PassLog log =
        PassLog.openLog(
            client, client.openTable(attempt.operation().getTable().getName()), review.getPass());
    ReviewReader reader = log.table().getReviewReader();
    var selector =
        new DecisionSelector(
            Set.copyOf(review.getDecisionIdsList()),
            review.hasMaxConfidence() ? review.getMaxConfidence() : Float.NaN);
    RewriteStatistics counts = countRewrites(log, selector, attempt.cancellation());
    for (DecisionRecord decision :
        review.hasMaxConfidence()
            ? reader.readDecisions(log.pass(), review.getMaxConfidence())
            : reader.findDecisions(log.pass(), selector.ids())) {
      if (decision.getRewrites() > 0) {
        counts.countDecision(decision);
      }
    }
    return Result.forCommit(PassStatistics.newBuilder().setRemoved(counts.toStatistics()).build());
  }

  private static RewriteStatistics countRewrites(
      PassLog log, DecisionSelector selector, Cancellation cancellation) {
    var counts = new RewriteStatistics(log.table().getSchema(), log.rules());
    boolean hasSources =
        !log.pass().getStatistics().getSourceColumn().isEmpty() && log.pass().getSnapshotRetained();
    Map<Key, Long> countsByKey = new LinkedHashMap<>();
    long keyBytes = 0;
    for (RewriteEntry entry :
        log.table().getRewriteLog().readRewrites(log.pass(), selector.ids())) {
      cancellation.throwIfCancelled();
      if (!selector.containsDecision(entry.decisionId(), entry.confidence())) {
        continue;
      }
      counts.countRewrite(entry.ruleIndex(), entry.column(), entry.reason());
      if (hasSources) {
        countsByKey.merge(entry.key(), 1L, Long::sum);
        keyBytes += entry.key().values().stream().mapToLong(Value::getLength).sum();
      }
      if (countsByKey.size() == RowLimits.MAX_KEYS_PER_REQUEST || keyBytes >= MAX_BATCH_KEY_BYTES) {
        countSources(log, countsByKey, counts);
        countsByKey.clear();
        keyBytes = 0;
      }
    }
    if (!countsByKey.isEmpty()) {
      countSources(log, countsByKey, counts);
    }
    return counts;
  }

  private static void countSources(
      PassLog log, Map<Key, Long> countsByKey, RewriteStatistics counts) {
    try (TableView snapshot = log.table().openBeforePass(log.pass().getNumber())) {
      snapshot
          .getAll(List.copyOf(countsByKey.keySet()), log.pass().getStatistics().getSourceColumn())
          .forEach((key, row) ->
              counts.countSource(row.values().getFirst(), countsByKey.getOrDefault(key, 0L)));
    }
  }
}
