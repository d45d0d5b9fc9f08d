package dev.fdrepair.server.balance;

import com.google.common.collect.Streams;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.server.balance.WorkerShare.Part;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's share in an earlier job, which a later job must repeat to use that job's result.
 *
 * @param jobId equal on all workers of the earlier job
 * @param workerCount the number of those workers
 */
public record FixedShare(long jobId, int workerCount, List<Part> parts) {
  /** Whether the workers are exactly those of one earlier job. Every worker calls it. */
  public static boolean isRepeatedByAll(Exchange exchange, @Nullable FixedShare share) {
    List<WorkerReport> reports =
        WorkerReport.describeWorker(0, List.of(), List.of(), share).gatherReports(exchange);
    return WorkerReport.findFixedWorkers(reports).size() == reports.size();
  }

  /**
   * Whether {@code laterParts} are the same shards in the same stores. A replica that has been
   * restored has closed its old store, whose snapshots are then unreadable.
   */
  public boolean matchesParts(List<Part> laterParts) {
    return laterParts.size() == parts.size() && laterParts.stream().allMatch(this::hasStoreOf);
  }

  /** Returns no part unless {@code readableParts} match all of this share's. */
  List<Part> selectParts(Iterable<Part> readableParts) {
    List<Part> selected = Streams.stream(readableParts).filter(this::hasStoreOf).toList();
    return selected.size() == parts.size() ? selected : List.of();
  }

  private boolean hasStoreOf(Part later) {
    return parts.stream().anyMatch(part -> part.snapshot().hasSameStore(later.snapshot()));
  }
}
