package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Hashes;
import java.util.BitSet;

/**
 * Selects the reverse lookups that a pass can afford. Those of one determinant cost a scan of the
 * whole table, and each key is broadcast. The selection depends only on global request counts and
 * on the key, so it is independent of placement.
 */
final class ReverseLookupBudget {
  /** A scan of this many rows is cheap enough for a single request. */
  private static final int FREE_ROW_COUNT = 1_000_000;

  /** The further rows that a scan may read for each request that it answers. */
  private static final int SCANNED_ROWS_PER_REQUEST = 20_000;

  /** Beyond this number of requests, a sample of the keys is answered. */
  private static final int MAX_REQUEST_COUNT = 1_000_000;

  private final BitSet scannedDeterminants = new BitSet();
  private final long requestCount;

  ReverseLookupBudget(long[] requestCountsByDeterminant, long tableRowCount) {
    for (int index = 0; index < requestCountsByDeterminant.length; index++) {
      scannedDeterminants.set(
          index,
          tableRowCount
              <= FREE_ROW_COUNT + requestCountsByDeterminant[index] * SCANNED_ROWS_PER_REQUEST);
    }
    requestCount =
        scannedDeterminants.stream().mapToLong(index -> requestCountsByDeterminant[index]).sum();
  }

  boolean allowsLookup(Group lookup) {
    long hash = Hashes.mixBits(lookup.getKey().values().hashCode());
    return scannedDeterminants.get(lookup.getDeterminant().index())
        && Math.unsignedMultiplyHigh(hash, requestCount) < MAX_REQUEST_COUNT;
  }
}
