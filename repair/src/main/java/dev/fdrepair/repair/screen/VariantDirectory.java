package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Ranges;
import java.nio.IntBuffer;

/** The variants that one worker owns, numbered in order of their prefixes. Immutable. */
public final class VariantDirectory {
  /** The result of {@link #findVariant} if no snapshot row has the prefix. */
  public static final int NO_VARIANT = -1;

  /** Prefixes are nearly uniform, so few steps of a search are left to bisection. */
  private static final int MAX_INTERPOLATION_COUNT = 12;

  private final IntBuffer prefixes;
  private final IntBuffer leaderArrivals;
  private final TallyArray tallies;
  private final VariantRings rings;

  /** Identifies an entry at its owner. */
  public record Entry(int holder, int ordinal) {}

  VariantDirectory(
      IntBuffer prefixes, IntBuffer leaderArrivals, TallyArray tallies, VariantRings rings) {
    this.prefixes = prefixes;
    this.leaderArrivals = leaderArrivals;
    this.tallies = tallies;
    this.rings = rings;
  }

  public int getVariantCount() {
    return prefixes.limit();
  }

  public int getPrefix(int variant) {
    return prefixes.get(variant);
  }

  /** Returns any variant with this prefix, or {@link #NO_VARIANT}. */
  public int findVariant(int prefix) {
    int low = 0;
    int high = getVariantCount() - 1;
    double variantsPerPrefix = high < 0 ? 0 : high / (prefixes.get(high) + 1.0);
    long estimate = (long) (prefix * variantsPerPrefix);
    for (int step = 0; low <= high; step++) {
      int variant =
          step < MAX_INTERPOLATION_COUNT ? Math.clamp(estimate, low, high) : (low + high) >>> 1;
      int difference = prefix - prefixes.get(variant);
      if (difference == 0) {
        return variant;
      } else if (difference > 0) {
        low = variant + 1;
      } else {
        high = variant - 1;
      }
      estimate = variant + (long) (difference * variantsPerPrefix);
    }
    return NO_VARIANT;
  }

  /** Returns the tally of the variant's snapshot rows on all workers. */
  public Tally getTally(int variant) {
    return tallies.getTally(variant);
  }

  /** Returns the row count of {@link #getTally}. */
  public long getRowCount(int variant) {
    return tallies.getRowCount(variant);
  }

  /** Returns the variant's entry from {@code preferredHolder} if it has one, or else its leader. */
  public Entry chooseEntry(int variant, int preferredHolder) {
    return getEntry(rings.findArrivalOrStart(leaderArrivals.get(variant), preferredHolder));
  }

  public Entry getLeader(int variant) {
    return getEntry(leaderArrivals.get(variant));
  }

  private Entry getEntry(int arrival) {
    int holder = Ranges.findRange(rings.holderBounds(), arrival);
    return new Entry(holder, arrival - rings.holderBounds()[holder]);
  }

  public boolean hasSingleEntry(int variant) {
    return rings.nextArrivals().get(leaderArrivals.get(variant)) == leaderArrivals.get(variant);
  }

  public void visitEntries(int variant, EntryVisitor visitor) {
    rings.visitVariant(leaderArrivals.get(variant), visitor);
  }

  VariantRings getRings() {
    return rings;
  }
}
