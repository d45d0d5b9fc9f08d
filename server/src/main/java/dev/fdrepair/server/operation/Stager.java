package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Outcome;

/** The step in which the kinds of operation differ. */
@FunctionalInterface
public interface Stager {
  /**
   * Blocks until every shard has durably staged its part of the change. A retryable failure leads
   * to another attempt, and any other failure aborts the operation.
   */
  Result stageChange(StagingAttempt attempt);

  /** The decision that the staged change calls for. */
  record Result(Outcome outcome, PassStatistics statistics, String abortReason) {
    public static Result forCommit(PassStatistics statistics) {
      return new Result(Outcome.COMMITTED, statistics, "");
    }
  }
}
