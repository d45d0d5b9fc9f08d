package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Ranges;
import java.util.Arrays;

/** The variants that one worker owns, numbered in order of their prefixes. Immutable. */
public final class VariantDirectory {
  /** The result of {@link #findVariant} if no snapshot row has the prefix. */
  public static final int NO_VARIANT = -1;

  private final int[] prefixes;
  private final int[] leaderArrivals;
  private final TallyArray tallies;
  private final VariantRings rings;

  /** Identifies an entry at its owner. */
  public record Entry(int holder, int ordinal) {}

  VariantDirectory(int[] prefixes, int[] leaderArrivals, TallyArray tallies, VariantRings rings) {
    this.prefixes = prefixes;
    this.leaderArrivals = leaderArrivals;
    this.tallies = tallies;
    this.rings = rings;
  }

  public int getVariantCount() {
    return prefixes.length;
  }

  public int getPrefix(int variant) {
    return prefixes[variant];
  }

  /** Returns any variant with this prefix, or {@link #NO_VARIANT}. */
  public int findVariant(int prefix) {
    return Math.max(NO_VARIANT, Arrays.binarySearch(prefixes, prefix));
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
    return getEntry(rings.findArrivalOrStart(leaderArrivals[variant], preferredHolder));
  }

  public Entry getLeader(int variant) {
    return getEntry(leaderArrivals[variant]);
  }

  private Entry getEntry(int arrival) {
    int holder = Ranges.findRange(rings.holderBounds(), arrival);
    return new Entry(holder, arrival - rings.holderBounds()[holder]);
  }

  public boolean hasSingleEntry(int variant) {
    return rings.nextArrivals()[leaderArrivals[variant]] == leaderArrivals[variant];
  }

  public void visitEntries(int variant, EntryVisitor visitor) {
    rings.visitVariant(leaderArrivals[variant], visitor);
  }

  VariantRings getRings() {
    return rings;
  }
}
