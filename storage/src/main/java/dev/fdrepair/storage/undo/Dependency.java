package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a rule.
 *
 * @param otherInputs those of its conditions, and the time by which it prefers the latest value
 */
public record Dependency(
    List<Integer> determinant, int dependent, List<Integer> otherInputs, boolean prefersLatest) {
  /** Whether one of {@code columns} decides the row's group, or the effect of its vote. */
  boolean hasInputIn(BitSet columns) {
    return hasDeterminantIn(columns) || otherInputs.stream().anyMatch(columns::get);
  }

  boolean hasDeterminantIn(BitSet columns) {
    return determinant.stream().anyMatch(columns::get);
  }

  /** Identifies a group of this rule together with one dependent value, on every shard alike. */
  long hashGroupValue(IntFunction<@Nullable Value> determinantCells, @Nullable Value value) {
    return addDeterminant(Hashes.combineHashes(dependent, hashCell(value)), determinantCells);
  }

  /** Like {@link #hashGroupValue}, for the group with any value. */
  long hashGroup(IntFunction<@Nullable Value> determinantCells) {
    return addDeterminant(Hashes.mixBits(~dependent), determinantCells);
  }

  private long addDeterminant(long seed, IntFunction<@Nullable Value> determinantCells) {
    long hash = seed;
    for (int column : determinant) {
      hash =
          Hashes.combineHashes(
              Hashes.combineHashes(hash, column), hashCell(determinantCells.apply(column)));
    }
    return hash;
  }

  private static long hashCell(@Nullable Value cell) {
    return cell == null ? 0 : Hashes.hashStable(cell.getBytes(), 0, cell.getLength());
  }
}
