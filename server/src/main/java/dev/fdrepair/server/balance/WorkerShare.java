package dev.fdrepair.server.balance;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;

/**
 * The rows that one worker reads, and the exchange that says which keys it owns.
 *
 * @param parts the worker is the primary of at least one, if it has any
 */
public record WorkerShare(Exchange exchange, List<Part> parts, Layout layout) {
  /** Creates a share of whole shards. */
  public WorkerShare(Exchange exchange, List<Part> parts) {
    this(exchange, parts, Layout.EQUAL);
  }

  /**
   * How the work is divided.
   *
   * @param hasSecondaries whether any shard of the job may have several readers
   * @param load this worker's {@link WorkPlan#computeLoad}
   * @param isIncreased whether this worker has more rows or keys than with equal shares
   */
  public record Layout(boolean hasSecondaries, double load, boolean isIncreased) {
    static final Layout EQUAL = new Layout(false, 1, false);
  }

  /**
   * Rows of one shard.
   *
   * @param primaryWorker the index of the worker that stages the shard's patch
   */
  public record Part(int shardNumber, LocalShard shard, TableSnapshot snapshot, int primaryWorker) {
    Part withSnapshot(TableSnapshot newSnapshot) {
      return new Part(shardNumber, shard, newSnapshot, primaryWorker);
    }

    Part withPrimaryWorker(int worker) {
      return new Part(shardNumber, shard, snapshot, worker);
    }
  }

  /** Turns the recent writes of all parts into batches, in parallel. */
  public void mergeOverlays(Scheduler scheduler) {
    scheduler.runInParallel(parts.size(), index -> parts.get(index).snapshot().getBatches());
  }

  public boolean hasSecondaries() {
    return layout.hasSecondaries();
  }

  public boolean isPrimary(Part part) {
    return part.primaryWorker() == exchange.getWorkerIndex();
  }
}
