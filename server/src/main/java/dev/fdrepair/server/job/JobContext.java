package dev.fdrepair.server.job;

import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.controller.Cancellation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * What one worker's function runs with.
 *
 * @param shards the local shards to read; each of the table's {@code shardCount} shards belongs to
 *     exactly one worker
 * @param phaseListener receives each phase when it starts, on the worker's task
 * @param finishedShardListener receives the number of shards whose rows a task has processed
 * @param cancellation the function waits through this for everything but {@code exchange}
 */
public record JobContext(
    List<Integer> shards,
    int shardCount,
    NetworkExchange exchange,
    Consumer<Phase> phaseListener,
    IntConsumer finishedShardListener,
    Cancellation cancellation) {
  /** Returns a context that reports a phase only if {@code filter} is true at its start. */
  public JobContext withPhaseFilter(BooleanSupplier filter) {
    return new JobContext(
        shards,
        shardCount,
        exchange,
        phase -> {
          if (filter.getAsBoolean()) {
            phaseListener.accept(phase);
          }
        },
        finishedShardListener,
        cancellation);
  }
}
