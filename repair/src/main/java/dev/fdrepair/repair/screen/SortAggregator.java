package dev.fdrepair.repair.screen;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Aggregates rows with many distinct tuples. The entries have to be sorted anyway, so it sorts the
 * rows and merges equal neighbors, which avoids a cache miss per row in a large hash table.
 */
final class SortAggregator {
  private final RowSet sources;
  private final long[] sortKeysBySource;
  private final long[] fingerprintsBySource;
  private final int[] nextSources;

  SortAggregator(RowSet sources) {
    this.sources = sources;
    sortKeysBySource = new long[sources.rows().length];
    fingerprintsBySource = new long[sources.rows().length];
    nextSources = new int[sources.rows().length];
    Arrays.fill(nextSources, Entries.END_OF_LIST);
  }

  /**
   * Returns the sorted entries of each <em>slice</em>. A tuple's fingerprint selects its slice, so
   * the slices can be aggregated, and then screened, in parallel.
   *
   * @param sliceCount a power of two; with 1, all work stays on the calling thread
   */
  List<Entries> aggregateRows(Worker worker, Projection projection, int sliceCount) {
    List<Integer> slices = IntStream.range(0, sliceCount).boxed().toList();
    List<RowRange> batches = RowRange.splitByBatch(worker.table().getSnapshot(), sources.rows());
    Consumer<RowRange> hashBatch =
        range -> hashRows(RowHasher.forTuples(worker, projection, range));
    if (sliceCount == 1) {
      batches.forEach(hashBatch);
    } else {
      worker.runInParallel(batches, hashBatch);
    }
    return worker.mapInParallel(slices, slice -> aggregateSlice(listSources(slice, sliceCount)));
  }

  private void hashRows(RowHasher hasher) {
    while (hasher.hashNextBlock()) {
      storeBlock(hasher);
    }
  }

  private void storeBlock(RowHasher hasher) {
    long[] keyHashes = hasher.getKeyHashes();
    long[] fingerprints = hasher.getFingerprints();
    int blockStart = hasher.getBlockStart();
    int blockSize = hasher.getBlockSize();
    System.arraycopy(fingerprints, 0, fingerprintsBySource, blockStart, blockSize);
    for (int i = 0; i < blockSize; i++) {
      sortKeysBySource[blockStart + i] = Entries.createSortKey(keyHashes[i], fingerprints[i]);
    }
  }

  /** The sign bit in the mask leaves the excluded rows out of every slice. */
  private int[] listSources(int slice, int sliceCount) {
    long mask = Long.MIN_VALUE | (sliceCount - 1);
    int size = 0;
    for (long sortKey : sortKeysBySource) {
      size += countIfZero((sortKey & mask) ^ slice);
    }
    int[] sliceSources = new int[size];
    for (int source = 0, count = 0; count < size; source++) {
      sliceSources[count] = source;
      count += countIfZero((sortKeysBySource[source] & mask) ^ slice);
    }
    return sliceSources;
  }

  /** Sorts {@code sliceSources} and compacts them in place, to one for each entry. */
  private Entries aggregateSlice(int[] sliceSources) {
    int size = sliceSources.length;
    long[] sortKeys = Gather.selectLongs(sortKeysBySource, sliceSources, size);
    RadixSort.sortPairs(sortKeys, sliceSources, size);
    long[] fingerprints = Gather.selectLongs(fingerprintsBySource, sliceSources, size);
    TallyArray sortedTallies = sources.tallies().selectTallies(sliceSources, size);
    var tallies = new TallyArray(sortedTallies.getFormat(), size);
    int entry = -1;
    for (int i = 0; i < size; i++) {
      int source = sliceSources[i];
      if (entry >= 0 && sortKeys[i] == sortKeys[entry] && fingerprints[i] == fingerprints[entry]) {
        nextSources[source] = sliceSources[entry];
      } else {
        entry++;
        sortKeys[entry] = sortKeys[i];
        fingerprints[entry] = fingerprints[i];
      }
      sliceSources[entry] = source;
      tallies.addTally(entry, sortedTallies, i);
    }
    return new Entries(entry + 1, sortKeys, fingerprints, tallies, sliceSources, nextSources);
  }

  /** Returns 1 for 0, and otherwise 0, without a branch. */
  private static int countIfZero(long number) {
    return (int) (~(number | -number) >>> (Long.SIZE - 1));
  }
}
