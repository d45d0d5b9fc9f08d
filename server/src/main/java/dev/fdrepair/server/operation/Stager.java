package dev.fdrepair.server.operation;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.RedactPasses;
import java.time.Duration;
import java.util.Optional;

/** What the controller's leader does for one kind of operation between marker and prepare. */
@FunctionalInterface
public interface Stager {
  /** For the operations that the shards can prepare directly after the marker. */
  Stager NOTHING = _ -> Result.forCommit(PassStatistics.getDefaultInstance());

  /**
   * Blocks until every shard has durably staged its part of the change. A retryable failure leads
   * to another attempt, and any other failure aborts the operation.
   */
  Result stageChange(StagingAttempt attempt);

  /** Whether an attempt runs a job, whose lost attempts are counted and limited. */
  default boolean runsWorkers() {
    return false;
  }

  /**
   * Whether the attempt with {@code result} may have left its empty patches to the prepare step.
   */
  default boolean hasEmptyPatches(Result result) {
    return false;
  }

  /** Returns the time left for an undecided operation that has no pass, and so no own timeout. */
  default Deadline getDeadline(OperationRecord operation) {
    return Deadline.COMMIT;
  }

  /** Records that the client of {@code memberId}, which has joined an operation, is alive. */
  default void renewMemberLease(long memberId) {}

  /** The operation aborts with {@code reason} after {@code timeout}. */
  record Deadline(Duration timeout, String reason) {
    /** The time that the shards have for their markers, and for the commit. */
    public static final Deadline COMMIT =
        new Deadline(Duration.ofSeconds(60), "a shard is unavailable");
  }

  /**
   * The decision that the staged change calls for.
   *
   * @param redaction what the commit of a purge removes from the controller's records
   */
  record Result(
      Outcome outcome,
      PassStatistics statistics,
      String abortReason,
      Optional<RedactPasses> redaction) {
    public Result(Outcome outcome, PassStatistics statistics, String abortReason) {
      this(outcome, statistics, abortReason, Optional.empty());
    }

    public static Result forCommit(PassStatistics statistics) {
      return new Result(Outcome.COMMITTED, statistics, "");
    }
  }
}
