package dev.fdrepair.repair.decision.model;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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

  private final Long2ObjectMap<State> statesByCell = new Long2ObjectOpenHashMap<>();
  private final IntOpenHashSet rows = new IntOpenHashSet();

  public void setState(int row, int column, State state) {
    rows.add(row);
    statesByCell.put(packCell(row, column), state);
  }

  public boolean containsRow(int row) {
    return rows.contains(row);
  }

  public @Nullable State findState(int row, int column) {
    return statesByCell.get(packCell(row, column));
  }

  private static long packCell(int row, int column) {
    return ((long) row << Integer.SIZE) | column;
  }
}
