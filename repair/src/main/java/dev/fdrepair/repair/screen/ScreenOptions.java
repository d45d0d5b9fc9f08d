package dev.fdrepair.repair.screen;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Settings of the {@link Screen}, equal on all workers.
 *
 * @param shortFingerprintBits the length of a short fingerprint, less the binary logarithm of the
 *     worker count. Fewer bits make entries smaller and failed checksums more frequent
 * @param withholdsHeavyKeys whether keys with very many entries are left out of the index
 * @param memoryBudgetBytes bounds the heap of a wave, and that of the indexes
 */
public record ScreenOptions(
    int shortFingerprintBits,
    boolean usesRepresentatives,
    boolean withholdsHeavyKeys,
    long memoryBudgetBytes) {
  public static final int DEFAULT_SHORT_FINGERPRINT_BITS = 6;

  public ScreenOptions {
    checkArgument(
        shortFingerprintBits >= 1 && shortFingerprintBits <= Integer.SIZE,
        "shortFingerprintBits must be between 1 and 32, but is %s",
        shortFingerprintBits);
  }
}
