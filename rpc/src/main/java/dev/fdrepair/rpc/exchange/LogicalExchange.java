package dev.fdrepair.rpc.exchange;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.IdleWork;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.core.exchange.WorkerResources;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.proto.WorkerCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One instance of one of the {@link LogicalWorkers}. Its task enters each round. A round that the
 * job has already completed gets its result from a {@link Replay}, and any other from the host's
 * task.
 */
final class LogicalExchange implements LogicalWorker {
  private static final byte[] NO_BYTES = {};

  private final HostContext host;
  private final int workerIndex;
  private final Mailbox mailbox;
  private final ConcurrentMap<Object, Object> sharedObjects;
  private final LogicalRequests requests;
  private final IdleWork idleWork = new IdleWork();
  private final CompletableFuture<Integer> generation = new CompletableFuture<>();

  /** Null for an instance with which the job has started. */
  private final @Nullable Replay replay;

  /** Whether a standby may start another interval. */
  private final BooleanSupplier standbyPermit;

  @GuardedBy("this")
  private final List<LoggedRound> loggedRounds = new ArrayList<>();

  /** Has the current round, and those that a task awaits. */
  @GuardedBy("this")
  private final Map<Integer, CompletableFuture<RoundEntry>> entriesByRound = new HashMap<>();

  /** Omits the payloads, which only the log retains. */
  @GuardedBy("this")
  private @Nullable RoundEntry previousEntry;

  private volatile int roundCount;
  private volatile long roundEndNanos;
  private volatile long roundEndRequestNanos;
  private volatile boolean awaitsCalls;
  private volatile boolean awaitsPromotion;
  private long waitNanos;

  /**
   * A round in which the worker waits for {@code result}.
   *
   * @param busyNanos the time since the previous round for which the worker has not waited
   * @param isLast whether the worker has ended, and contributes its result
   */
  record RoundEntry(
      SharedRound.Input input,
      long digest,
      long busyNanos,
      boolean isLast,
      CompletableFuture<RoundResult> result) {

    RoundEntry withOutgoing(byte[][] outgoing) {
      var newInput = new SharedRound.Input(outgoing, input.contribution(), input.combiner());
      return new RoundEntry(newInput, digest, 0, isLast, new CompletableFuture<>());
    }
  }

  /** All instances of the node have the same {@code sharedObjects}, for {@link #shareOnNode}. */
  LogicalExchange(
      HostContext host,
      int workerIndex,
      boolean isOriginal,
      BooleanSupplier standbyPermit,
      ConcurrentMap<Object, Object> sharedObjects) {
    this.sharedObjects = sharedObjects;
    this.host = host;
    this.workerIndex = workerIndex;
    this.standbyPermit = standbyPermit;
    mailbox = new Mailbox(host.scheduler(), host.mailbox().getMemory().openChild());
    // The hedger ends a standby once the primaries have begun to use its memory.
    mailbox.getMemory().setReclaimable(true);
    replay = isOriginal ? null : new Replay(host, mailbox, workerIndex);
    requests = new LogicalRequests(host, mailbox, workerIndex, generation, this::awaitLoggedCalls);
    roundEndNanos = host.scheduler().getNanoTime();
  }

  boolean isPrimary() {
    return generation.isDone();
  }

  int getGeneration() {
    return generation.resultNow();
  }

  void promote(int newGeneration) {
    resetBusyTime();
    mailbox.getMemory().setReclaimable(false);
    generation.complete(newGeneration);
  }

  /** Makes the instance's task throw {@code reason}. */
  void abort(FdRepairException reason) {
    mailbox.close(reason);
  }

  /** Whether a standby has done all that it can without further logs or a promotion. */
  boolean isBlocked() {
    return awaitsCalls || awaitsPromotion || hasEnteredRound();
  }

  boolean hasEnteredRound() {
    return findCurrentEntry().isPresent();
  }

  /** Whether the worker waits neither in a round nor for a response. */
  boolean isComputing() {
    return !hasEnteredRound() && !requests.isWaiting();
  }

  /** Returns the busy time since the previous round. */
  long getBusyNanos() {
    return findCurrentEntry().map(RoundEntry::busyNanos).orElseGet(this::measureBusyNanos);
  }

  /**
   * Yields the entry into {@code round}. After a change of the hosts, that may be the last one that
   * this instance has completed.
   */
  synchronized CompletableFuture<RoundEntry> getEntry(int round) {
    if (round >= roundCount) {
      return entriesByRound.computeIfAbsent(round, _ -> new CompletableFuture<>());
    }
    host.log().checkRetained();
    checkState(round == roundCount - 1, "round %s after %s rounds", round, roundCount);
    return CompletableFuture.completedFuture(
        requireNonNull(previousEntry).withOutgoing(loggedRounds.get(round).readPayloads()));
  }

  synchronized CompletableFuture<?> awaitLoggedRound(int round) {
    return round < roundCount ? CompletableFuture.allOf() : getEntry(round);
  }

  /** Returns those of the rounds {@code [firstRound, endRound)} that the worker has entered. */
  synchronized List<LoggedRound> listLoggedRounds(int firstRound, int endRound) {
    int end = Math.min(endRound, loggedRounds.size());
    return List.copyOf(loggedRounds.subList(Math.min(firstRound, end), end));
  }

  /** Contributes the result of the worker, which has ended, to the job's last round. */
  void enterLastRound(byte[] result, BinaryOperator<byte[]> combiner) {
    var _ = enterRound(new SharedRound.Input(new byte[0][], result, combiner), true);
  }

  @Override
  public int awaitPromotion() {
    awaitsPromotion = true;
    return mailbox.awaitConcurrently(generation.copy());
  }

  @Override
  public int getWorkerIndex() {
    return workerIndex;
  }

