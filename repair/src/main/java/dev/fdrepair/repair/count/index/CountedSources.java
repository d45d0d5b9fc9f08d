package dev.fdrepair.repair.count.index;

import com.google.common.base.Suppliers;
import dev.fdrepair.repair.spill.ArrayReader;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the real sources that a {@link PartialAggregator} has only counted. Where that is likely to
 * be needed, the scan has linked them in lists. Otherwise the first request scans again. One thread
 * at a time may start that scan, and any may read.
 */
final class CountedSources {
  private final CountContext context;
  private final IndexSpec spec;
  private final long[] fingerprints;
  private final int[] lastSources;
  private final @Nullable StoredArray previousSources;
  private final Supplier<Long2ObjectOpenHashMap<IntList>> sourcesByFingerprint =
      Suppliers.memoize(this::scanSources);

  CountedSources(
      CountContext context,
      IndexSpec spec,
      long[] fingerprints,
      int[] lastSources,
      @Nullable StoredArray previousSources) {
    this.context = context;
    this.spec = spec;
    this.fingerprints = fingerprints;
    this.lastSources = lastSources;
    this.previousSources = previousSources;
  }

  static CountedSources readFrom(ArrayReader reader, CountContext context, IndexSpec spec) {
    return new CountedSources(
        context,
        spec,
        reader.readLongs(),
        reader.readInts(),
        reader.readNumber() == 0 ? null : reader.readStoredArray(Integer.BYTES));
  }

  void writeTo(ArrayWriter writer) {
    writer.writeLongs(fingerprints);
    writer.writeInts(lastSources);
    writer.writeNumber(previousSources == null ? 0 : 1);
    if (previousSources != null) {
      writer.writeStoredArray(previousSources, Integer.BYTES);
    }
  }

  /** Returns the array for the lists, or null if it is not worth its memory. */
  static int @Nullable [] allocateLinks(CountContext context, IndexSpec spec, int threadCount) {
    long byteCount = countLinkBytes(spec, threadCount);
    return byteCount > 0 && context.slabs().tryReserveBytes(byteCount)
        ? new int[spec.sources().getCount()]
        : null;
  }

  /** Returns the size of the result of {@link #allocateLinks} if there is memory for it. */
  static long countLinkBytes(IndexSpec spec, int threadCount) {
    int count = spec.sources().getCount();
    return count < PartialAggregator.NO_SOURCE
            && PartialAggregator.mayCountWrongTuples(
                spec.statistics().keyCount(), count / threadCount)
        ? (long) Integer.BYTES * count
        : 0;
  }

  /** Returns the real sources of an entry whose real and counted ones are {@code sources}. */
  IntList expandSources(IntList sources) {
    var realSources = new IntArrayList(sources.size());
    for (int i = 0; i < sources.size(); i++) {
      int countedIndex = sources.getInt(i) - spec.sources().getCount();
      if (countedIndex < 0) {
        realSources.add(sources.getInt(i));
      } else if (previousSources == null) {
        return sourcesByFingerprint.get().get(fingerprints[countedIndex]);
      } else {
        for (int source = lastSources[countedIndex];
            source != PartialAggregator.NO_SOURCE;
            source = previousSources.getInt(source)) {
          realSources.add(source);
        }
      }
    }
    return realSources;
  }

  private Long2ObjectOpenHashMap<IntList> scanSources() {
    var lists = new Long2ObjectOpenHashMap<IntList>();
    Arrays.stream(fingerprints).forEach(fingerprint -> lists.put(fingerprint, new IntArrayList()));
    var hasher = new RowHasher(context, spec.sources(), List.of(spec.grouping()), 1);
    for (Sources.Range range : spec.sources().listRanges(Integer.MAX_VALUE)) {
      BitSet deletedRows = context.getSnapshot().getBatch(range.batchIndex()).getDeletedRows();
      hasher
          .getBlock()
          .visitBlocks(
              range,
              deletedRows,
              () -> hasher.hashBlock(spec, null, () -> collectSources(hasher, lists)));
    }
    return lists;
  }

  private static void collectSources(RowHasher hasher, Long2ObjectOpenHashMap<IntList> lists) {
    for (int i = 0; i < hasher.getChunkSize(); i++) {
      IntList sources = lists.get(hasher.getFingerprints()[i]);
      if (sources != null && hasher.getKeyHashes()[i] != RowHasher.EXCLUDED) {
        sources.add(hasher.getBlock().getSources()[hasher.getChunkStart() + i]);
      }
    }
  }
}
