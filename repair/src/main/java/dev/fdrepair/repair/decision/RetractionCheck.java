package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pass from reverting a load with its own copies of the value that the load has replaced.
 * The counts do not show which rows are copies, so such a repair is dropped, and left to a vote, if
 * its majority is among the {@link CopiedMajorities}. The pass task owns an instance.
 *
 * <p>After a large load, nearly every small majority needs that test. It then covers all of them,
 * so that it need not wait for the searches. Otherwise the repairs wait here.
 */
final class RetractionCheck implements AutoCloseable {
  /** Bounds the histories that are read for one reloaded row. */
  static final int MAX_COPY_RATIO = 16;

  /** With so many reloaded minority cells, no round tests whether any row waits here. */
  private static final int MIN_UNCOUNTED_CELL_COUNT = 100;

  /** An element of a hash set that is at least a third full. */
  private static final long BYTES_PER_ID = 24;

  private final EngineContext context;
  private final long reloadedCellCount;
  private final SlabPool pool;

  /** Null unless {@link #checkAllMajorities} has run. */
  private @Nullable LongSet copiedIds;

  // The waiting rows, their majorities, and the row of each of those.
  private final SpillableStringList rewritesByRow;
  private final CopiedMajorities majorities;
  private final SpillableLongList rowsByMajority;

  RetractionCheck(EngineContext context, ErrorModel errors) {
    this.context = context;
    reloadedCellCount = errors.countReloadedCells();
    pool = context.slabs().openChild();
    rewritesByRow = new SpillableStringList(pool);
    majorities = new CopiedMajorities(context);
    rowsByMajority = new SpillableLongList(pool);
  }

  /** A value of one column of one group, with the number of its rows. */
  record Majority(GroupKey group, long id, int rowCount) {
    static Majority of(Rule rule, GroupKey group, @Nullable Value value, long rowCount) {
      return new Majority(group, ClassIds.forGroup(rule, group.values(), value), (int) rowCount);
    }
  }

  /**
   * Whether the row of {@code timeline} may have supplied the value of all its conflicting rows.
   */
  static boolean mayBeRetracted(RowTimeline timeline, Conflict conflict) {
    return conflict.own().value() != null
        && conflict.conflicting().value() != null
        && conflict.conflicting().support().rowCount()
            <= MAX_COPY_RATIO * conflict.own().support().rowCount()
        && timeline.retractsValue(conflict.group().getDeterminant(), conflict.column());
  }

  /** Returns the majorities that {@code choice} yields to, and that may consist of copies. */
  static List<Majority> listMajorities(RowEvaluation.Choice choice) {
    List<Majority> majorities = new ArrayList<>(0);
    for (CellRepair repair : choice.plan().repairs()) {
      Conflict conflict = repair.conflict();
      if (conflict.violation() != null && mayBeRetracted(choice.row().getTimeline(), conflict)) {
        Value value = conflict.conflicting().value();
        majorities.add(
            Majority.of(
                conflict.violation().getRule(),
                conflict.group().getKey(),
                value,
                conflict.group().countRows(conflict.column(), value)));
      }
    }
    return majorities;
  }

  /**
   * Whether loads have changed enough cells for {@link #checkAllMajorities}. Equal on all workers.
   */
  boolean hasLargeLoad() {
    return reloadedCellCount
        >= context.exchange().getWorkerCount()
            * context.parameters().get(Parameter.MIN_WITNESS_CELL_COUNT);
  }

  /**
   * Tests each majority that {@link #listMajorities} can return for a row of {@code cells}.
   * Collective.
   */
  void checkAllMajorities(MinorityCells cells) {
    try (var candidates = new CopiedMajorities(context)) {
      BitSet indexes =
          context.clusterVersion().probesWitnessesAtResolvers()
              ? candidates.addAndTestUnwitnessedMajorities()
              : testMajoritiesOfCells(cells, candidates);
      pool.reserveBytes(BYTES_PER_ID * indexes.cardinality());
      copiedIds = LongOpenHashSet.toSet(indexes.stream().mapToLong(candidates::getId));
    }
  }

  private BitSet testMajoritiesOfCells(MinorityCells cells, CopiedMajorities candidates) {
    for (int entry = 0; entry < cells.getFirstEntry(cells.getRowCount()); entry++) {
      GroupRows group = cells.getGroup(entry);
      candidates.addMajorities(
          group, context.rules().getRule(group.determinant().index(), cells.getColumn(entry)));
    }
    return candidates.findCopiedIndexes(/* usesWitnesses= */ true);
  }

  /**
   * Adds the encoded {@code rewrites} of a row that yields to {@code rowMajorities} to {@code
   * pending}, now or in {@link #releaseRewrites}, if each of those has a row that is no copy.
   *
   * @param groupsToLoad receives the groups of the other majorities
   */
  void addRow(
      byte[] rewrites,
      List<Majority> rowMajorities,
      PendingRewrites pending,
      GroupKeySet groupsToLoad) {
    boolean isAccepted = true;
    for (Majority majority : rowMajorities) {
      if (copiedIds == null) {
        majorities.addMajority(majority);
        rowsByMajority.add(rewritesByRow.getSize());
        isAccepted = false;
      } else if (copiedIds.contains(majority.id)) {
        groupsToLoad.addKey(majority.group);
        isAccepted = false;
      }
    }
    if (isAccepted) {
      pending.addRow(rewrites);
    } else if (copiedIds == null) {
      rewritesByRow.addString(ByteSlice.of(rewrites));
    }
  }

  /** Decides the waiting rows, like {@link #addRow}. Collective. */
  void releaseRewrites(PendingRewrites pending, GroupKeySet groupsToLoad) {
    if (copiedIds != null
        || (reloadedCellCount < MIN_UNCOUNTED_CELL_COUNT
            && context.exchange().sumLongs(majorities.getSize())[0] == 0)) {
      return;
    }
    var retractingRows = new BitSet();
    for (int index : majorities.findCopiedIndexes(/* usesWitnesses= */ false).stream().toArray()) {
      retractingRows.set((int) rowsByMajority.get(index));
      groupsToLoad.addKey(majorities.getGroup(index));
    }
    for (int row = 0; row < rewritesByRow.getSize(); row++) {
      if (!retractingRows.get(row)) {
        pending.addRow(rewritesByRow.getString(row));
      }
    }
  }

  @Override
  public void close() {
    majorities.close();
    pool.releaseAll();
  }
}
