package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The columns of a rule. */
public record Dependency(List<Integer> determinant, int dependent) {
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
