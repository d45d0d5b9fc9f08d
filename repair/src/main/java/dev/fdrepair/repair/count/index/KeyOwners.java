package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.exchange.Exchange;
import java.util.stream.IntStream;

/**
 * A copy of an {@link Exchange}'s division of the hashes. The count's hot loops would otherwise
 * inline one class of exchange, and be compiled again for each job that has another. Immutable.
 */
public final class KeyOwners {
  private final int localWorker;
  private final int[] rangeStarts;

  /** For equal ranges of prefixes, the owner of the first. */
  private final int[] ownersByBucket;

  private final int bucketShift;

  public KeyOwners(Exchange exchange) {
    localWorker = exchange.getWorkerIndex();
    int workerCount = exchange.getWorkerCount();
    rangeStarts =
        IntStream.rangeClosed(0, workerCount)
            .map(worker -> (int) exchange.getOwnedRangeStart(worker))
            .toArray();
    // With 16 buckets per worker, few prefixes have another owner than their bucket's first.
    bucketShift = Math.max(0, Exchange.OWNER_BITS - IndexLayout.countBits(16L * workerCount));
    ownersByBucket =
        IntStream.range(0, 1 << (Exchange.OWNER_BITS - bucketShift))
            .map(bucket ->
                exchange.getOwner((long) bucket << (Long.SIZE - Exchange.OWNER_BITS + bucketShift)))
            .toArray();
  }

  int getLocalWorker() {
    return localWorker;
  }

  int getWorkerCount() {
    return rangeStarts.length - 1;
  }

  /** See {@link Exchange#getOwner}. */
  int getOwner(long hash) {
    int prefix = (int) (hash >>> (Long.SIZE - Exchange.OWNER_BITS));
    int owner = ownersByBucket[prefix >>> bucketShift];
    while (prefix >= rangeStarts[owner + 1]) {
      owner++;
    }
    return owner;
  }
}
