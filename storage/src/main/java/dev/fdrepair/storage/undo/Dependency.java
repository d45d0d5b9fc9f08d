package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RuleSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a rule.
 *
 * @param otherInputs those of its conditions and of {@code trusts}, and the time by which it
 *     prefers the latest value
 */
public record Dependency(
    List<Integer> determinant,
    int dependent,
    List<Integer> otherInputs,
    boolean prefersLatest,
    List<RuleSet.Trust> trusts) {
  /** Returns the number of votes for which a row counts. */
  int getWeight(IntFunction<@Nullable Value> cells) {
    return getHashedWeight(column -> hashCell(cells.apply(column)));
  }

  /** Like {@link #getWeight}, for hashes like those of {@link #combineGroupValue}. */
  int getHashedWeight(IntToLongFunction cellHashes) {
    int weight = 1;
    for (RuleSet.Trust trust : trusts) {
      if (hashCell(trust.condition().value())
          == cellHashes.applyAsLong(trust.condition().column())) {
        weight = Math.max(weight, trust.weight());
      }
    }
    return weight;
  }

  int getMaxWeight() {
    return trusts.stream().mapToInt(RuleSet.Trust::weight).max().orElse(1);
  }

  /** Whether one of {@code columns} decides the row's group, or the effect of its vote. */
  boolean hasInputIn(BitSet columns) {
    return hasDeterminantIn(columns) || otherInputs.stream().anyMatch(columns::get);
  }

  boolean hasDeterminantIn(BitSet columns) {
    return determinant.stream().anyMatch(columns::get);
  }

  /** Identifies a group of this rule together with one dependent value, on every shard alike. */
  long hashGroupValue(IntFunction<@Nullable Value> determinantCells, @Nullable Value value) {
    return combineGroupValue(column -> hashCell(determinantCells.apply(column)), hashCell(value));
  }

  /**
   * Like {@link #hashGroupValue}, for the {@link Hashes#hashStable} of each cell, or 0 for NULL.
   */
  long combineGroupValue(IntToLongFunction determinantHashes, long valueHash) {
    return addDeterminant(Hashes.combineHashes(dependent, valueHash), determinantHashes);
  }

  /** Like {@link #hashGroupValue}, for the group with any value. */
  long hashGroup(IntFunction<@Nullable Value> determinantCells) {
    return addDeterminant(
        Hashes.mixBits(~dependent), column -> hashCell(determinantCells.apply(column)));
  }

  /** Like {@link #hashGroupValue}, for the value in any group. */
  long hashValue(@Nullable Value value) {
    return Hashes.combineHashes(hashRule(), hashCell(value));
  }

  /** Like {@link #hashGroupValue}, for any value in any group. */
  long hashRule() {
    return addDeterminant(Hashes.mixBits(dependent), _ -> 1);
  }

  private long addDeterminant(long seed, IntToLongFunction determinantHashes) {
    long hash = seed;
    for (int column : determinant) {
      hash =
          Hashes.combineHashes(
              Hashes.combineHashes(hash, column), determinantHashes.applyAsLong(column));
    }
    return hash;
  }

  private static long hashCell(@Nullable Value cell) {
    return cell == null ? 0 : Hashes.hashStable(cell.getBytes(), 0, cell.getLength());
  }
}
