package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.RowAddress.Kind;
import dev.fdrepair.repair.table.Ranges;
import dev.fdrepair.repair.table.Snapshot;
import java.util.List;

/**
 * One worker's representatives of a family, and its links to their duplicates. Immutable.
 *
 * <p>The duplicates are screened in slices. A <em>sliced</em> entry or ordinal is its number in its
 * slice times the slice count, plus the slice.
 */
final class Representatives {
  private final int workerIndex;
  private final int sliceCount;
  private final List<HeldEntries> entriesBySlice;
  private final List<VariantRings> ringsBySlice;
  private final RowSet rows;
  private final TallyArray tallies;

  /** For each representative, its sliced entry; complemented if it has no follower. */
  private final int[] leaders;

  Representatives(Worker worker, TallyFormat format, List<DuplicateSlice> slices) {
    workerIndex = worker.getIndex();
    sliceCount = slices.size();
    entriesBySlice = slices.stream().map(DuplicateSlice::heldEntries).toList();
    ringsBySlice = slices.stream().map(DuplicateSlice::rings).toList();
    Snapshot snapshot = worker.table().getSnapshot();
    long[] rowBitmap = new long[Math.ceilDiv(snapshot.getRowLimit(), Long.SIZE)];
    slices.forEach(slice -> markLeaderRows(slice, rowBitmap));
    var leaderRows = new RankedSet(rowBitmap);
    rows = RowSet.ofLiveRows(snapshot, leaderRows.listMembers());
    tallies = new TallyArray(format, rows.getSourceCount());
    leaders = new int[rows.getSourceCount()];
    worker
        .scheduler()
        .runInParallel(sliceCount, index -> addLeaders(index, slices.get(index), leaderRows));
  }

  Sources getSources() {
    return new Sources(rows, tallies, this);
  }

  /** Visits the representative {@code source} and its duplicates. */
  void visitRepresentedRows(int source, RowAddress.Visitor visitor) {
    int slicedEntry = DuplicateSlice.getEntry(leaders[source]);
    int slice = slicedEntry % sliceCount;
    int entry = slicedEntry / sliceCount;
    entriesBySlice.get(slice).sourceLists().visitSources(entry, visitor::visitRow);
    if (leaders[source] >= 0) {
      int[] ownerBounds = entriesBySlice.get(slice).ownerBounds();
      int owner = Ranges.findRange(ownerBounds, entry);
      int slicedOrdinal = (entry - ownerBounds[owner]) * sliceCount + slice;
      visitor.visitAddress(
          new RowAddress(Kind.DUPLICATE_VARIANT, owner, workerIndex, slicedOrdinal));
    }
  }

  /** Resolves an address of the kind {@link Kind#DUPLICATE_VARIANT}. */
  void visitFollowers(RowAddress leader, RowAddress.Visitor visitor) {
    int slice = leader.index() % sliceCount;
    EntryVisitor followerVisitor =
        (holder, ordinal) -> {
          int slicedOrdinal = ordinal * sliceCount + slice;
          if (holder != leader.peer() || slicedOrdinal != leader.index()) {
            visitor.visitAddress(
                new RowAddress(Kind.DUPLICATE_ENTRY, holder, workerIndex, slicedOrdinal));
          }
        };
    ringsBySlice
        .get(slice)
        .visitVariant(leader.peer(), leader.index() / sliceCount, followerVisitor);
  }

  /** Resolves an address of the kind {@link Kind#DUPLICATE_ENTRY}. */
  void visitFollowerRows(RowAddress follower, RowAddress.Visitor visitor) {
    entriesBySlice
        .get(follower.index() % sliceCount)
        .visitSources(follower.peer(), follower.index() / sliceCount, visitor::visitRow);
  }

  private static void markLeaderRows(DuplicateSlice slice, long[] rowBitmap) {
    for (int leader : slice.leaders()) {
      int row = slice.getRow(leader);
      rowBitmap[row / Long.SIZE] |= 1L << row;
    }
  }

  private void addLeaders(int sliceIndex, DuplicateSlice slice, RankedSet leaderRows) {
    for (int leader : slice.leaders()) {
      int entry = DuplicateSlice.getEntry(leader);
      int complementMask = entry ^ leader;
      int source = leaderRows.getRank(slice.getRow(leader));
      tallies.copyTally(source, slice.variantTallies(), entry);
      leaders[source] = (entry * sliceCount + sliceIndex) ^ complementMask;
    }
  }
}
