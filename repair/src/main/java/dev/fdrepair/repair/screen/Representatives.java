package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.RowAddress.Kind;
import dev.fdrepair.repair.table.Ranges;
import java.util.BitSet;
import java.util.List;

/**
 * One worker's representatives of a family, and its links to their duplicates. Immutable.
 *
 * <p>The duplicates are screened in {@link #SLICE_COUNT} slices. A <em>sliced</em> entry or ordinal
 * is its number in its slice times that count, plus the slice.
 */
final class Representatives {
  /** Lets up to this many cores work on one family. */
  static final int SLICE_COUNT = 4;

  private static final int NO_FOLLOWERS = -1;

  private final int workerIndex;
  private final int[] liveRows;
  private final SourceLinks localDuplicates;
  private final List<Slice> slices;
  private final RowSet rowSet;

  /** For each representative, its index in {@code liveRows}, which heads its local duplicates. */
  private final int[] firstSources;

  /** For each representative, its sliced entry, or {@link #NO_FOLLOWERS}. */
  private final int[] leaderEntries;

  private record Slice(HeldEntries heldEntries, VariantRings rings) {}

  /** Takes the leaders of the completed screens for duplicates among {@code liveRows}. */
  Representatives(Worker worker, int[] liveRows, List<ScreenRounds> screens) {
    this.liveRows = liveRows;
    workerIndex = worker.getIndex();
    localDuplicates =
        SourceLinks.ofAllLists(screens.getFirst().getHolder().getEntries().nextSources());
    slices =
        worker.mapInParallel(
            screens,
            screen ->
                new Slice(
                    HeldEntries.withAllLists(screen.getHolder(), localDuplicates),
                    screen.getOwner().createRings()));
    var leaderSources = new BitSet(liveRows.length);
    screens.forEach(screen -> addLeaderSources(screen.getHolder(), leaderSources));
    var ranks = new RankedSet(leaderSources);
    firstSources = ranks.listMembers();
    leaderEntries = new int[firstSources.length];
    rowSet =
        new RowSet(
            Gather.selectInts(liveRows, firstSources, firstSources.length),
            new TallyArray(screens.getFirst().getFormat().tallyFormat(), firstSources.length));
    for (int slice = 0; slice < SLICE_COUNT; slice++) {
      addLeaders(slice, screens.get(slice).getHolder(), ranks);
    }
  }

  RowSet getRowSet() {
    return rowSet;
  }

  /** Visits the representative at index {@code source} of the row set, and its duplicates. */
  void visitRepresentedRows(int source, RowAddress.Visitor visitor) {
    localDuplicates.visitSources(
        firstSources[source], duplicate -> visitor.visitRow(liveRows[duplicate]));
    if (leaderEntries[source] != NO_FOLLOWERS) {
      int slice = leaderEntries[source] % SLICE_COUNT;
      int entry = leaderEntries[source] / SLICE_COUNT;
      int[] ownerBounds = slices.get(slice).heldEntries().ownerBounds();
      int owner = Ranges.findRange(ownerBounds, entry);
      int slicedOrdinal = (entry - ownerBounds[owner]) * SLICE_COUNT + slice;
      visitor.visitAddress(
          new RowAddress(Kind.DUPLICATE_VARIANT, owner, workerIndex, slicedOrdinal));
    }
  }

  /** Resolves an address of the kind {@link Kind#DUPLICATE_VARIANT}. */
  void visitFollowers(RowAddress leader, RowAddress.Visitor visitor) {
    int slice = leader.index() % SLICE_COUNT;
    EntryVisitor followerVisitor =
        (holder, ordinal) -> {
          int slicedOrdinal = ordinal * SLICE_COUNT + slice;
          if (holder != leader.peer() || slicedOrdinal != leader.index()) {
            visitor.visitAddress(
                new RowAddress(Kind.DUPLICATE_ENTRY, holder, workerIndex, slicedOrdinal));
          }
        };
    slices
        .get(slice)
        .rings()
        .visitVariant(leader.peer(), leader.index() / SLICE_COUNT, followerVisitor);
  }

  /** Resolves an address of the kind {@link Kind#DUPLICATE_ENTRY}. */
  void visitFollowerRows(RowAddress follower, RowAddress.Visitor visitor) {
    HeldEntries entries = slices.get(follower.index() % SLICE_COUNT).heldEntries();
    entries.visitSources(
        follower.peer(),
        follower.index() / SLICE_COUNT,
        source -> visitor.visitRow(liveRows[source]));
  }

  private static void addLeaderSources(EntryHolder holder, BitSet leaderSources) {
    int[] entrySources = holder.getEntries().firstSources();
    holder.visitLeaders(entry -> leaderSources.set(entrySources[entry]));
  }

  private void addLeaders(int slice, EntryHolder holder, RankedSet leaderSources) {
    Entries entries = holder.getEntries();
    TallyArray followerTallies = holder.getFollowerTallies();
    holder.visitLeaders(entry -> {
      int representative = leaderSources.getRank(entries.firstSources()[entry]);
      rowSet.tallies().addTally(representative, entries.tallies(), entry);
      rowSet.tallies().addTally(representative, followerTallies, entry);
      leaderEntries[representative] =
          followerTallies.getRowCount(entry) == 0 ? NO_FOLLOWERS : entry * SLICE_COUNT + slice;
    });
  }
}
