package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.VariantDirectory;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Estimates the traffic of an owner's suspects over the whole pass. The resolver needs each variant
 * once, from any of its holders. The holders of the minority variants will repair them. Their
 * updates, and all other requests, take no hop from the resolver, one hop to the owner, and
 * otherwise two hops. Not thread-safe.
 */
final class TrafficEstimator {
  /** The assumed size of a key with its values. Only the ratios between estimates matter. */
  private static final long TUPLE_BYTES = 64;

  /** A repaired row sends its old and its new tuple. */
  private static final long UPDATE_BYTES = 2 * TUPLE_BYTES;

  /** The lookups and updates that other rows address to a group grow with its size. */
  private static final long REQUEST_BYTES_PER_ROW = 1;

  private final VariantDirectory directory;
  private final int owner;

  // The state of the current suspect. Only the listed workers have local bytes.
  private final long[] localBytesByWorker;
  private final IntArrayList workers = new IntArrayList();
  private long forwardedBytes;
  private long ownerUpdateBytes;

  TrafficEstimator(VariantDirectory directory, int owner, int workerCount) {
    this.directory = directory;
    this.owner = owner;
    localBytesByWorker = new long[workerCount];
  }

  ResolverAssignment.Group estimateTraffic(Suspect suspect) {
    int majority = suspect.findMajorityVariant(directory);
    forwardedBytes = REQUEST_BYTES_PER_ROW * directory.getTally(majority).rowCount();
    ownerUpdateBytes = 0;
    for (int variant = suspect.firstVariant(); variant < suspect.endVariant(); variant++) {
      long updateBytes = variant == majority ? 0 : UPDATE_BYTES;
      directory.visitEntries(variant, (holder, _) -> addEntry(holder, updateBytes));
    }
    addLocalBytes(owner, forwardedBytes - ownerUpdateBytes);
    long tupleBytes = TUPLE_BYTES * (suspect.endVariant() - suspect.firstVariant());
    return new ResolverAssignment.Group(
        tupleBytes + 2 * forwardedBytes, workers.toIntArray(), drainLocalBytes());
  }

  private void addEntry(int holder, long updateBytes) {
    addLocalBytes(holder, TUPLE_BYTES + 2 * updateBytes);
    forwardedBytes += updateBytes;
    ownerUpdateBytes += holder == owner ? updateBytes : 0;
  }

  private void addLocalBytes(int worker, long byteCount) {
    if (localBytesByWorker[worker] == 0) {
      workers.add(worker);
    }
    localBytesByWorker[worker] += byteCount;
  }

  private long[] drainLocalBytes() {
    long[] localBytes = new long[workers.size()];
    for (int i = 0; i < localBytes.length; i++) {
      localBytes[i] = localBytesByWorker[workers.getInt(i)];
      localBytesByWorker[workers.getInt(i)] = 0;
    }
    workers.clear();
    return localBytes;
  }
}
