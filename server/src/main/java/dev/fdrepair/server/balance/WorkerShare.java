package dev.fdrepair.server.balance;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.server.shard.LocalShard;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;

/** The shards that one worker reads, and the exchange that says which keys it owns. */
public record WorkerShare(Exchange exchange, List<Part> parts) {
  /** The rows of one shard. */
  public record Part(int shardNumber, LocalShard shard, TableSnapshot snapshot) {
    /** See {@link TableSnapshot#withCommonOrder}. */
    public Part withCommonOrder() {
      return new Part(shardNumber, shard, snapshot.withCommonOrder());
    }
  }

  /** Turns the recent writes of all parts into batches, in parallel. */
  public void mergeOverlays(Scheduler scheduler) {
    scheduler.runInParallel(parts.size(), index -> parts.get(index).snapshot().getBatches());
  }
}
