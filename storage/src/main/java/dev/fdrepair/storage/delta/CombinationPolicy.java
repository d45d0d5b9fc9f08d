package dev.fdrepair.storage.delta;

import java.util.List;

/**
 * Selects the latest deltas of a segment that are combined into one. The sizes of the others then
 * fall geometrically, which keeps them few.
 *
 * @param sizeRatio a delta is included if it is at most this many times as large as the later ones
 * @param maxByteCount no optional delta is included if the builder would exceed this size
 */
public record CombinationPolicy(double sizeRatio, long maxByteCount) {
  /** For deltas that no snapshot's file keeps after they have been combined. */
  public static final CombinationPolicy TRANSIENT = new CombinationPolicy(4, Long.MAX_VALUE);

  /**
   * Returns how many of the oldest {@code deltas} stay.
   *
   * @param maxCount the deltas from this index on are combined in any case
   * @param preferredMaxCount those from this index on are combined whatever their relative sizes
   */
  public int countKeptDeltas(List<SegmentDelta> deltas, int maxCount, int preferredMaxCount) {
    long combinedBytes = deltas.stream().skip(maxCount).mapToLong(SegmentDelta::getByteCount).sum();
    int count = maxCount;
    for (; count > 0; count--) {
      long byteCount = deltas.get(count - 1).getByteCount();
      if (combinedBytes + byteCount > maxByteCount
          || (count <= preferredMaxCount && byteCount > sizeRatio * combinedBytes)) {
        break;
      }
      combinedBytes += byteCount;
    }
    return count;
  }
}
