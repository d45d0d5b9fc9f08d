package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/**
 * The exchange of one of the {@link LogicalWorkers}. The worker's task enters each round, and the
 * host's task runs and completes it.
 */
final class LogicalExchange implements Exchange {
  private static final byte[] NO_BYTES = {};

  private final HostContext host;
  private final int workerIndex;
  private final ConcurrentMap<Object, Object> sharedObjects;
  private final WorkerLog log;
  private final LogicalRequests requests;
  private volatile CompletableFuture<RoundEntry> entry = new CompletableFuture<>();

  // Owned by the worker's task.
  private int roundCount;
  private long waitNanos;
  private long roundEndNanos;
  private long roundEndRequestNanos;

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
      CompletableFuture<RoundResult> result) {}

  /** All workers of the node have the same {@code sharedObjects}, for {@link #shareOnNode}. */
  LogicalExchange(HostContext host, int workerIndex, ConcurrentMap<Object, Object> sharedObjects) {
    this.sharedObjects = sharedObjects;
    this.host = host;
    this.workerIndex = workerIndex;
    log = new WorkerLog(workerIndex, host.plan().logLimits());
    requests = new LogicalRequests(host, workerIndex, log);
    roundEndNanos = host.scheduler().getNanoTime();
  }

  WorkerLog getLog() {
    return log;
  }

  /** Yields the worker's first incomplete round, once it has entered that. */
  CompletableFuture<RoundEntry> getEntry() {
    return entry;
  }

  /** Logs the round of {@link #getEntry}, and lets the worker continue with {@code result}. */
  void completeRound(RoundResult result, long totalDigest) {
    RoundEntry completed = entry.resultNow();
    // Workers of one node are lost together, and then repeat their messages to each other.
    byte[][] outgoing = completed.input.outgoing().clone();
    Arrays.setAll(
        outgoing,
        worker ->
            outgoing[worker].length == 0 || host.locations().getNode(worker) == host.localNode()
                ? NO_BYTES
                : outgoing[worker]);
    log.addRound(new WorkerLog.Round(outgoing, completed.digest, result.reduced(), totalDigest));
    entry = new CompletableFuture<>();
    completed.result.complete(result);
  }

  /** Contributes the result of the worker, which has ended, to the job's last round. */
  void enterLastRound(byte[] result, BinaryOperator<byte[]> combiner) {
    var _ = enterRound(new SharedRound.Input(new byte[0][], result, combiner), true);
  }

  @Override
  public int getWorkerIndex() {
    return workerIndex;
  }

  @Override
  public int getWorkerCount() {
    return host.plan().getWorkerCount();
  }

  /** A replay must get the same results, so this ignores the moves. */
  @Override
  public boolean sharesNodeWith(int worker) {
    return host.plan().getInitialNode(worker) == host.plan().getInitialNode(workerIndex);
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
    CompletableFuture<RoundResult> completion =
        enterRound(new SharedRound.Input(outgoing, contribution, combiner), false);
    long startNanos = host.scheduler().getNanoTime();
    RoundResult result = host.mailbox().awaitConcurrently(completion);
    roundEndNanos = host.scheduler().getNanoTime();
    roundEndRequestNanos = requests.getWaitNanos();
    waitNanos += roundEndNanos - startNanos;
    roundCount++;
    requests.getServer().finishInterval();
    return result;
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
    return host.trace();
  }

  @Override
  public void throwIfCancelled() {
    host.mailbox().checkOpen();
  }

  @Override
  public MemoryAccount getMemory() {
    return host.mailbox().getMemory();
  }

  private CompletableFuture<RoundResult> enterRound(SharedRound.Input input, boolean isLast) {
    host.trace().recordSite();
    requests.checkLoggedCalls();
    long digest = log.isDropped() ? 0 : computeDigest(input);
    long requestNanos = requests.getWaitNanos() - roundEndRequestNanos;
    long busyNanos = host.scheduler().getNanoTime() - roundEndNanos - requestNanos;
    var result = new CompletableFuture<RoundResult>();
    entry.complete(new RoundEntry(input, digest, busyNanos, isLast, result));
    return result;
  }

  private long computeDigest(SharedRound.Input input) {
    long digest = Hashes.combineHashes(workerIndex, hashBytes(input.contribution()));
    for (byte[] payload : input.outgoing()) {
      digest = Hashes.combineHashes(digest, hashBytes(payload));
    }
    return Hashes.mixBits(digest);
  }

  private static long hashBytes(byte[] bytes) {
    return Hashes.hashStable(bytes, 0, bytes.length);
  }
}
