package dev.fdrepair.server.balance;

import dev.fdrepair.server.balance.WorkerShare.Layout;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;

/**
 * One worker's share in an earlier job, which a later job must repeat to use that job's result.
 *
 * @param jobId equal on all workers of the earlier job
 * @param workerCount the number of those workers
 * @param endNanos when this worker ended the earlier job, or read the share after a restart
 */
public record FixedShare(
    long jobId, int workerCount, List<Part> parts, Layout layout, long endNanos) {
  /** The rows of one shard that the worker has read. */
  public record Part(int shardNumber, int primaryWorker, TableSnapshot snapshot) {}

  boolean hasShard(int shardNumber) {
    return parts.stream().anyMatch(part -> part.shardNumber() == shardNumber);
  }
}
