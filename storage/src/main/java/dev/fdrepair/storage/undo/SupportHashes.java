package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Hashes;
import java.util.stream.LongStream;

/** The hashes under which the shards count other rows than the load's known voters. */
final class SupportHashes {
  /** Counts the load's rows of which any vote is unknown. */
  static final long UNKNOWN_ROWS = Hashes.mixBits(-1);

  /** Counts those that have been purged, and so can have voted for anything. */
  static final long PURGED_ROWS = Hashes.mixBits(-2);

  private static final long UNKNOWN_SEED = -3;
  private static final long DELETED_SEED = -4;
  private static final long WEIGHT_SEED = -5;

  private SupportHashes() {}

  /** Counts the rewrites of all later passes to {@code groupValue}. */
  static long hashCopies(long groupValue) {
    return Hashes.combineHashes(groupValue, 0);
  }

  static long hashCopiesOfPass(long groupValue, long operationId) {
    return Hashes.combineHashes(groupValue, operationId);
  }

  /** Counts the votes beyond the first that {@code trust} gives each independent row. */
  static long hashExtraWeight(long groupValue) {
    return Hashes.combineHashes(groupValue, WEIGHT_SEED);
  }

  /** Counts the load's rows of whose vote only {@code partialHash} is known. */
  static long hashUnknown(long partialHash) {
    return Hashes.combineHashes(partialHash, UNKNOWN_SEED);
  }

  /**
   * Returns the hashes that count a voter which no pass from {@code operationId} on has seen. They
   * are the nodes of a Fenwick tree over the operations since the load, because a shard does not
   * know all passes.
   */
  static LongStream hashDeletion(UndoneLoad load, long groupValue, long operationId) {
    return LongStream.iterate(
            Math.max(1, operationId - load.getStatus().operationId()),
            index -> index <= load.countLaterOperations(),
            index -> index + Long.lowestOneBit(index))
        .map(index -> hashNode(groupValue, index));
  }

  /** The counts of these hashes add up to the voters that the pass has not seen. */
  static LongStream hashDeletionsBefore(UndoneLoad load, long groupValue, long operationId) {
    return LongStream.iterate(
            operationId - load.getStatus().operationId(),
            index -> index > 0,
            index -> index - Long.lowestOneBit(index))
        .map(index -> hashNode(groupValue, index));
  }

  private static long hashNode(long groupValue, long index) {
    return Hashes.combineHashes(Hashes.combineHashes(groupValue, DELETED_SEED), index);
  }
}
