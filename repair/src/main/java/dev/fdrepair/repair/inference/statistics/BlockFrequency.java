package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.exchange.Exchange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;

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

  /** Counts the rows with one and with several dissenting dependents, in one round. */
  public static BlockFrequency countBlocks(int ruleCount, Dissent dissent, Exchange exchange) {
    var cellCounts = new Long2IntOpenHashMap(dissent.getCells().size());
    dissent.getCells().forEach(cell -> cellCounts.addTo(packRowAndDeterminant(cell), 1));
    var counts = new CountMatrix(2, ruleCount);
    for (Dissent.Cell cell : dissent.getCells()) {
      int cellCount = cellCounts.put(packRowAndDeterminant(cell), 0);
      if (cellCount > 1) {
        counts.addCount(0, cell.group().determinant().index(), 1);
      } else if (cellCount == 1) {
        counts.addCount(1, cell.rule().index(), 1);
      }
    }
    long[][] totals = counts.sumOverWorkers(exchange);
    return new BlockFrequency(totals[0], totals[1]);
  }

  public boolean areFrequent(int determinant) {
    return determinantsWithBlocks.get(determinant);
  }

  private static long packRowAndDeterminant(Dissent.Cell cell) {
    return ((long) cell.row() << Integer.SIZE) | cell.group().determinant().index();
  }
}
