package dev.fdrepair.repair.screen;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sources of a holder's {@linkplain DominantTuples dominant} entries. They are hardly ever
 * asked for, so the first request scans the rows again. Any task may use it; tasks that race
 * compute equal lists.
 */
final class DominantSources {
  private static final int NO_SOURCE = -1;

  private final RowScan scan;
  private final int[] entries;
  private final long[] fingerprints;
  private volatile @Nullable LinkedLists lists;

  /** For each task of the scan and each entry, a list that ends with {@link #NO_SOURCE}. */
  private record LinkedLists(List<int[]> headsByTask, int[] nextSources) {}

  /**
   * Takes the dominant ones of {@code allEntries}, which came from the projection of {@code scan}.
   */
  DominantSources(Entries allEntries, RowScan scan) {
    this.scan = scan;
    entries = allEntries.getDominantEntries().stream().toArray();
    fingerprints = Arrays.stream(entries).mapToLong(allEntries::getFingerprint).toArray();
  }

  boolean containsEntry(int entry) {
    return Arrays.binarySearch(entries, entry) >= 0;
  }

  void visitSources(int entry, IntConsumer visitor) {
    LinkedLists linked = lists;
    if (linked == null) {
      linked = scanSources();
      lists = linked;
    }
    int index = Arrays.binarySearch(entries, entry);
    for (int[] heads : linked.headsByTask()) {
      for (int source = heads[index]; source != NO_SOURCE; source = linked.nextSources()[source]) {
        visitor.accept(source);
      }
    }
  }

  private LinkedLists scanSources() {
    var indexesByFingerprint =
        new Long2IntOpenHashMap(fingerprints, IntStream.range(0, entries.length).toArray());
    int[] nextSources = new int[scan.rows().getSourceCount()];
    return new LinkedLists(
        scan.runInParallel(hasher -> linkSources(hasher, indexesByFingerprint, nextSources)),
        nextSources);
  }

  /** Returns the heads of one task's lists. */
  private int[] linkSources(
      RowHasher hasher, Long2IntOpenHashMap indexesByFingerprint, int[] nextSources) {
    int[] heads = new int[entries.length];
    Arrays.fill(heads, NO_SOURCE);
    hasher.hashAllBlocks(chunk -> {
      for (int i = 0; i < chunk.size(); i++) {
        int index = indexesByFingerprint.getOrDefault(chunk.fingerprints()[i], -1);
        if (index >= 0 && chunk.keyHashes()[i] != HashedChunk.EXCLUDED) {
          nextSources[chunk.firstSource() + i] = heads[index];
          heads[index] = chunk.firstSource() + i;
        }
      }
    });
    return heads;
  }
}
