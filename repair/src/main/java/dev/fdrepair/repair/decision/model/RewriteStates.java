package dev.fdrepair.repair.decision.model;

import dev.fdrepair.core.memory.MemoryAccount;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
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

  private static final long BYTES_PER_CELL = 40;
  private static final long BYTES_PER_STATE = 64;

  private final Long2ObjectMap<State> statesByCell = new Long2ObjectOpenHashMap<>();
  private final IntOpenHashSet rows = new IntOpenHashSet();

  /** Many cells have equal states, which they share. */
  private final Map<State, State> distinctStates = new HashMap<>();

  private final MemoryAccount memory;

  /** Creates states that never change. */
  public RewriteStates() {
    this(MemoryAccount.createUnlimited());
  }

  public RewriteStates(MemoryAccount memory) {
    this.memory = memory;
  }

  public void setState(int row, int column, State state) {
    memory.reserveBytes(BYTES_PER_CELL + (distinctStates.containsKey(state) ? 0 : BYTES_PER_STATE));
    rows.add(row);
    statesByCell.put(packCell(row, column), distinctStates.computeIfAbsent(state, _ -> state));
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
