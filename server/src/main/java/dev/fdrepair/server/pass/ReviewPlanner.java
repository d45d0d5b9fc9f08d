package dev.fdrepair.server.pass;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.Loads;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.load.proto.LoadUndo;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Validates a reject or a deletion of exceptions against the shards, and completes its {@link
 * Review} for the controller. Thread-safe.
 */
final class ReviewPlanner {
  /** The ids are part of every step of the operation, on every shard. */
  private static final int MAX_DECISION_COUNT = 1_000;

  /** The controller's leader reads the rejected rewrites within one request. */
  private static final int MAX_CELL_COUNT = 100_000;

  private static final int MAX_BATCH_KEY_BYTES = 512 << 10;

  private final FdRepairClient client;

  ReviewPlanner(FdRepairClient client) {
    this.client = client;
  }

  /** Blocks. Throws NOT_FOUND if an id is unknown. */
  Review planReview(String tableName, Review requested) {
    if (requested.hasLoadUndo()) {
      return Review.newBuilder()
          .setLoadUndo(planLoadUndo(tableName, requested.getLoadUndo()))
          .build();
    }
    Set<Long> ids = new LinkedHashSet<>(requested.getDecisionIdsList());
    if (ids.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "expected at least one decision id");
    }
    RowLimits.checkLimit("the number of ids", ids.size(), MAX_DECISION_COUNT);
    Table table = client.openTable(tableName);
    Review.Builder review = Review.newBuilder().setPass(requested.getPass()).addAllDecisionIds(ids);
    if (requested.getPass() == 0) {
      checkIdsExist(
          ids,
          table.getReviewReader().findExceptionIds(ids),
          "table \"" + tableName + "\" has no exception");
      return review.build();
    }
    PassLog log = PassLog.openLog(client, table, requested.getPass());
    List<DecisionRecord> decisions = findRejectableDecisions(log, ids);
    if (log.pass().getState() == Pass.State.DRY_RUN) {
      RewriteStatistics counts = countRewrites(log, ids);
      decisions.forEach(counts::countDecision);
      review.setRemovedStatistics(counts.toStatistics());
    }
    return review.putAllDeterminants(ReviewMessages.encodeDeterminants(log.rules())).build();
  }

  /** Adds the columns of the rules under which passes may have spread the load's values. */
  private LoadUndo.Builder planLoadUndo(String tableName, LoadUndo requested) {
    AdminClient admin = client.getAdminClient();
    TableDescriptor table = admin.getTable(tableName);
    LoadRecord load =
        Loads.getLoad(tableName, admin.getLoadHistory(tableName), requested.getLoad());
    return requested.toBuilder()
        .clearDependencies()
        .addAllDependencies(
            IntStream.rangeClosed(Math.max(1, load.getRulesVersion()), table.getRulesVersion())
                .mapToObj(version -> admin.readRules(table, version))
                .flatMap(List::stream)
                .map(rule ->
                    LoadUndo.Dependency.newBuilder()
                        .addAllDeterminant(rule.determinant())
                        .setDependent(rule.dependent())
                        .build())
                .distinct()
                .toList());
  }

  private static List<DecisionRecord> findRejectableDecisions(PassLog log, Set<Long> ids) {
    List<DecisionRecord> decisions = log.table().getReviewReader().findDecisions(log.pass(), ids);
    checkIdsExist(
        ids,
        Lists.transform(decisions, DecisionRecord::getId),
        "pass " + log.pass().getNumber() + " has no decision");
    for (DecisionRecord decision : decisions) {
      if (decision.getRewrites() == 0) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "decision "
                + PassLog.formatId(decision.getId())
                + " was withheld, so it has no rewrites to reject");
      }
    }
    RowLimits.checkLimit(
        "the number of rejected cells",
        decisions.stream().mapToLong(DecisionRecord::getRewrites).sum(),
        MAX_CELL_COUNT);
    return decisions;
  }

  private static void checkIdsExist(Set<Long> ids, List<Long> existingIds, String problem) {
    Set<Long> unknownIds = Sets.difference(ids, Set.copyOf(existingIds));
    if (!unknownIds.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND, problem + " " + PassLog.formatId(unknownIds.iterator().next()));
    }
  }

  private static RewriteStatistics countRewrites(PassLog log, Set<Long> ids) {
    var counts = new RewriteStatistics(log.table().getSchema(), log.rules());
    boolean hasSources =
        !log.pass().getStatistics().getSourceColumn().isEmpty() && log.pass().getSnapshotRetained();
    Map<Key, Long> countsByKey = new LinkedHashMap<>();
    long keyBytes = 0;
    for (RewriteEntry entry : log.table().getRewriteLog().readRewrites(log.pass(), ids)) {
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
