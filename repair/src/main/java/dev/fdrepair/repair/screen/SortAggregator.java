package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.RowHasher.RowRange;
import java.util.Arrays;

/**
 * Aggregates rows with many distinct tuples. The entries have to be sorted anyway, so it sorts the
 * rows and merges equal neighbors, which avoids a cache miss per row in a large hash table.
 */
final class SortAggregator {
  private final RowSet sources;
  private final long[] sortKeys;
  private final long[] fingerprintsBySource;

  SortAggregator(RowSet sources) {
    this.sources = sources;
    sortKeys = new long[sources.rows().length];
    fingerprintsBySource = new long[sources.rows().length];
  }

  /** Returns the sorted entries. The rows are hashed by {@code taskCount} parallel tasks. */
  Entries aggregateRows(Worker worker, Projection projection, int taskCount) {
    worker
        .scheduler()
        .runInParallel(
            taskCount,
            task -> {
              int start = (int) ((long) sortKeys.length * task / taskCount);
              int end = (int) ((long) sortKeys.length * (task + 1) / taskCount);
              var range = new RowRange(sources.rows(), start, end);
              hashRows(RowHasher.forTuples(worker, projection, range));
            });
    int[] sortedSources = new int[sortKeys.length];
    int includedCount = 0;
    for (int source = 0; source < sortKeys.length; source++) {
      if (sortKeys[source] >= 0) {
        sortKeys[includedCount] = sortKeys[source];
        sortedSources[includedCount++] = source;
      }
    }
    RadixSort.sortPairs(sortKeys, sortedSources, includedCount);
    return mergeEqualTuples(sortedSources, includedCount);
  }

  private void hashRows(RowHasher hasher) {
    while (hasher.hashNextBlock()) {
      long[] keyHashes = hasher.getKeyHashes();
      long[] fingerprints = hasher.getFingerprints();
      int blockStart = hasher.getBlockStart();
      int blockSize = hasher.getBlockSize();
      System.arraycopy(fingerprints, 0, fingerprintsBySource, blockStart, blockSize);
      for (int i = 0; i < blockSize; i++) {
        sortKeys[blockStart + i] = Entries.createSortKey(keyHashes[i], fingerprints[i]);
      }
    }
  }

  /** Compacts {@code sortKeys} and {@code sortedSources} in place, to one element per entry. */
  private Entries mergeEqualTuples(int[] sortedSources, int includedCount) {
    long[] fingerprints = new long[includedCount];
    for (int i = 0; i < includedCount; i++) {
      fingerprints[i] = fingerprintsBySource[sortedSources[i]];
    }
    int[] nextSources = new int[sortKeys.length];
    Arrays.fill(nextSources, Entries.END_OF_LIST);
    var tallies = new TallyArray(sources.tallies().getFormat(), includedCount);
    int entry = -1;
    for (int i = 0; i < includedCount; i++) {
      int source = sortedSources[i];
      if (entry >= 0 && sortKeys[i] == sortKeys[entry] && fingerprints[i] == fingerprints[entry]) {
        nextSources[source] = sortedSources[entry];
      } else {
        entry++;
        sortKeys[entry] = sortKeys[i];
        fingerprints[entry] = fingerprints[i];
      }
      sortedSources[entry] = source;
      tallies.addTally(entry, sources.tallies(), source);
    }
    return new Entries(entry + 1, sortKeys, fingerprints, tallies, sortedSources, nextSources);
  }
}
