package dev.fdrepair.core.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.memory.MemoryAccount;
import java.util.Arrays;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** An exchange whose workers own hashes in proportion to their weights. */
public final class WeightedExchange implements Exchange {
  private final Exchange delegate;
  private final int workerIndex;
  private final int[] rangeStarts;
  private final char[] ownersByPrefix = new char[1 << OWNER_BITS];

  /** Every worker passes the same positive {@code weights}, indexed by worker. */
  public WeightedExchange(Exchange delegate, double[] weights) {
    checkArgument(
        weights.length == delegate.getWorkerCount(),
        "%s weights for %s workers",
        weights.length,
        delegate.getWorkerCount());
    this.delegate = delegate;
    workerIndex = delegate.getWorkerIndex();
    rangeStarts = new int[weights.length + 1];
    rangeStarts[weights.length] = ownersByPrefix.length;
    // Each worker has one prefix in addition to its share, so that no range is empty.
    double prefixesPerWeight =
        (ownersByPrefix.length - weights.length) / Arrays.stream(weights).sum();
    double precedingWeight = 0;
    for (int worker = 0; worker < weights.length; worker++) {
      rangeStarts[worker] = worker + (int) (precedingWeight * prefixesPerWeight);
      precedingWeight += weights[worker];
    }
    for (int worker = 0; worker < weights.length; worker++) {
      Arrays.fill(ownersByPrefix, rangeStarts[worker], rangeStarts[worker + 1], (char) worker);
    }
  }

  @Override
  public int getOwner(long hash) {
    return ownersByPrefix[(int) (hash >>> (Long.SIZE - OWNER_BITS))];
  }

  @Override
  public long getOwnedRangeStart(int worker) {
    return rangeStarts[worker];
  }

  @Override
  public int getWorkerIndex() {
    return workerIndex;
  }

  @Override
  public int getWorkerCount() {
    return rangeStarts.length - 1;
  }

  @Override
  public <T> T shareOnNode(Class<T> type, Supplier<T> factory) {
    return delegate.shareOnNode(type, factory);
  }

  @Override
  public byte[][] exchangeAll(byte[][] outgoing) {
    return delegate.exchangeAll(outgoing);
  }

  @Override
  public byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner) {
    return delegate.reduceAll(contribution, combiner);
  }

  @Override
  public RoundResult exchangeAndReduce(
      byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
    return delegate.exchangeAndReduce(outgoing, contribution, combiner);
  }

  @Override
  public void runWithIdleWork(Runnable step, BooleanSupplier idleWork) {
    delegate.runWithIdleWork(step, idleWork);
  }

  @Override
  public PeerRequests getRequests() {
    return delegate.getRequests();
  }

  @Override
  public int getRoundCount() {
    return delegate.getRoundCount();
  }

  @Override
  public long getWaitNanos() {
    return delegate.getWaitNanos();
  }

  @Override
  public RoundTrace getTrace() {
    return delegate.getTrace();
  }

  @Override
  public void throwIfCancelled() {
    delegate.throwIfCancelled();
  }

  @Override
  public MemoryAccount getMemory() {
    return delegate.getMemory();
  }

  @Override
  public WorkerResources getResources() {
    return delegate.getResources();
  }
}
