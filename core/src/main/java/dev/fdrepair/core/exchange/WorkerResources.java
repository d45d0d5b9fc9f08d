package dev.fdrepair.core.exchange;

import dev.fdrepair.core.memory.MemoryAccount;

/**
 * The figures from which a worker may derive the sizes of its batches, ranges and rounds. A replay
 * on another node gets the same ones, and so sends the same messages.
 *
 * @param limitBytes see {@link MemoryAccount#getLimitBytes}
 * @param availableBytes see {@link MemoryAccount#getAvailableBytes}. It may be as old as the last
 *     round.
 * @param maxParallelism a bound on the number of tasks whose results are sent separately
 */
public record WorkerResources(long limitBytes, long availableBytes, int maxParallelism) {
  /** Returns the present figures of this node, for a worker that is never replayed. */
  public static WorkerResources measureMemory(MemoryAccount memory) {
    return new WorkerResources(
        memory.getLimitBytes(), memory.getAvailableBytes(), Integer.MAX_VALUE);
  }

  public WorkerResources withAvailableBytes(long byteCount) {
    return new WorkerResources(limitBytes, byteCount, maxParallelism);
  }
}
