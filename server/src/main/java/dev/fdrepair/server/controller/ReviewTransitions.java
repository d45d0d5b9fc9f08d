package dev.fdrepair.server.controller;

import static dev.fdrepair.server.controller.PassTransitions.checkPrecondition;

import dev.fdrepair.client.admin.RewriteCounts;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.Collections;

/**
 * Rejects decisions and deletes exceptions. Both are operations of kind UNDO, but they leave the
 * schedule on, because the next pass respects the exceptions.
 */
final class ReviewTransitions {
  private ReviewTransitions() {}

  static Catalog startReview(Catalog catalog, TableRecord table, StartPassRequest request) {
    Review review = request.getReview();
    if (review.hasLoadUndo()) {
      return LoadTransitions.startUndo(catalog, table, request);
    }
    OperationRecord.Builder operation =
        PassTransitions.createOperation(OperationKind.UNDO, request).setReview(review);
    if (review.getPass() != 0) {
      var history = new PassHistory(table);
      Pass repair = history.getPass(review.getPass());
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
    return PassTransitions.openNewPass(catalog, table, pass, operation);
  }

  /**
   * If {@code operation} is a committed reject from a dry run, removes the decisions from that dry
   * run. The reject has changed no value, so it does not keep the dry run from being applied.
   */
  static TableRecord updateDryRun(TableRecord table, OperationRecord operation) {
    Review review = operation.getReview();
    if (!review.getOfDryRun() || operation.getDecision().getOutcome() != Outcome.COMMITTED) {
      return table;
    }
    var history = new PassHistory(table);
    Pass.Builder dryRun = history.getPass(review.getPass()).toBuilder();
    if (dryRun.getBaseVersion() == operation.getTable().getVersion()) {
      dryRun.setBaseVersion(operation.getDecision().getTableVersion());
    }
    return history.replacePass(
        dryRun
            .addAllRemovedDecisionIds(review.getDecisionIdsList())
            .setStatistics(
                RewriteCounts.subtractCounts(
                    dryRun.getStatistics(), review.getRemovedStatistics())));
  }
}
