package dev.fdrepair.repair.decision.model;

import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableIntMap;
import dev.fdrepair.repair.spill.SpillableLongList;
import org.jspecify.annotations.Nullable;

/** What later iterations must know about the cells that this pass has rewritten. */
public final class RewriteStates {
  /**
   * The state of one rewritten cell.
   *
   * @param iteration the iteration that rewrote it
   * @param time see {@link CellRepair#time}
   * @param isPinned whether a detach has fixed the value, so that no vote changes it: the NULL that
   *     takes a row out of a group, or a value that has stopped such a NULL from spreading
   * @param substitutingDeterminant the determinant under which it lost a close vote to a dissimilar
   *     value, or {@link RuleIndex#NONE}
   */
  public record State(
      int iteration, long time, boolean isStale, boolean isPinned, int substitutingDeterminant) {}

  private static final int STALE_FLAG = 1;
  private static final int PINNED_FLAG = 2;
  private static final int FLAG_BITS = 2;

  // The elements of a state, each but the time with two ints.
  private static final int COLUMN_AND_PREVIOUS_STATE = 0;
  private static final int DETERMINANT_AND_ITERATION = 1;
  private static final int TIME = 2;

  /** Each row's states are linked from the latest to the first, by their offsets. */
  private final SpillableLongList states;

  private final SpillableIntMap latestStatesByRow;
  private long cellCount;

  /** Creates states that never change. */
  public RewriteStates() {
    this(new SlabPool(Long.MAX_VALUE, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));
  }

  public RewriteStates(SlabPool pool) {
    states = new SpillableLongList(pool);
    latestStatesByRow = new SpillableIntMap(pool);
  }

  /** Returns the number of cells that have a state. */
  public long getCellCount() {
    return cellCount;
  }

  public void setState(int row, int column, State state) {
    cellCount += findState(row, column) == null ? 1 : 0;
    int flags = (state.isStale ? STALE_FLAG : 0) | (state.isPinned ? PINNED_FLAG : 0);
    states.addInts(column, latestStatesByRow.put(row, states.getSize()));
    states.addInts(state.substitutingDeterminant, (state.iteration << FLAG_BITS) | flags);
    states.add(state.time);
  }

  public boolean containsRow(int row) {
    return latestStatesByRow.get(row) != SpillableIntMap.ABSENT;
  }

  public @Nullable State findState(int row, int column) {
    for (int offset = latestStatesByRow.get(row);
        offset != SpillableIntMap.ABSENT;
        offset = states.getLowInt(offset + COLUMN_AND_PREVIOUS_STATE)) {
      if (states.getHighInt(offset + COLUMN_AND_PREVIOUS_STATE) == column) {
        int iterationAndFlags = states.getLowInt(offset + DETERMINANT_AND_ITERATION);
        return new State(
            iterationAndFlags >> FLAG_BITS,
            states.get(offset + TIME),
            (iterationAndFlags & STALE_FLAG) != 0,
            (iterationAndFlags & PINNED_FLAG) != 0,
            states.getHighInt(offset + DETERMINANT_AND_ITERATION));
      }
    }
    return null;
  }
}
