package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Determinant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tells copied blocks from wrong keys by their number. Both make a row dissent in several
 * dependents of one determinant. A key is wrong about as often as any other column, so a larger
 * number of such rows indicates blocks. Without enough errors to tell, blocks are assumed, because
 * a rule's author expects its dependents to be rewritten.
 */
public final class BlockFrequency {
  private static final int PRIOR_BLOCK_COUNT = 3;

  /** A key may be wrong this many times as often as the average column. */
  private static final double KEY_ERROR_FACTOR = 1.5;

  // The items of the count matrix, whose counters are determinants and rules respectively.
  private static final int BLOCKS = 0;
  private static final int ISOLATED_CELLS = 1;
  private static final int ITEM_COUNT = 2;

  private final BitSet determinantsWithBlocks = new BitSet();

  private BlockFrequency(long[] blockCountsByDeterminant, long[] isolatedCountsByRule) {
    double isolatedCount =
        Arrays.stream(isolatedCountsByRule).filter(count -> count > 0).average().orElse(0);
    for (int index = 0; index < blockCountsByDeterminant.length; index++) {
      determinantsWithBlocks.set(
          index,
          blockCountsByDeterminant[index] + PRIOR_BLOCK_COUNT > KEY_ERROR_FACTOR * isolatedCount);
    }
  }

  /** Counts the rows with one and with several dissenting dependents of each determinant. */
  public static Supplier<BlockFrequency> countBlocks(
      RuleSet ruleSet, Dissent dissent, ReductionBatch batch) {
    var counter = new BlockCounter(ruleSet);
    for (int entry = 0; entry < dissent.getEntryCount(); entry++) {
      counter.addCell(dissent.getRow(entry), dissent.getRule(entry).index());
    }
    Supplier<long[][]> sums = counter.counts.sumOverWorkers(batch);
    return () -> {
      long[][] totals = sums.get();
      return new BlockFrequency(totals[BLOCKS], totals[ISOLATED_CELLS]);
    };
  }

  public boolean areFrequent(int determinant) {
    return determinantsWithBlocks.get(determinant);
  }

  /** Counts a row's first cell under a determinant as isolated, until a second one follows. */
  private static final class BlockCounter {
    private static final int NONE = -1;

    private final CountMatrix counts;
    private final int[] determinantsByRule;
    private final int[] latestRowsByDeterminant;
    private final int[] isolatedRulesByDeterminant;

    BlockCounter(RuleSet ruleSet) {
      List<Determinant> determinants = Determinant.listDeterminants(ruleSet);
      determinantsByRule = new int[ruleSet.rules().size()];
      for (Determinant determinant : determinants) {
        determinant.rules().forEach(rule -> determinantsByRule[rule.index()] = determinant.index());
      }
      counts = new CountMatrix(ITEM_COUNT, determinantsByRule.length);
      isolatedRulesByDeterminant = new int[determinants.size()];
      latestRowsByDeterminant = new int[determinants.size()];
      Arrays.fill(latestRowsByDeterminant, NONE);
    }

    /** The cells of one row must be added consecutively. */
    void addCell(int row, int rule) {
      int determinant = determinantsByRule[rule];
      if (latestRowsByDeterminant[determinant] != row) {
        latestRowsByDeterminant[determinant] = row;
        isolatedRulesByDeterminant[determinant] = rule;
        counts.addCount(ISOLATED_CELLS, rule, 1);
      } else if (isolatedRulesByDeterminant[determinant] != NONE) {
        counts.addCount(ISOLATED_CELLS, isolatedRulesByDeterminant[determinant], -1);
        counts.addCount(BLOCKS, determinant, 1);
        isolatedRulesByDeterminant[determinant] = NONE;
      }
    }
  }
}
