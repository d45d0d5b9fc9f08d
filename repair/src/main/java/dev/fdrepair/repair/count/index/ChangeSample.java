package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds the keys that have gained too many tuples for one resolver since a snapshot was indexed,
 * such as a placeholder that a feed has loaded. {@link KeySample} finds those of the snapshot.
 */
final class ChangeSample {
  /** At most about so many changed rows of each grouping are sampled on each worker. */
  private static final int SAMPLE_SIZE = 2048;

  /** A worker need not sample more tuples of the smallest heavy key. */
  private static final double HEAVY_KEY_SAMPLE_SIZE = 16;

  /** A worker does not report a key with fewer distinct tuples in its sample. */
  private static final int MIN_REPORTED_TUPLE_COUNT = 3;

  /** Adds up the estimated numbers of tuples by key hash. */
  private static final Reduction<Long2LongMap> SUM =
      new Reduction<>(
          new RecordCodec<>(ChangeSample::writeCounts, ChangeSample::readCounts),
          (left, right) -> {
            var sums = new Long2LongOpenHashMap(left);
            right.forEach(sums::addTo);
            return sums;
          });

  private ChangeSample() {}

  /**
   * Adds to {@code batch} the key hashes to split in each of {@code indexCount} indexes.
   *
   * @param indexes empty on a worker that will not use them
   */
  static List<Supplier<LongSet>> findHeavyKeys(
      CountContext context, List<KeyIndex> indexes, int indexCount, ReductionBatch batch) {
    if (!context.options().splitsHeavyGroups() || context.getWorkerCount() == 1) {
      return Collections.nCopies(indexCount, LongSet::of);
    }
    List<Long2LongMap> localCounts =
        indexes.isEmpty()
            ? Collections.nCopies(indexCount, Long2LongMaps.EMPTY_MAP)
            : context.scheduler().mapInParallel(indexes, index -> countTuples(context, index));
    double minTupleCount = getMinHeavyTupleCount(context);
    List<Supplier<LongSet>> heavyKeys = new ArrayList<>();
    for (Long2LongMap local : localCounts) {
      Supplier<Long2LongMap> sum = batch.addRecord(SUM, local);
      heavyKeys.add(() -> {
        Long2LongMap counts = sum.get();
        counts.values().removeIf(count -> count < minTupleCount);
        return counts.keySet();
      });
    }
    return heavyKeys;
  }

  private static double getMinHeavyTupleCount(CountContext context) {
    return Math.max(
        KeySample.MIN_SPLIT_VARIANT_COUNT,
        KeySample.MAX_VARIANT_SHARE * (double) context.maxWorkerRowCount());
  }

  private static Long2LongMap countTuples(CountContext context, KeyIndex index) {
    if (index.getGrouping().getValueColumns().isEmpty()) {
      // Each key has one tuple.
      return new Long2LongOpenHashMap();
    }
    int[] addedRows = index.listAddedRows();
    int stride =
        (int)
            Math.max(
                Math.max(1, addedRows.length / SAMPLE_SIZE),
                getMinHeavyTupleCount(context)
                    / (HEAVY_KEY_SAMPLE_SIZE * context.getWorkerCount()));
    int[] rows = new int[Math.ceilDiv(addedRows.length, stride)];
    Arrays.setAll(rows, i -> addedRows[i * stride]);
    Grouping grouping = index.getGrouping();
    TupleCursor cursor = context.openCachedCursor(grouping, rows);
    var fingerprints = new LongOpenHashSet();
    var counts = new Long2LongOpenHashMap();
    while (cursor.advanceRow()) {
      if (cursor.encodeTuple(ChangeLog.NO_CHANGE)
          && fingerprints.add(context.hasher().computeFingerprint(grouping, cursor))) {
        counts.addTo(context.hasher().hashKey(grouping, cursor.getKey()), stride);
      }
    }
    counts.values().removeIf(count -> count < (long) MIN_REPORTED_TUPLE_COUNT * stride);
    counts.keySet().removeIf(index::isSplit);
    return counts;
  }

  private static void writeCounts(Long2LongMap counts, MessageWriter writer) {
    writer.writeVarint(counts.size());
    counts.forEach((keyHash, count) -> {
      writer.writeFixedLong(keyHash);
      writer.writeVarint(count);
    });
  }

  private static Long2LongMap readCounts(MessageReader reader) {
    int keyCount = reader.readElementCount();
    // The keys arrive in hash order, which takes quadratic time in a map that must grow.
    var counts = new Long2LongOpenHashMap(keyCount);
    for (int remaining = keyCount; remaining > 0; remaining--) {
      counts.put(reader.readFixedLong(), reader.readVarint());
    }
    return counts;
  }
}
