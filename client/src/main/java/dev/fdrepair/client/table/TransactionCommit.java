package dev.fdrepair.client.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.table.WriteBatch.Part;
import dev.fdrepair.client.table.proto.AbortRequest;
import dev.fdrepair.client.table.proto.CommitStep;
import dev.fdrepair.client.table.proto.PrepareStep;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.proto.WriteResponse.Status;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the parts of a {@link WriteBatch} in two phases. It prepares all parts but the first,
 * whose write on the <em>primary</em> shard is then the commit. The shards finish or abort the
 * transaction without the client, which only repeats it after a conflict.
 *
 * <p>One attempt runs at a time, and its callbacks own this object.
 */
final class TransactionCommit {
  private static final long MAX_BACKOFF_MICROS = 100_000;
  private static final long FIRST_BACKOFF_MICROS = 1_000;

  /** The shards release the locks themselves after about this time. */
  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(2);

  /** No shard has this operation, so a commit step that requires it conflicts. */
  private static final long INVALID_OPERATION_ID = -1;

  private static final Set<Status> REPEATABLE_STATUSES =
      Sets.immutableEnumSet(Status.CONFLICT, Status.KNOWN_POSITION_OUTDATED);

  private final Part primary;
  private final List<Part> secondaries;
  private final TableContext table;
  private final Scheduler scheduler;
  private final long deadlineNanos;
  private final long sequence;
  private final long weight;
  private final List<Integer> shards;
  private final StalledShards stalledShards;
  private long backoffMicros = FIRST_BACKOFF_MICROS;

  /** Whether a shard has refused the latest attempt for its load. */
  private boolean isOverloaded;

  TransactionCommit(List<Part> parts) {
    primary = parts.getFirst();
    secondaries = parts.subList(1, parts.size());
    table = primary.table();
    scheduler = table.client().getScheduler();
    deadlineNanos = scheduler.getNanoTime() + table.timeout().toNanos();
    sequence = table.client().getTransactionWindow().allocateSequence();
    shards = parts.stream().map(part -> part.request().getShard()).toList();
    stalledShards = table.client().getStalledShards();
    long mutationCount = parts.stream().mapToLong(part -> part.indexes().size()).sum();
    long byteCount =
        parts.stream()
            .flatMap(part -> part.request().getMutationsList().stream())
            .mapToLong(RowMutation::getSerializedSize)
            .sum();
    RowLimits.checkLimit(
        "the number of mutations in the write", mutationCount, RowLimits.MAX_MUTATIONS_PER_WRITE);
    RowLimits.checkLimit("the size of the write in bytes", byteCount, RowLimits.MAX_WRITE_BYTES);
    weight = TransactionWindow.computeWeight(mutationCount, byteCount);
    long startMillis = scheduler.getCurrentTimeMillis();
    parts.forEach(part -> part.request().setTransactionStartMillis(startMillis));
  }

  CompletableFuture<WriteResult> start() {
    var result = new CompletableFuture<WriteResult>();
    startAttempt(result);
    return result;
  }

  private void startAttempt(CompletableFuture<WriteResult> result) {
    Futures.onCompletion(
        admitAttempt(),
        (outcome, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (outcome.isPresent()) {
            result.complete(outcome.get());
          } else {
            scheduleAttempt(result);
          }
        });
  }

  /** Runs an attempt once no shard is stalled and the window has room, or as a probe. */
  private CompletableFuture<Optional<WriteResult>> admitAttempt() {
    Optional<Integer> stalledShard = stalledShards.findStalledShard(shards);
    if (stalledShard.isPresent()) {
      return stalledShards
          .awaitRelease(stalledShard.get(), getRemainingTime())
          .thenCompose(
              release -> release == StalledShards.Release.PROBE ? runAttempt() : admitAttempt());
    }
    // An attempt that started shortly before the deadline would end with an unknown outcome.
    Duration maxWait = getRemainingTime().dividedBy(2);
    return table
        .client()
        .getTransactionWindow()
        .acquirePermit(sequence, weight, maxWait)
        .thenCompose(permit -> {
          if (stalledShards.findStalledShard(shards).isPresent()) {
            permit.cancel();
            return admitAttempt();
          }
          return TableContext.startOperation(this::runAttempt)
              .whenComplete((_, _) -> permit.release(isOverloaded));
        });
  }

