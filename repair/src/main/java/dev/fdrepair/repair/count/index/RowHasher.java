package dev.fdrepair.repair.count.index;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.repair.count.Grouping;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the key hashes and fingerprints of one block after another. A block is large, so that
 * the dictionaries of one grouping stay in the CPU cache for long. Its sums are computed a
 * <em>chunk</em> at a time, so that they stay there too. It belongs to one thread.
 */
final class RowHasher {
  /** The key hash of a row that is in no group. */
  static final long EXCLUDED = 0;

  static final int MAX_CHUNK_SIZE = 1 << 10;

  /** With those of NULL and of an excepted cell, the hashes of a block number a power of two. */
  private static final int MAX_BLOCK_SIZE = (1 << 15) - 2;

  private static final int BUDGET_BYTES_PER_BLOCK_CELL = 128;

  /** An index and a hash, in an array whose length is a power of two. */
  private static final long HEAP_BYTES_PER_BLOCK_CELL = 20;

  private final CountContext context;
  private final RowBlock block;
  private final BitSet keyColumns = new BitSet();
  private final BitSet hashedColumns = new BitSet();
  private final @Nullable ColumnHasher[] columnHashers;
  private final long[] keyHashes;
  private final long[] fingerprints;
  private int chunkStart;
  private int chunkSize;

  RowHasher(CountContext context, Sources sources, List<Grouping> groupings, int threadCount) {
    this.context = context;
    columnHashers = new ColumnHasher[context.table().getSchema().getColumnCount()];
    long affordableSize =
        context.options().memoryBudgetBytes() / BUDGET_BYTES_PER_BLOCK_CELL / columnHashers.length;
    int capacity =
        Math.min(
            sources.getMaxBatchCount(),
            Math.clamp(
                2 * affordableSize / Math.max(2, threadCount), MAX_CHUNK_SIZE, MAX_BLOCK_SIZE));
    block = new RowBlock(context.getSnapshot(), sources, capacity);
    groupings.forEach(grouping -> grouping.getKeyColumns().forEach(keyColumns::set));
    groupings.forEach(grouping -> hashedColumns.or(grouping.listColumns()));
    keyHashes = new long[Math.min(capacity, MAX_CHUNK_SIZE)];
    fingerprints = new long[keyHashes.length];
  }

  long estimateBlockBytes() {
    return HEAP_BYTES_PER_BLOCK_CELL * block.getCapacity() * hashedColumns.cardinality();
  }

  RowBlock getBlock() {
    return block;
  }

  /** Returns the index in the block of the current chunk's first row. */
  int getChunkStart() {
    return chunkStart;
  }

  int getChunkSize() {
    return chunkSize;
  }

  long[] getKeyHashes() {
    return keyHashes;
  }

  long[] getFingerprints() {
    return fingerprints;
  }

  void hashBlock(IndexSpec spec, @Nullable RowHashes storedHashes, Runnable chunkVisitor) {
    if (spec.findsDuplicates()) {
      hashDuplicates(spec.grouping(), storedHashes, chunkVisitor);
    } else {
      hashGroups(spec.grouping(), chunkVisitor);
    }
  }

  /** Hashes the block so that the rows of one group have equal key hashes. */
  void hashGroups(Grouping grouping, Runnable chunkVisitor) {
    ColumnHasher[] keys = loadColumns(Ints.toArray(grouping.getKeyColumns()));
    ColumnHasher[] values = loadColumns(Ints.toArray(grouping.getValueColumns()));
    List<ColumnPredicate> filters = grouping.listFilters(context.table().getRuleSet());
    ColumnHasher[] filtered =
        loadColumns(filters.stream().mapToInt(ColumnPredicate::column).toArray());
    for (chunkStart = 0; selectChunk(); chunkStart += chunkSize) {
      Arrays.fill(keyHashes, 0);
      Arrays.fill(fingerprints, 0);
      addKeyHashes(keys);
      addValueHashes(keys, fingerprints);
      addValueHashes(values, fingerprints);
      for (int i = 0; i < filtered.length; i++) {
        filtered[i].excludeRows(filters.get(i), chunkStart, chunkSize, keyHashes);
      }
      chunkVisitor.run();
    }
  }

  /**
   * Hashes the block so that duplicates in all value columns have equal key hashes. The key cells
   * separate tuples whose fingerprints collide. No row is excluded.
   *
   * @param storedHashes sums that are valid for all rows of the block, or null
   */
  private void hashDuplicates(
      Grouping grouping, @Nullable RowHashes storedHashes, Runnable chunkVisitor) {
    BitSet columns = grouping.listColumns();
    BitSet storedColumns = storedHashes == null ? new BitSet() : storedHashes.getColumns();
    ColumnHasher[] added =
        loadColumns(columns.stream().filter(column -> !storedColumns.get(column)).toArray());
    ColumnHasher[] subtracted =
        loadColumns(storedColumns.stream().filter(column -> !columns.get(column)).toArray());
    ColumnHasher[] keys = loadColumns(Ints.toArray(grouping.getKeyColumns()));
    for (chunkStart = 0; selectChunk(); chunkStart += chunkSize) {
      if (storedHashes == null) {
        Arrays.fill(fingerprints, 0);
      } else {
        storedHashes.gatherHashes(block.getBatchRows(), chunkStart, chunkSize, fingerprints);
      }
      addValueHashes(added, fingerprints);
      Arrays.fill(keyHashes, 0);
      addValueHashes(subtracted, keyHashes);
      subtractHashes(fingerprints, keyHashes);
      mixHashes(fingerprints, context.options().seed(), keyHashes);
      addKeyHashes(keys);
      chunkVisitor.run();
    }
  }

  private boolean selectChunk() {
    chunkSize = Math.min(keyHashes.length, block.getSize() - chunkStart);
    return chunkSize > 0;
  }

  private void addKeyHashes(ColumnHasher[] columns) {
    for (ColumnHasher column : columns) {
      column.addKeyHashes(chunkStart, chunkSize, keyHashes);
    }
  }

  private void addValueHashes(ColumnHasher[] columns, long[] sums) {
    for (ColumnHasher column : columns) {
      column.addValueHashes(chunkStart, chunkSize, sums);
    }
  }

  private ColumnHasher[] loadColumns(int[] columns) {
    var hashers = new ColumnHasher[columns.length];
    for (int i = 0; i < columns.length; i++) {
      ColumnHasher hasher = columnHashers[columns[i]];
      if (hasher == null) {
        hasher = new ColumnHasher(context, columns[i], keyColumns.get(columns[i]), block);
        columnHashers[columns[i]] = hasher;
      }
      hasher.loadBlock();
      hashers[i] = hasher;
    }
    return hashers;
  }

  private static void subtractHashes(long[] sums, long[] hashes) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] -= hashes[i];
    }
  }

  /** The complement keeps a row of NULL cells from being excluded under the seed 0. */
  private static void mixHashes(long[] hashes, long seed, long[] mixedHashes) {
    for (int i = 0; i < hashes.length; i++) {
      mixedHashes[i] = ~Hashes.mixBits(hashes[i] ^ seed);
    }
  }
}
