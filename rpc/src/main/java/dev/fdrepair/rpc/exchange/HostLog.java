package dev.fdrepair.rpc.exchange;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Range;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.proto.LoggedResult;
import dev.fdrepair.rpc.proto.WorkerCall;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results of a job's rounds, and the calls to and from one host's logical workers. It also
 * bounds the heap of their {@link LoggedRound}s. The logs of all hosts are the whole input of any
 * worker.
 *
 * <p>A log must never make a job fail. So it reserves no memory, spills the rounds that exceed its
 * limit, and is dropped if that is impossible. Thread-safe.
 */
final class HostLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostLog.class);

  /** A smaller round is not worth a file. */
  private static final int MIN_SPILLED_BYTES = 128 << 10;

  private final WorkerPlan.LogLimits limits;
  private final Map<Object, CompletableFuture<?>> runningAnswers = new LinkedHashMap<>();
  private final List<LoggedResult> results = new ArrayList<>();
  private final Queue<LoggedRound> spillableRounds = new ArrayDeque<>();

  /** Has each call under its caller and under its callee. */
  private final ListMultimap<Integer, WorkerCall> callsByWorker =
      MultimapBuilder.hashKeys().arrayListValues().build();

  private long spillableBytes;
  private long callBytes;
  private volatile boolean isDropped;

  HostLog(WorkerPlan.LogLimits limits) {
    this.limits = limits;
    isDropped = limits.maxHeapBytes() == 0;
  }

  boolean isDropped() {
    return isDropped;
  }

  void checkRetained() {
    if (isDropped) {
      throw createDroppedFailure();
    }
  }

  static FdRepairException createDroppedFailure() {
    return new FdRepairException(ErrorCode.UNAVAILABLE, "a node has kept no log");
  }

  /** Accounts for a round that a worker retains, and may spill it or an earlier one. */
  void addRound(LoggedRound round) {
    synchronized (this) {
      if (!isDropped && round.getByteCount() >= MIN_SPILLED_BYTES) {
        spillableRounds.add(round);
        spillableBytes += round.getByteCount();
      }
    }
    try {
      for (LoggedRound next = pollExcessRound(); next != null; next = pollExcessRound()) {
        next.spillPayloads(limits.space());
      }
    } catch (FdRepairException | UncheckedIOException | ArithmeticException failure) {
      dropLog(String.valueOf(failure.getMessage()));
    }
  }

  /** Ignores a result that is not the first missing one. */
  synchronized void addResult(int round, LoggedResult result) {
    if (!isDropped && round == results.size()) {
      results.add(result);
    }
  }

  synchronized int getResultCount() {
    return results.size();
  }

  synchronized Optional<LoggedResult> findResult(int round) {
    return round < results.size() ? Optional.of(results.get(round)) : Optional.empty();
  }

  synchronized void addCall(WorkerCall call) {
    if (isDropped) {
      return;
    }
    callsByWorker.put(call.getCaller(), call);
    callsByWorker.put(call.getCallee(), call);
    callBytes += call.getSerializedSize();
    if (callBytes > limits.maxHeapBytes()) {
      dropLog("its calls exceed " + limits.maxHeapBytes() + " bytes");
    }
  }

  /** Returns the calls to and from {@code worker} in the {@code intervals}, in order. */
  synchronized List<WorkerCall> listCalls(int worker, Range<Integer> intervals) {
    checkRetained();
    return callsByWorker.get(worker).stream()
        .filter(call -> intervals.contains(call.getInterval()))
        .toList();
  }

  /** Runs {@code answer}, which logs a call only after that has had its effect. */
  byte[] trackAnswer(Supplier<byte[]> answer) {
    var end = new CompletableFuture<Boolean>();
    synchronized (this) {
      runningAnswers.put(answer, end);
    }
    try {
      return answer.get();
    } finally {
      synchronized (this) {
        runningAnswers.remove(answer);
      }
      end.complete(true);
    }
  }

  /** Completes when the log has all calls that have had an effect so far. */
  synchronized CompletableFuture<?> getRunningAnswers() {
    return CompletableFuture.allOf(runningAnswers.values().toArray(CompletableFuture<?>[]::new));
  }

  /** Releases the memory, which no account covers. */
  synchronized void clear() {
    isDropped = true;
    callsByWorker.clear();
    results.clear();
    spillableRounds.clear();
  }

  private synchronized @Nullable LoggedRound pollExcessRound() {
    LoggedRound round = spillableBytes > limits.maxHeapBytes() ? spillableRounds.poll() : null;
    spillableBytes -= round == null ? 0 : round.getByteCount();
    return round;
  }

  private synchronized void dropLog(String reason) {
    if (!isDropped) {
      LOGGER.info("A job keeps no log, so a lost node will cost the attempt: {}", reason);
    }
    clear();
  }
}
