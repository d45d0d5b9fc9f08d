package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.sql.session.Result;

/** Has each shard's leader compute the patch of an undo or a review. */
public record UndoStager(Participants participants) implements Stager {
  @Override
  public Result stageChange(StagingAttempt attempt) {
    participants.stageUndoAll(attempt.operation(), attempt.cancellation());
    boolean isDryRun = attempt.operation().getReview().getLoadUndo().getDryRun();
    return new Result(
        isDryRun ? Outcome.DRY_RUN : Outcome.COMMITTED, PassStatistics.getDefaultInstance(), "");
  }
}
