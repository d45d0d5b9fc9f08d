package dev.fdrepair.repair.screen;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The sources of each entry, which is what a holder keeps of its {@link Entries}. Thread-safe.
 *
 * <p>The sources of a {@linkplain DominantTuples dominant tuple} are hardly ever asked for. The
 * first request for any of them scans the rows again.
 */
final class SourceLists {
  private static final int NO_SOURCE = -1;

  private final int[] firstSources;

  // Parallel arrays, in order of the entries.
  private final int[] furtherEntries;
  private final int[] furtherSources;

  private final int[] dominantEntries;
  private final Supplier<LinkedSources> dominantSources;

  /** A linked list for each dominant entry, which ends with {@link #NO_SOURCE}. */
  private record LinkedSources(int[] heads, int[] nextSources) {}

  /** Keeps the lists of {@code entries}, which came from the single projection of {@code scan}. */
  SourceLists(Entries entries, RowScan scan) {
    firstSources = entries.getFirstSources();
    LongArrayList pairs = entries.getFurtherSources();
    furtherEntries = new int[pairs.size()];
    furtherSources = new int[pairs.size()];
    for (int i = 0; i < furtherSources.length; i++) {
      furtherEntries[i] = Entries.unpackEntry(pairs.getLong(i));
      furtherSources[i] = (int) pairs.getLong(i);
    }
    dominantEntries = entries.getDominantEntries().stream().toArray();
    long[] fingerprints =
        Arrays.stream(dominantEntries).mapToLong(entries::getFingerprint).toArray();
    dominantSources = Suppliers.memoize(() -> linkSources(scan, fingerprints));
  }

  int getFirstSource(int entry) {
    return firstSources[entry];
  }

  void visitSources(int entry, IntConsumer visitor) {
    int dominantIndex = Arrays.binarySearch(dominantEntries, entry);
    if (dominantIndex >= 0) {
      LinkedSources lists = dominantSources.get();
      for (int source = lists.heads()[dominantIndex];
          source != NO_SOURCE;
          source = lists.nextSources()[source]) {
        visitor.accept(source);
      }
      return;
    }
    visitor.accept(firstSources[entry]);
    int index = Arrays.binarySearch(furtherEntries, entry);
    while (index > 0 && furtherEntries[index - 1] == entry) {
      index--;
    }
    for (; index >= 0 && index < furtherEntries.length && furtherEntries[index] == entry; index++) {
      visitor.accept(furtherSources[index]);
    }
  }

  private static LinkedSources linkSources(RowScan scan, long[] fingerprints) {
    var indexesByFingerprint =
        new Long2IntOpenHashMap(fingerprints, IntStream.range(0, fingerprints.length).toArray());
    int[] heads = new int[fingerprints.length];
    Arrays.fill(heads, NO_SOURCE);
    int[] nextSources = new int[scan.rows().getSourceCount()];
    scan.openHasher()
        .hashAllBlocks(chunk -> {
          for (int i = 0; i < chunk.size(); i++) {
            int index = indexesByFingerprint.getOrDefault(chunk.fingerprints()[i], -1);
            if (index >= 0 && chunk.keyHashes()[i] != HashedChunk.EXCLUDED) {
              nextSources[chunk.firstSource() + i] = heads[index];
              heads[index] = chunk.firstSource() + i;
            }
          }
        });
    return new LinkedSources(heads, nextSources);
  }
}
