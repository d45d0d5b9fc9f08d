package dev.fdrepair.server.operation;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.RedactPasses;
import dev.fdrepair.server.shard.proto.OperationCounts;
import dev.fdrepair.server.shard.proto.SplitRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a table's rows to its new shards while it takes writes, in rounds that get shorter. Only
 * the last round runs while the shards are prepared, and so hold back their writes.
 *
 * @param planner runs in each attempt
 */
public record SplitStager(
    Scheduler scheduler, Participants participants, Function<StagingAttempt, Plan> planner)
    implements Stager {
  private static final Logger LOGGER = LoggerFactory.getLogger(SplitStager.class);
  private static final int MAX_ROUND_COUNT = 5;

  /** After a round of this duration, the next one is the last. */
  private static final Duration SHORT_ROUND_TIME = Duration.ofMillis(250);

  /** The timeout of the last round is at least this multiple of the attempt's number. */
  private static final Duration PAUSE_PER_ATTEMPT = Duration.ofSeconds(1);

  private static final int MAX_ATTEMPT_COUNT = 8;

  /** Well below the default timeout of a write. */
  private static final Duration MAX_PAUSE = PAUSE_PER_ATTEMPT.multipliedBy(MAX_ATTEMPT_COUNT);

  /** Lets the writes that an attempt has held back complete before the next one. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Covers the restart of a node. Meanwhile the split holds the table's lock. */
  private static final Duration MIN_REPLICA_TIMEOUT = Duration.ofSeconds(30);

  private static final Deadline DEADLINE =
      new Deadline(Duration.ofDays(1), "the operation took more than a day");

  /**
   * What distinguishes a purge from a split.
   *
   * @param request what the requests of all rounds share
   * @param redactionFactory runs directly before the last round, so that its files are recent
   */
  public record Plan(SplitRequest request, Supplier<Optional<RedactPasses>> redactionFactory) {}

  public SplitStager(Scheduler scheduler, Participants participants) {
    this(
        scheduler, participants, _ -> new Plan(SplitRequest.getDefaultInstance(), Optional::empty));
  }

  @Override
  public Result stageChange(StagingAttempt attempt) {
    OperationRecord split = attempt.operation();
    if (attempt.isInherited()) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "the last attempt may hold back writes");
    }
    if (split.getAttempt() > MAX_ATTEMPT_COUNT) {
      return new Result(
          Outcome.ABORTED,
          PassStatistics.getDefaultInstance(),
          "%d attempts failed, because a shard was slow or unavailable"
              .formatted(MAX_ATTEMPT_COUNT));
    }
    Cancellation cancellation = attempt.cancellation();
    participants.beginAll(split, cancellation);
    if (split.getAttempt() > 1) {
      cancellation.sleep(RETRY_DELAY);
    }
    Plan plan = planner.apply(attempt);
    Optional<Duration> timeout = runEarlyRounds(split, plan.request(), cancellation);
    if (timeout.isEmpty()) {
      return new Result(
          Outcome.ABORTED, PassStatistics.getDefaultInstance(), AdminMethods.UNKNOWN_KEY_REASON);
    }
    Optional<RedactPasses> redaction = plan.redactionFactory().get();
    runLastRound(
        split, plan.request().toBuilder().setIsFinal(true).build(), timeout.get(), cancellation);
    return new Result(Outcome.COMMITTED, PassStatistics.getDefaultInstance(), "", redaction);
  }

  @Override
  public Deadline getDeadline(OperationRecord operation) {
    return DEADLINE;
  }

  /**
   * Runs rounds until one is short, or until their time no longer halves and twice that time is an
   * acceptable pause. Returns the timeout of the last round, or nothing if a purge has found no
   * trace of its key.
   */
  private Optional<Duration> runEarlyRounds(
      OperationRecord split, SplitRequest request, Cancellation cancellation) {
    Duration minTimeout = PAUSE_PER_ATTEMPT.multipliedBy(split.getAttempt());
    Duration previousTime = DEADLINE.timeout();
    for (int round = 1; ; round++) {
      long startNanos = scheduler.getNanoTime();
      if (runReplicatedRound(split, request, cancellation).getLacksPurgedKey()
          && !request.getPurge().getHasLogLines()) {
        return Optional.empty();
      }
      Duration time = Duration.ofNanos(scheduler.getNanoTime() - startNanos);
      Duration timeout = Comparators.max(minTimeout, time.multipliedBy(2));
      boolean isAcceptable = timeout.compareTo(MAX_PAUSE) <= 0;
      boolean hasConverged = isAcceptable && time.compareTo(previousTime.dividedBy(2)) > 0;
      if (time.compareTo(SHORT_ROUND_TIME) < 0 || hasConverged || round == MAX_ROUND_COUNT) {
        return Optional.of(isAcceptable ? timeout : minTimeout);
      }
      previousTime = time;
    }
  }

  /**
   * Repeats an early round until every replica has it. The commit deletes the parents' rows, so a
   * survivor without a provisional cut would have lost all rows of its shard.
   */
  private OperationCounts runReplicatedRound(
      OperationRecord split, SplitRequest request, Cancellation cancellation) {
    long startNanos = scheduler.getNanoTime();
    OperationCounts counts = participants.splitAll(split, request, cancellation);
    long endNanos = scheduler.getNanoTime();
    // The slowest replicas may need as long again as the majority.
    long deadlineNanos = endNanos + MIN_REPLICA_TIMEOUT.toNanos() + (endNanos - startNanos);
    while (counts.getLaggingNodesCount() > 0) {
      if (scheduler.getNanoTime() - deadlineNanos > 0) {
        throw new FdRepairException(
            ErrorCode.ABORTED,
            "the nodes %s have not stored their new shards, because they are down, slow or full"
                .formatted(counts.getLaggingNodesList()));
      }
      counts = participants.splitAll(split, request, cancellation);
    }
    return counts;
  }

  private void runLastRound(
      OperationRecord split, SplitRequest request, Duration timeout, Cancellation cancellation) {
    long startNanos = scheduler.getNanoTime();
    var roundCancellation = new Cancellation(scheduler);
    Runnable round =
        () -> {
          participants.prepareAll(split, roundCancellation);
          participants.splitAll(split, request, roundCancellation);
        };
    try {
      cancellation.await(
          scheduler.withTimeout(
              scheduler.startTask("split-" + split.getId(), Executors.callable(round)),
              timeout,
              "the last round of the split"));
    } finally {
      roundCancellation.cancel(new FdRepairException(ErrorCode.ABORTED, "the attempt has ended"));
    }
    LOGGER.info(
        "The last round of the {} of table {} took {} ms",
        split.getKind(),
        split.getTable().getName(),
        Duration.ofNanos(scheduler.getNanoTime() - startNanos).toMillis());
  }
}
