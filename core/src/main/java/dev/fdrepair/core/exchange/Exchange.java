package dev.fdrepair.core.exchange;

import dev.fdrepair.core.memory.MemoryAccount;
import java.nio.ByteBuffer;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;

/**
 * Collective communication among the workers of one job attempt. Every worker must make the same
 * sequence of calls, from one task. A call blocks until its result is complete, and throws
 * FdRepairException if the attempt is cancelled or a peer fails. Arrays that are passed in or
 * returned may be shared between workers, so nobody modifies them.
 */
public interface Exchange {
  /** The number of leading bits of a hash that select its owner. */
  int OWNER_BITS = 16;

  /** The results of {@link #exchangeAll} and of {@link #reduceAll}. */
  record RoundResult(byte[][] incoming, byte[] reduced) {}

  int getWorkerIndex();

  int getWorkerCount();

  /**
   * Returns the instance of {@code type} that another worker of this node has created since the
   * same round, or else a new one. It is for thread-safe caches of what all workers compute alike.
   */
  default <T> T shareOnNode(Class<T> type, Supplier<T> factory) {
    return factory.get();
  }

  /** Returns the worker that owns {@code hash}. The shares of the workers can differ. */
  default int getOwner(long hash) {
    return (int) (((hash >>> (Long.SIZE - OWNER_BITS)) * getWorkerCount()) >>> OWNER_BITS);
  }

  /**
   * Returns the least value of the {@link #OWNER_BITS} that selects {@code worker}. Its range is
   * not empty, and ends at the result for {@code worker + 1}.
   */
  default long getOwnedRangeStart(int worker) {
    return Math.ceilDiv((long) worker << OWNER_BITS, getWorkerCount());
  }

  /**
   * Sends {@code outgoing[i]} to worker i, and returns at index i what worker i sent to this one. A
   * round's data is held on the heap, so the caller splits large transfers into several rounds.
   */
  byte[][] exchangeAll(byte[][] outgoing);

  /**
   * Combines every worker's {@code contribution}, in worker order, and returns the result on all of
   * them. It costs a worker far fewer messages than {@link #exchangeAll}.
   *
   * @param combiner an associative function that does not modify its arguments
   */
  byte[] reduceAll(byte[] contribution, BinaryOperator<byte[]> combiner);

  /**
   * Runs {@link #exchangeAll} and {@link #reduceAll}. An exchange on a network overlaps them, so
   * that they take the time of one round.
   */
  default RoundResult exchangeAndReduce(
      byte[][] outgoing, byte[] contribution, BinaryOperator<byte[]> combiner) {
    return new RoundResult(exchangeAll(outgoing), reduceAll(contribution, combiner));
  }

  /**
   * Runs {@code step}. While that waits in a round, the worker's task may call {@code idleWork},
   * which does a few milliseconds of local work and returns false if none is left for this round.
   * The work of an enclosing call follows. The number of those calls depends on timing, so it must
   * not change a message of a later round.
   */
  default void runWithIdleWork(Runnable step, BooleanSupplier idleWork) {
    step.run();
  }

  /** Returns the requests between single workers, which need no round. */
  PeerRequests getRequests();

  /** Returns the number of rounds so far. */
  int getRoundCount();

  /** Returns the time for which the worker's task has been blocked by others, or 0 if unknown. */
  default long getWaitNanos() {
    return 0;
  }

  /** Returns the trace that the workers of this node share. */
  default RoundTrace getTrace() {
    return new RoundTrace();
  }

  /** Throws if the attempt is cancelled. Any thread may call it, during a long computation. */
  default void throwIfCancelled() {}

  /** Returns the account from which this worker reserves whatever grows with the table. */
  default MemoryAccount getMemory() {
    return MemoryAccount.createUnlimited();
  }

  /** Returns the only figures of memory and cores on which a message may depend. */
  default WorkerResources getResources() {
    return WorkerResources.measureMemory(getMemory());
  }

  /** Combines the workers' equally long arrays element by element. */
  default long[] reduceLongs(long[] values, LongBinaryOperator operator) {
    ByteBuffer contribution = ByteBuffer.allocate(values.length * Long.BYTES);
    contribution.asLongBuffer().put(values);
    byte[] reduced =
        reduceAll(contribution.array(), (left, right) -> combineLongs(left, right, operator));
    long[] result = new long[values.length];
    ByteBuffer.wrap(reduced).asLongBuffer().get(result);
    return result;
  }

  /** Returns the element-wise sums of the workers' equally long arrays. */
  default long[] sumLongs(long... values) {
    return reduceLongs(values, Long::sum);
  }

  private static byte[] combineLongs(byte[] left, byte[] right, LongBinaryOperator operator) {
    ByteBuffer leftBuffer = ByteBuffer.wrap(left);
    ByteBuffer rightBuffer = ByteBuffer.wrap(right);
    ByteBuffer combined = ByteBuffer.allocate(left.length);
    while (combined.hasRemaining()) {
      combined.putLong(operator.applyAsLong(leftBuffer.getLong(), rightBuffer.getLong()));
    }
    return combined.array();
  }
}
