package dev.fdrepair.server.balance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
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
  public boolean hasShard(int shardNumber) {
    return parts.stream().anyMatch(part -> part.shardNumber() == shardNumber);
  }

  /**
   * Whether {@code laterParts} are the same shards in the same stores. A replica that has been
   * restored has closed its old store, whose snapshots are then unreadable.
   */
  public boolean matchesParts(List<Part> laterParts) {
    return laterParts.size() == parts.size()
        && laterParts.stream()
            .allMatch(later ->
                parts.stream().anyMatch(part -> part.snapshot().hasSameStore(later.snapshot())));
  }

  /**
   * Returns, ascending, the workers that offer their shares of one job, or none unless all of that
   * job's workers do. Every worker calls it, and gets the same result in one round.
   */
  public static List<Integer> agreeOnWorkers(Exchange exchange, @Nullable FixedShare offer) {
    var writer = new MessageWriter();
    if (offer != null) {
      writer.writeFixedLong(offer.jobId);
      writer.writeVarint(offer.workerCount);
      writer.writeVarint(exchange.getWorkerIndex());
    }
    var reader = new MessageReader(exchange.reduceAll(writer.toByteArray(), Bytes::concat));
    ListMultimap<Long, Integer> workersByJob = ArrayListMultimap.create();
    while (reader.hasRemaining()) {
      List<Integer> workers = workersByJob.get(reader.readFixedLong());
      int expectedCount = reader.readInt();
      workers.add(reader.readInt());
      if (workers.size() == expectedCount) {
        return List.copyOf(workers);
      }
    }
    return List.of();
  }
}
