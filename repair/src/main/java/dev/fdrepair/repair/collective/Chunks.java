package dev.fdrepair.repair.collective;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.count.Violations;

/** Divides the selected rows of a count into chunks that fit in a worker's memory. */
public final class Chunks {
  private Chunks() {}

  /**
   * Returns the largest number of chunks that a worker needs, and at least 1. Collective; it takes
   * no round if the selected rows of all workers fit in one chunk.
   */
  public static int countChunks(
      Exchange exchange, Violations violations, int localRowCount, long maxRowsPerChunk) {
    if (violations.selectedRowCount() <= maxRowsPerChunk) {
      return 1;
    }
    long[] chunkCount = {Math.max(1, Math.ceilDiv(localRowCount, maxRowsPerChunk))};
    return (int) exchange.reduceLongs(chunkCount, Math::max)[0];
  }
}
