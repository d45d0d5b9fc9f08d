package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.proto.PassStatistics;

/** Has each shard's leader compute the patch of an undo or a review. */
public record UndoStager(Participants participants) implements Stager {
  @Override
  public Result stageChange(StagingAttempt attempt) {
    participants.stageUndoAll(attempt.operation(), attempt.cancellation());
    return Result.forCommit(PassStatistics.getDefaultInstance());
  }
}
