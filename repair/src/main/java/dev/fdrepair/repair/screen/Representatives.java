package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.RowAddress.Kind;
import dev.fdrepair.repair.table.Ranges;
import java.util.BitSet;

/** One worker's representatives of a family, and its links to their duplicates. Immutable. */
final class Representatives {
  private static final int NO_FOLLOWERS = -1;

  private final int workerIndex;
  private final int[] liveRows;
  private final HeldEntries heldEntries;
  private final VariantRings rings;
  private final RowSet rowSet;

  /** For each representative, its index in {@code liveRows}, which heads its local duplicates. */
  private final int[] firstSources;

  /** For each representative, its entry, or {@link #NO_FOLLOWERS} if no other worker needs it. */
  private final int[] leaderEntries;

  /** Takes the leaders of a completed screen for duplicates among {@code liveRows}. */
  Representatives(int workerIndex, int[] liveRows, EntryHolder holder, VariantRings rings) {
    this.workerIndex = workerIndex;
    this.liveRows = liveRows;
    this.heldEntries = holder.createHeldEntries();
    this.rings = rings;
    Entries entries = holder.getEntries();
    BitSet followers = holder.getFollowers();
    int leaderCount = entries.size() - followers.cardinality();
    long[] leaderSources = new long[leaderCount];
    leaderEntries = new int[leaderCount];
    int entry = -1;
    for (int i = 0; i < leaderCount; i++) {
      entry = followers.nextClearBit(entry + 1);
      leaderSources[i] = entries.firstSources()[entry];
      leaderEntries[i] = entry;
    }
    RadixSort.sortPairs(leaderSources, leaderEntries, leaderCount);
    firstSources = new int[leaderCount];
    var tallies = new TallyArray(entries.tallies().getFormat(), leaderCount);
    rowSet = new RowSet(new int[leaderCount], tallies);
    for (int i = 0; i < leaderCount; i++) {
      firstSources[i] = (int) leaderSources[i];
      rowSet.rows()[i] = liveRows[firstSources[i]];
      tallies.addTally(i, entries.tallies(), leaderEntries[i]);
      tallies.addTally(i, holder.getFollowerTallies(), leaderEntries[i]);
      if (holder.getFollowerTallies().getRowCount(leaderEntries[i]) == 0) {
        leaderEntries[i] = NO_FOLLOWERS;
      }
    }
  }

  RowSet getRowSet() {
    return rowSet;
  }

  /** Visits the representative at index {@code source} of the row set, and its duplicates. */
  void visitRepresentedRows(int source, RowAddress.Visitor visitor) {
    Entries.visitSources(
        firstSources[source],
        heldEntries.nextSources(),
        duplicate -> visitor.visitRow(liveRows[duplicate]));
    int entry = leaderEntries[source];
    if (entry != NO_FOLLOWERS) {
      int owner = Ranges.findRange(heldEntries.ownerBounds(), entry);
      int ordinal = entry - heldEntries.ownerBounds()[owner];
      visitor.visitAddress(new RowAddress(Kind.DUPLICATE_VARIANT, owner, workerIndex, ordinal));
    }
  }

  /** Resolves an address of the kind {@link Kind#DUPLICATE_VARIANT}. */
  void visitFollowers(RowAddress leader, RowAddress.Visitor visitor) {
    rings.visitVariant(
        leader.peer(),
        leader.index(),
        (holder, ordinal) -> {
          if (holder != leader.peer() || ordinal != leader.index()) {
            visitor.visitAddress(
                new RowAddress(Kind.DUPLICATE_ENTRY, holder, workerIndex, ordinal));
          }
        });
  }

  /** Resolves an address of the kind {@link Kind#DUPLICATE_ENTRY}. */
  void visitFollowerRows(RowAddress follower, RowAddress.Visitor visitor) {
    heldEntries.visitSources(
        follower.peer(), follower.index(), source -> visitor.visitRow(liveRows[source]));
  }
}