  @Override
  public int getWorkerCount() {
    return host.plan().getWorkerCount();
  }

  @Override
  public <T> T shareOnNode(Class<T> type, Supplier<T> factory) {
    return type.cast(sharedObjects.computeIfAbsent(List.of(type, roundCount), _ -> factory.get()));
  }

  @Override
  public byte[][] exchangeAll(byte[][] outgoing) {
    return exchangeAndReduce(outgoing, NO_BYTES, (left, _) -> left).incoming();
  }

  @Override
  public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
    return exchangeAndReduce(new byte[0][], contribution, combiner).reduced();
  }

  @Override
  public RoundResult exchangeAndReduce(
      byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
    RoundEntry entry = enterRound(new SharedRound.Input(outgoing, contribution, combiner), false);
    long startNanos = host.scheduler().getNanoTime();
    if (replay != null) {
      replayRound(replay, entry);
    } else {
      idleWork.workUntil(entry.result);
    }
    RoundResult result = mailbox.awaitConcurrently(entry.result);
    resetBusyTime();
    waitNanos += roundEndNanos - startNanos;
    leaveRound(entry);
    requests.getServer().finishInterval();
    return result;
  }

  @Override
  public void runWithIdleWork(Runnable step, BooleanSupplier work) {
    idleWork.runStep(step, work);
  }

  @Override
  public LogicalRequests getRequests() {
    return requests;
  }

  @Override
  public int getRoundCount() {
    return roundCount;
  }

  @Override
  public long getWaitNanos() {
    return waitNanos + requests.getWaitNanos();
  }

  @Override
  public RoundTrace getTrace() {
    return isPrimary() && roundCount >= host.state().getNextRound()
        ? host.trace()
        : new RoundTrace();
  }

  @Override
  public void throwIfCancelled() {
    mailbox.checkOpen();
  }

  @Override
  public MemoryAccount getMemory() {
    return mailbox.getMemory();
  }

  /** Has the least memory that any host had left when it entered the previous round. */
  @Override
  public WorkerResources getResources() {
    WorkerResources planned = host.plan().resources();
    if (host.log().isDropped()) {
      return WorkerResources.measureMemory(getMemory());
    }
    return roundCount == 0
        ? planned
        : host.log()
            .findResult(roundCount - 1)
            .map(result -> planned.withAvailableBytes(result.getAvailableBytes()))
            .orElseGet(() -> WorkerResources.measureMemory(getMemory()));
  }

  private RoundEntry enterRound(SharedRound.Input input, boolean isLast) {
    host.scheduler().yieldTask();
    getTrace().recordSite();
    requests.checkLoggedCalls();
    long digest = host.log().isDropped() ? 0 : computeDigest(input);
    logRound(input.outgoing(), digest);
    var entry =
        new RoundEntry(input, digest, measureBusyNanos(), isLast, new CompletableFuture<>());
    getEntry(roundCount).complete(entry);
    return entry;
  }

  private void logRound(byte[][] outgoing, long digest) {
    if (host.log().isDropped()) {
      synchronized (this) {
        loggedRounds.clear();
      }
      return;
    }
    var round = new LoggedRound(workerIndex, outgoing, digest);
    synchronized (this) {
      loggedRounds.add(round);
    }
    host.log().addRound(round);
  }

  private synchronized void leaveRound(RoundEntry entry) {
    previousEntry = host.log().isDropped() ? null : entry.withOutgoing(new byte[0][]);
    entriesByRound.remove(roundCount);
    roundCount = getRoundCount() + 1;
  }

  /** Returns once either the logs or the host's task have completed {@code entry}. */
  private void replayRound(Replay logs, RoundEntry entry) {
    while (!entry.result.isDone()) {
      CompletableFuture<?> change = host.state().getNextChange();
      boolean isPrimary = isPrimary();
      if (roundCount < host.state().getNextRound() && (isPrimary || standbyPermit.getAsBoolean())) {
        logs.fetchResult(roundCount, entry.input.outgoing(), entry.digest, isPrimary)
            .ifPresent(entry.result::complete);
      } else {
        mailbox.awaitConcurrently(CompletableFuture.anyOf(entry.result, change));
      }
    }
    logs.skipRound(roundCount);
  }

  /** Returns the calls of the current interval, once no earlier instance can add to them. */
  private Set<WorkerCall> awaitLoggedCalls() {
    while (replay != null) {
      CompletableFuture<?> change = host.state().getNextChange();
      boolean isPrimary = isPrimary();
      awaitsCalls = !isPrimary && roundCount >= host.state().getNextRound();
      if (awaitsCalls) {
        mailbox.awaitConcurrently(change.copy());
      } else {
        Optional<Set<WorkerCall>> calls = replay.fetchCalls(roundCount, isPrimary);
        if (calls.isPresent()) {
          return calls.get();
        }
      }
    }
    return Set.of();
  }

  private synchronized Optional<RoundEntry> findCurrentEntry() {
    return Optional.ofNullable(entriesByRound.get(roundCount)).map(entry -> entry.getNow(null));
  }

  private void resetBusyTime() {
    roundEndNanos = host.scheduler().getNanoTime();
    roundEndRequestNanos = requests.getWaitNanos();
  }

  private long measureBusyNanos() {
    long requestNanos = requests.getWaitNanos() - roundEndRequestNanos;
    return Math.max(0, host.scheduler().getNanoTime() - roundEndNanos - requestNanos);
  }

  private long computeDigest(SharedRound.Input input) {
    long digest = Hashes.combineHashes(workerIndex, LoggedRound.hashBytes(input.contribution()));
    for (byte[] payload : input.outgoing()) {
      digest = Hashes.combineHashes(digest, LoggedRound.hashBytes(payload));
    }
    return Hashes.mixBits(digest);
  }
}
