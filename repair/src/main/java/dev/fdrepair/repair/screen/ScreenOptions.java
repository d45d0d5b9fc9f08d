package dev.fdrepair.repair.screen;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;

/**
 * Settings of the {@link Screen}, equal on all workers.
 *
 * @param shortFingerprintBits the length of a short fingerprint, less the binary logarithm of the
 *     worker count. Fewer bits make entries smaller and failed checksums more frequent
 * @param withholdsHeavyKeys whether keys with very many entries are left out of the index
 * @param memoryBudgetBytes bounds the entries that are screened in one set of rounds
 */
public record ScreenOptions(
    int shortFingerprintBits,
    boolean usesRepresentatives,
    boolean withholdsHeavyKeys,
    long memoryBudgetBytes) {
  public static final int DEFAULT_SHORT_FINGERPRINT_BITS = 6;

  private static final int MIN_RECORDS_PER_SLICE = 128;
  private static final int MAX_SLICE_COUNT = 1 << KeySlice.MAX_BIT_COUNT;

  public ScreenOptions {
    checkArgument(
        shortFingerprintBits >= 1 && shortFingerprintBits <= Integer.SIZE,
        "shortFingerprintBits must be between 1 and 32, but is %s",
        shortFingerprintBits);
  }

  /**
   * Returns the number of key slices of which each has few enough records for the memory budget.
   */
  int chooseSliceCount(long recordCount) {
    long maxRecordCount =
        Math.max(MIN_RECORDS_PER_SLICE, memoryBudgetBytes / Aggregation.BYTES_PER_RECORD);
    return IntMath.ceilingPowerOfTwo(
        Math.clamp(Math.ceilDiv(recordCount, maxRecordCount), 1, MAX_SLICE_COUNT));
  }
}
