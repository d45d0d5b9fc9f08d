package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/** The exchange of one of the {@link LogicalWorkers}. It passes each round to the host's task. */
final class LogicalExchange implements Exchange {
  private static final byte[] NO_BYTES = {};

  private final Scheduler scheduler;
  private final Mailbox mailbox;
  private final WorkerPlacement placement;
  private final int workerIndex;
  private final NetworkRequests requests;
  private volatile CompletableFuture<Optional<RoundEntry>> nextEntry = new CompletableFuture<>();
  private int roundCount;
  private long waitNanos;

  /** A round in which the worker waits for {@code result}. */
  record RoundEntry(SharedRound.Input input, CompletableFuture<RoundResult> result) {}

  LogicalExchange(
      Scheduler scheduler,
      Mailbox mailbox,
      WorkerPlacement placement,
      int workerIndex,
      NetworkRequests requests) {
    this.scheduler = scheduler;
    this.mailbox = mailbox;
    this.placement = placement;
    this.workerIndex = workerIndex;
    this.requests = requests;
  }

  /** Yields the next round that the worker enters, or nothing if it ends instead. */
  CompletableFuture<Optional<RoundEntry>> getNextEntry() {
    return nextEntry;
  }

  @Override
  public int getWorkerIndex() {
    return workerIndex;
  }

  @Override
  public int getWorkerCount() {
    return placement.getWorkerCount();
  }

  @Override
  public boolean sharesNodeWith(int worker) {
    return placement.getHost(worker) == placement.getHost(workerIndex);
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
    long startNanos = scheduler.getNanoTime();
    var entry =
        new RoundEntry(
            new SharedRound.Input(outgoing, contribution, combiner), new CompletableFuture<>());
    CompletableFuture<Optional<RoundEntry>> currentEntry = nextEntry;
    nextEntry = new CompletableFuture<>();
    currentEntry.complete(Optional.of(entry));
    RoundResult result = mailbox.awaitConcurrently(entry.result);
    waitNanos += scheduler.getNanoTime() - startNanos;
    roundCount++;
    requests.getServer().finishInterval();
    return result;
  }

  @Override
  public PeerRequests getRequests() {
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
  public void throwIfCancelled() {
    mailbox.checkOpen();
  }

  @Override
  public MemoryAccount getMemory() {
    return mailbox.getMemory();
  }
}
