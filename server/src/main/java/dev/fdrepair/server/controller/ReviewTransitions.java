package dev.fdrepair.server.controller;

import static dev.fdrepair.server.controller.PassTransitions.checkPrecondition;

import dev.fdrepair.client.admin.RewriteCounts;
import dev.fdrepair.client.admin.proto.AcceptRequest;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.load.proto.LoadCounts;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.Collections;
import java.util.LinkedHashSet;

/**
 * Accepts and rejects decisions, and deletes exceptions. The last two are operations of kind UNDO,
 * but they leave the schedule on, because the next pass respects the exceptions.
 */
final class ReviewTransitions {
  /** The accepted ids of all tables. Beyond it, a table that accepts more forgets its oldest. */
  private static final int MAX_ACCEPTED_COUNT = 100_000;

  /** Each table may keep this many, whatever the others have. */
  private static final int MIN_ACCEPTED_COUNT = 1_000;

  private ReviewTransitions() {}

  static Catalog acceptDecisions(Catalog catalog, AcceptRequest request) {
    TableRecord table = catalog.getTable(request.getTable(), request.getTableId());
    int otherCount =
        catalog.state().getTablesMap().values().stream()
                .mapToInt(TableRecord::getAcceptedDecisionIdsCount)
                .sum()
            - table.getAcceptedDecisionIdsCount();
    var ids = new LinkedHashSet<Long>(table.getAcceptedDecisionIdsList());
    request.getDecisionIdsList().forEach(ids::addLast);
    while (ids.size() > Math.max(MIN_ACCEPTED_COUNT, MAX_ACCEPTED_COUNT - otherCount)) {
      ids.removeFirst();
    }
    return catalog.withTable(
        table.toBuilder().clearAcceptedDecisionIds().addAllAcceptedDecisionIds(ids).build());
  }

  static Catalog startReview(Catalog catalog, TableRecord table, StartPassRequest request) {
    Review review = request.getReview();
    if (review.hasLoadUndo()) {
      return LoadTransitions.startUndo(catalog, table, request);
    }
    if (review.hasResolution() || review.getDeletedResolution() != 0) {
      return ResolutionTransitions.startChange(catalog, table, request);
    }
    OperationRecord.Builder operation =
        PassTransitions.createOperation(OperationKind.UNDO, request).setReview(review);
    if (review.getPass() != 0) {
      var history = new PassHistory(table);
      Pass repair = history.getPass(review.getPass());
      TrialRules.checkNotTrial(repair);
      boolean isDryRun = repair.getState() == Pass.State.DRY_RUN;
      checkPrecondition(
          repair.getKind() == OperationKind.REPAIR
              && (isDryRun || repair.getState() == Pass.State.COMMITTED),
          "pass " + review.getPass() + " is neither a committed repair nor a dry run");
      checkPrecondition(
          Collections.disjoint(repair.getRemovedDecisionIdsList(), review.getDecisionIdsList()),
          "one of the decisions has already been removed from pass " + review.getPass());
      // The shards can replace a dry run's patch only while it can be applied.
      Pass source = isDryRun ? history.getRetainedPass(review.getPass()) : repair;
      operation
          .setSourceOperationId(source.getOperationId())
          .getReviewBuilder()
          .setOfDryRun(isDryRun);
    }
    Pass.Builder pass =
        Pass.newBuilder()
            .setOptions(PassTransitions.resolveOptions(PassOptions.getDefaultInstance()))
            .setUndonePass(review.getPass())
            .addAllReviewedDecisionIds(review.getDecisionIdsList());
    if (review.hasMaxConfidence()) {
      pass.setRejectedMaxConfidence(review.getMaxConfidence());
    }
    return PassTransitions.openNewPass(catalog, table, pass, operation);
  }

  /** Updates the dry runs of {@code table} for the committed {@code operation}. */
  static void recordCommit(
      Catalog catalog,
      TableRecord.Builder table,
      OperationRecord operation,
      PassStatistics statistics) {
    Review review = operation.getReview();
    boolean keepsDryRuns =
        catalog.getClusterVersion().keepsDryRunsAfterEmptyCommits()
            && hasChangedNothing(operation, statistics);
    for (int index = 0;
        (keepsDryRuns || review.getOfDryRun()) && index < table.getPassesCount();
        index++) {
      Pass pass = table.getPasses(index);
      if (pass.getState() != Pass.State.DRY_RUN) {
        continue;
      }
      Pass.Builder dryRun = pass.toBuilder();
      boolean isRejectedFrom = review.getOfDryRun() && pass.getNumber() == review.getPass();
      if (isRejectedFrom) {
        removeDecisions(
            dryRun,
            review,
            statistics.hasRemoved() ? statistics.getRemoved() : review.getRemovedStatistics());
      }
      // The exceptions of a reject concern the rewrites of every other dry run.
      if ((keepsDryRuns || isRejectedFrom)
          && pass.getBaseVersion() == operation.getTable().getVersion()) {
        dryRun.setBaseVersion(operation.getDecision().getTableVersion());
      }
      table.setPasses(index, dryRun);
    }
  }

  /** A load that repeats the stored values still writes them, which supersedes their rewrites. */
  private static boolean hasChangedNothing(OperationRecord operation, PassStatistics statistics) {
    LoadCounts counts = operation.getLoad().getCounts();
    return operation.hasLoad()
        ? counts.getInserted() + counts.getUpdated() + counts.getDeleted() == 0
        : operation.getKind() == OperationKind.REPAIR && statistics.getRewrites() == 0;
  }

  private static void removeDecisions(Pass.Builder dryRun, Review review, PassStatistics removed) {
    dryRun
        .addAllRemovedDecisionIds(review.getDecisionIdsList())
        .setStatistics(RewriteCounts.subtractCounts(dryRun.getStatistics(), removed));
    if (review.hasMaxConfidence()) {
      dryRun.setRemovedMaxConfidence(
          Math.max(dryRun.getRemovedMaxConfidence(), review.getMaxConfidence()));
    }
  }
}