  private void scheduleAttempt(CompletableFuture<WriteResult> result) {
    Duration backoff =
        Duration.of(table.client().getRandom().nextLong(backoffMicros), ChronoUnit.MICROS);
    backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
    if (backoff.compareTo(getRemainingTime()) >= 0) {
      result.completeExceptionally(
          new FdRepairException(
              isOverloaded ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE,
              "%s for %d ms; nothing was written"
                  .formatted(
                      isOverloaded
                          ? "a shard had too many open transactions"
                          : "the transaction conflicted with other transactions or with an operation's commit",
                      table.timeout().toMillis())));
    } else {
      Futures.onCompletion(table.getRouter().delay(backoff), (_, _) -> startAttempt(result));
    }
  }

  /** Yields nothing after a conflict. */
  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
  private CompletableFuture<Optional<WriteResult>> runAttempt() {
    isOverloaded = false;
    var attempt = new Attempt();
    List<CompletableFuture<WriteResponse>> responses =
        secondaries.stream().map(attempt::preparePart).toList();
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> attempt.commitIfPrepared(Lists.transform(responses, CompletableFuture::resultNow)))
        .handle(attempt::endAttempt)
        .thenCompose(Function.identity());
  }

  private Duration getRemainingTime() {
    return LeaderRouter.clampTimeout(Duration.ofNanos(deadlineNanos - scheduler.getNanoTime()));
  }

  /** Returns the result of the batch, in which nothing follows the first failed condition. */
  private static WriteResult combineResults(List<Part> parts, List<WriteResponse> responses) {
    NavigableSet<Integer> unmatchedIndexes = new TreeSet<>();
    int failedIndex = Integer.MAX_VALUE;
    for (int index = 0; index < parts.size(); index++) {
      WriteResult result = RowWriter.decodeResponse(responses.get(index));
      List<Integer> indexes =
          Lists.transform(result.unmatchedMutations(), parts.get(index).indexes()::get);
      unmatchedIndexes.addAll(indexes);
      failedIndex = result.isApplied() ? failedIndex : Math.min(failedIndex, indexes.getLast());
    }
    return new WriteResult(
        failedIndex == Integer.MAX_VALUE, List.copyOf(unmatchedIndexes.headSet(failedIndex, true)));
  }

  /**
   * One transaction. Its id is that of the primary's write, which the shard executes at most once.
   */
  private final class Attempt {
    private final WriteSession session = table.client().getSession(primary.request().getShard());
    private final WriteId commitId = session.beginWrite();
    private List<Integer> preparedShards =
        secondaries.stream().map(part -> part.request().getShard()).distinct().toList();
    private @Nullable WriteResponse commitResponse;

    CompletableFuture<WriteResponse> preparePart(Part part) {
      part.request()
          .setPrepare(
              PrepareStep.newBuilder()
                  .setPrimaryShard(primary.request().getShard())
                  .setCommitId(commitId));
      return TableContext.startOperation(() ->
              stalledShards.observeStep(
                  part.request().getShard(),
                  RowWriter.sendWrite(part.table(), part.request(), getRemainingTime())))
          .exceptionally(cause -> {
            FdRepairException failure = FdRepairException.from(cause);
            throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
                ? new FdRepairException(
                    ErrorCode.UNAVAILABLE,
                    "nothing was written: "
                        + FdRepairException.from(requireNonNullElse(failure.getCause(), failure))
                            .getMessage(),
                    failure)
                : failure;
          });
    }

    CompletableFuture<Optional<WriteResult>> commitIfPrepared(List<WriteResponse> responses) {
      isOverloaded = responses.stream().anyMatch(WriteResponse::getIsOverloaded);
      preparedShards =
          IntStream.range(0, responses.size())
              .filter(index -> responses.get(index).getStatus() != Status.CONFLICT)
              .mapToObj(index -> secondaries.get(index).request().getShard())
              .distinct()
              .toList();
      Map<Long, Long> operationIdsByTableId = new HashMap<>();
      for (int index = 0; index < responses.size(); index++) {
        WriteResponse response = responses.get(index);
        long operationId = response.getOperationId();
        // Different operation ids mean that a marker lies between two parts.
        if (response.getStatus() == Status.CONFLICT
            || response.getStatus() == Status.RESULT_EVICTED
            || operationId
                != operationIdsByTableId.computeIfAbsent(
                    secondaries.get(index).table().getTableId(), _ -> operationId)) {
          return CompletableFuture.completedFuture(Optional.empty());
        }
      }
      WriteResult result = combineResults(secondaries, responses);
      if (!result.isApplied()) {
        return CompletableFuture.completedFuture(Optional.of(result));
      }
      CommitStep.Builder commit = CommitStep.newBuilder().addAllPreparedShards(preparedShards);
      Optional.ofNullable(operationIdsByTableId.get(table.getTableId()))
          .ifPresent(commit::setOperationId);
      WriteRequest request = primary.request().setId(commitId).setCommit(commit).build();
      return stalledShards
          .observeStep(request.getShard(), RowWriter.sendWithId(table, request, getRemainingTime()))
          .thenApply(response -> {
            commitResponse = response;
            return REPEATABLE_STATUSES.contains(response.getStatus())
                ? Optional.empty()
                : Optional.of(
                    combineResults(
                        Stream.concat(Stream.of(primary), secondaries.stream()).toList(),
                        Stream.concat(Stream.of(response), responses.stream()).toList()));
          });
    }

    /** Releases the locks if the transaction has certainly not committed. */
    CompletableFuture<Optional<WriteResult>> endAttempt(
        Optional<WriteResult> outcome, @Nullable Throwable cause) {
      if (cause != null && FdRepairException.from(cause).getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        fenceCommit();
        return CompletableFuture.failedFuture(cause);
      }
      session.endWrite(commitId, commitResponse);
      if (cause != null) {
        var _ = abortParts();
        return CompletableFuture.failedFuture(cause);
      }
      return outcome.filter(WriteResult::isApplied).isPresent()
          ? CompletableFuture.completedFuture(outcome)
          : abortParts().handle((_, _) -> outcome);
    }

    /**
     * Repeats the commit step in a form that cannot apply. The primary answers with the outcome of
     * an earlier copy, or records a conflict and so refuses every later one.
     */
    private void fenceCommit() {
      WriteRequest fence =
          WriteRequest.newBuilder()
              .setShard(primary.request().getShard())
              .setTableId(table.getTableId())
              .setId(commitId.toBuilder().setRetry(true))
              .setCommit(CommitStep.newBuilder().setOperationId(INVALID_OPERATION_ID))
              .build();
      Futures.onCompletion(
          RowWriter.sendWithId(table, fence, ABORT_TIMEOUT),
          (response, failure) -> {
            session.endWrite(commitId, failure == null ? response : commitResponse);
            if (failure == null && response.getStatus() == Status.CONFLICT) {
              var _ = abortParts();
            }
          });
    }

    private CompletableFuture<?> abortParts() {
      var request = AbortRequest.newBuilder().setCommitId(commitId);
      return Futures.collectResults(
          preparedShards.stream()
              .map(shard ->
                  table
                      .getRouter()
                      .callLeader(
                          shard,
                          RowMethods.ABORT_TRANSACTION,
                          request.setShard(shard).build(),
                          ABORT_TIMEOUT))
              .toList());
    }
  }
}
