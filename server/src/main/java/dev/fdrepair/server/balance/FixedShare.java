package dev.fdrepair.server.balance;

import dev.fdrepair.server.balance.WorkerShare.Layout;
import dev.fdrepair.server.balance.WorkerShare.Part;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One worker's share in an earlier job, which a later job must repeat to use that job's result.
 *
 * @param jobId equal on all workers of the earlier job
 * @param workerCount the number of those workers
 * @param endNanos when this worker ended the earlier job
 */
public record FixedShare(
    long jobId, int workerCount, List<Part> parts, Layout layout, long endNanos) {
  /** The share outlives its job, and must not keep memtables that no memory account pays for. */
  public FixedShare(long jobId, WorkerShare share, long endNanos) {
    this(
        jobId,
        share.exchange().getWorkerCount(),
        share.parts().stream()
            .map(part -> part.withSnapshot(part.snapshot().withoutOverlays()))
            .toList(),
        share.layout(),
        endNanos);
  }

  boolean hasShard(int shardNumber) {
    return parts.stream().anyMatch(part -> part.shardNumber() == shardNumber);
  }

  /**
   * Whether {@code partsByShard} have this share's shards in the same stores. A replica that has
   * been restored has closed its old store, whose snapshots are then unreadable.
   */
  boolean isReadable(Map<Integer, Part> partsByShard) {
    return parts.stream()
        .allMatch(part -> hasSameStore(part, partsByShard.get(part.shardNumber())));
  }

  private static boolean hasSameStore(Part part, @Nullable Part laterPart) {
    return laterPart != null && part.snapshot().hasSameStore(laterPart.snapshot());
  }
}
