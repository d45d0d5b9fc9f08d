package dev.fdrepair.server.pass;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.ReviewQueue;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.Loads;
import dev.fdrepair.client.admin.Resolutions;
import dev.fdrepair.client.admin.proto.AcceptRequest;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.load.proto.LoadUndo;
import dev.fdrepair.client.table.GroupFilter;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSelector;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.storage.directory.Messages;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Validates a review against the shards, and completes its {@link Review} for the controller.
 * Thread-safe.
 */
final class ReviewPlanner {
  /** The ids are part of every step of the operation, on every shard. */
  private static final int MAX_DECISION_COUNT = 1_000;

  /** The key and the value of a resolution, which every step of the operation and its pass have. */
  private static final int MAX_RESOLUTION_BYTES = 4096;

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
    if (requested.hasResolution()) {
      return Review.newBuilder()
          .setResolution(planResolution(tableName, requested.getResolution()))
          .build();
    }
    if (requested.getDeletedResolution() != 0) {
      return Review.newBuilder().setDeletedResolution(requested.getDeletedResolution()).build();
    }
    if (requested.hasMaxConfidence()) {
      return planRejectUpTo(tableName, requested.getPass(), requested.getMaxConfidence());
    }
    Set<Long> ids = checkIds(requested.getDecisionIdsList());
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
    checkRejectable(findDecisions(log, ids));
    return review.putAllDeterminants(ReviewMessages.encodeDeterminants(log.rules())).build();
  }

  /**
   * Blocks. Throws NOT_FOUND if an id is unknown, and FAILED_PRECONDITION if its rewrites were
   * taken back.
   */
  void checkAcceptance(AcceptRequest request) {
    Set<Long> ids = checkIds(request.getDecisionIdsList());
    PassLog log = PassLog.openLog(client, client.openTable(request.getTable()), request.getPass());
    ReviewQueue queue = ReviewQueue.openQueue(client, log);
    for (DecisionRecord decision : findDecisions(log, ids)) {
      Optional<String> reversal = queue.findReversal(decision);
      if (reversal.isPresent()) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "decision %s %s, so nothing was accepted"
                .formatted(PassLog.formatId(decision.getId()), reversal.get()));
      }
    }
  }

  private static Set<Long> checkIds(List<Long> requestedIds) {
    Set<Long> ids = new LinkedHashSet<>(requestedIds);
    if (ids.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "expected at least one decision id");
    }
    RowLimits.checkLimit("the number of ids", ids.size(), MAX_DECISION_COUNT);
    return ids;
  }

  private Review planRejectUpTo(String tableName, int pass, float maxConfidence) {
    if (Float.isNaN(maxConfidence) || maxConfidence < 0 || maxConfidence > 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the maximum confidence must be from 0 to 1, but is " + maxConfidence);
    }
    PassLog log = PassLog.openLog(client, client.openTable(tableName), pass);
    // This throws for a pass that has no decisions.
    var _ = log.readDecisions(maxConfidence);
    return Review.newBuilder()
        .setPass(pass)
        .setMaxConfidence(maxConfidence)
        .putAllDeterminants(ReviewMessages.encodeDeterminants(log.rules()))
        .build();
  }

  private Resolution planResolution(String tableName, Resolution requested) {
    Table table = client.openTable(tableName);
    Schema schema = table.getSchema();
    RulesVersion current = client.getAdminClient().getRules(tableName);
    if (current.getVersion() == 0) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "table \"" + tableName + "\" has no rules; set them with `rules set`");
    }
    if (requested.getRulesVersion() != 0 && requested.getRulesVersion() != current.getVersion()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the rules have changed from version %d to %d, so nothing was resolved"
              .formatted(requested.getRulesVersion(), current.getVersion()));
    }
    RuleSet rules =
        RulesParser.parseRules(ControllerService.RULES_SOURCE_NAME, current.getText(), schema);
    Rule rule = RuleSelector.selectRule(rules.rules(), schema, requested.getRule());
    List<String> keyNames = Lists.transform(rule.determinant(), schema::getColumnName);
    if (requested.getKeyCount() != keyNames.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a key with the values of %s, but got %d values"
              .formatted(String.join(",", keyNames), requested.getKeyCount()));
    }
    Resolution resolution = Resolutions.withRule(requested, rule);
    List<Value> key = Resolutions.decodeKey(resolution);
    var value = Value.of(resolution.getValue());
    RowLimits.checkLimit(
        "the byte count of the key and the value",
        value.getLength() + key.stream().mapToLong(Value::getLength).sum(),
        MAX_RESOLUTION_BYTES);
    Optional<String> obstacle =
        NullMarkers.isMissingValue(value) || Iterables.any(key, NullMarkers::isMissingValue)
            ? Optional.of(
                (NullMarkers.isMissingValue(value) ? "the value" : "the key")
                    + " is blank, or a marker of a missing value")
            : Resolutions.findObstacle(resolution, rules, schema);
    if (obstacle.isPresent()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          rule.toMessageSubject() + " cannot be resolved: " + obstacle.get());
    }
    if (table
        .scan(
            Scan.ALL
                .withColumns(keyNames)
                .withFilter(GroupFilter.createFilter(schema, rule, key))
                .withLimit(1))
        .toList()
        .isEmpty()) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND,
          "%s has no group in which %s is %s"
              .formatted(rule.toMessageSubject(), String.join(",", keyNames), key));
    }
    return resolution.toBuilder().setRulesVersion(current.getVersion()).build();
  }

  /** Adds the columns of the rules under which passes may have spread the load's values. */
  private LoadUndo.Builder planLoadUndo(String tableName, LoadUndo requested) {
    AdminClient admin = client.getAdminClient();
    TableDescriptor table = admin.getTable(tableName);
    LoadHistory history = admin.getLoadHistory(tableName);
    LoadRecord load = Loads.getLoad(tableName, history, requested.getLoad());
    LoadUndo.Builder undo = requested.toBuilder();
    // From cluster version 9 on, the controller repeats this with the history under the lock.
    Loads.describeHistory(history, load, undo);
    return undo.clearDependencies()
        .addAllDependencies(
            IntStream.rangeClosed(Math.max(1, load.getRulesVersion()), table.getRulesVersion())
                .mapToObj(version -> admin.getRulesVersion(tableName, version).getText())
                .map(text ->
                    RulesParser.parseRules(
                        ControllerService.RULES_SOURCE_NAME, text, Schemas.fromTable(table)))
                .flatMap(
                    rules -> rules.rules().stream().map(rule -> describeDependency(rule, rules)))
                .distinct()
                .toList());
  }

  private static LoadUndo.Dependency describeDependency(Rule rule, RuleSet rules) {
    LoadUndo.Dependency.Builder dependency =
        LoadUndo.Dependency.newBuilder()
            .addAllDeterminant(rule.determinant())
            .setDependent(rule.dependent());
    rule.conditions().forEach(condition -> dependency.addOtherInputs(condition.column()));
    for (RuleSet.Trust trust : rules.trusts()) {
      dependency
          .addOtherInputs(trust.condition().column())
          .addTrustsBuilder()
          .setColumn(trust.condition().column())
          .setValue(Messages.encodeValue(trust.condition().value()))
          .setWeight(trust.weight());
    }
    for (RuleSet.Preference preference : rules.preferences()) {
      if (preference instanceof RuleSet.PreferLatest latest
          && latest.column() == rule.dependent()) {
        dependency.addOtherInputs(latest.timestampColumn()).setPrefersLatest(true);
      }
    }
    return dependency.build();
  }

  private static List<DecisionRecord> findDecisions(PassLog log, Set<Long> ids) {
    List<DecisionRecord> decisions = log.table().getReviewReader().findDecisions(log.pass(), ids);
    checkIdsExist(
        ids,
        Lists.transform(decisions, DecisionRecord::getId),
        "pass " + log.pass().getNumber() + " has no decision");
    return decisions;
  }

  private static void checkRejectable(List<DecisionRecord> decisions) {
    for (DecisionRecord decision : decisions) {
      if (decision.getRewrites() == 0) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "decision "
                + PassLog.formatId(decision.getId())
                + " was withheld, so it has no rewrites to reject");
      }
    }
  }

  private static void checkIdsExist(Set<Long> ids, List<Long> existingIds, String problem) {
    Set<Long> unknownIds = Sets.difference(ids, Set.copyOf(existingIds));
    if (!unknownIds.isEmpty()) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND, problem + " " + PassLog.formatId(unknownIds.iterator().next()));
    }
  }
}
