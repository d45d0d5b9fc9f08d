package dev.fdrepair.bench.cascade;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The baseline for star contraction: every row repeatedly takes the least label of its neighbours.
 * It runs the workers' synchronous rounds on one thread, because a path needs millions of them, and
 * it favours the baseline: a hop between workers costs one round, and a hop within a worker none.
 */
final class LabelPropagation {
  private LabelPropagation() {}

  /** Returns the rounds until a path, whose row i is on {@code workersByRow[i]}, has one label. */
  static long countRounds(int[] workersByRow, long seed) {
    int rowCount = workersByRow.length;
    long[] labels = new SplittableRandom(seed).longs(rowCount).toArray();
    var senders = IntArrayList.toList(IntStream.range(0, rowCount));
    long roundCount = 0;
    for (; !senders.isEmpty(); roundCount++) {
      long[] sentLabels = senders.intStream().mapToLong(row -> labels[row]).toArray();
      var changedRows = new IntArrayList();
      for (int i = 0; i < sentLabels.length; i++) {
        for (int step = -1; step <= 1; step += 2) {
          int neighbour = senders.getInt(i) + step;
          for (int row = neighbour;
              row >= 0
                  && row < rowCount
                  && workersByRow[row] == workersByRow[neighbour]
                  && sentLabels[i] < labels[row];
              row += step) {
            labels[row] = sentLabels[i];
            changedRows.add(row);
          }
        }
      }
      senders = changedRows;
    }
    return roundCount;
  }
}
