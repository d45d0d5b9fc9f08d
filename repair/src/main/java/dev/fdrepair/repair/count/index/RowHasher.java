package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.repair.count.Grouping;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the key hashes and fingerprints of one block after another. It belongs to one thread.
 */
final class RowHasher {
  /** The key hash of a row that is in no group. */
  static final long EXCLUDED = 0;

  /** Larger blocks use each cached dictionary longer, but their sums leave the CPU cache. */
  static final int MAX_BLOCK_SIZE = 1 << 14;

  private final CountContext context;
  private final RowBlock block;
  private final BitSet keyColumns = new BitSet();
  private final @Nullable ColumnHasher[] columnHashers;
  private final long[] keyHashes;
  private final long[] fingerprints;

  RowHasher(CountContext context, Sources sources, List<Grouping> groupings) {
    this.context = context;
    int capacity = Math.min(MAX_BLOCK_SIZE, sources.getCount());
    block = new RowBlock(context.getSnapshot(), sources, capacity);
    groupings.forEach(grouping -> grouping.getKeyColumns().forEach(keyColumns::set));
    columnHashers = new ColumnHasher[context.table().getSchema().getColumnCount()];
    keyHashes = new long[capacity];
    fingerprints = new long[capacity];
  }

  RowBlock getBlock() {
    return block;
  }

  /** Returns the key hashes of the last call, which the caller may overwrite. */
  long[] getKeyHashes() {
    return keyHashes;
  }

  /** Returns the fingerprints of the last call, which the caller may overwrite. */
  long[] getFingerprints() {
    return fingerprints;
  }

  /** Hashes the block so that the rows of one group have equal key hashes. */
  void hashGroups(Grouping grouping) {
    clearSums(keyHashes);
    clearSums(fingerprints);
    for (int column : grouping.getKeyColumns()) {
      getColumnHasher(column).addKeyHashes(keyHashes);
      getColumnHasher(column).addValueHashes(fingerprints, 1);
    }
    for (int column : grouping.getValueColumns()) {
      getColumnHasher(column).addValueHashes(fingerprints, 1);
    }
    for (ColumnPredicate filter : grouping.listFilters(context.table().getRuleSet())) {
      getColumnHasher(filter.column()).excludeRows(filter, keyHashes);
    }
  }

  /**
   * Hashes the block so that duplicates in all value columns have equal key hashes. The key cells
   * separate tuples whose fingerprints collide. No row is excluded.
   *
   * @param storedHashes sums that are valid for all rows of the block, or null
   */
  void hashDuplicates(Grouping grouping, @Nullable RowHashes storedHashes) {
    BitSet addedColumns = grouping.listColumns();
    if (storedHashes == null) {
      clearSums(fingerprints);
    } else {
      storedHashes.gatherHashes(block.getBatchRows(), 0, block.getSize(), fingerprints);
      storedHashes.getColumns().stream()
          .filter(column -> !addedColumns.get(column))
          .forEach(column -> getColumnHasher(column).addValueHashes(fingerprints, -1));
      addedColumns.andNot(storedHashes.getColumns());
    }
    addedColumns.stream()
        .forEach(column -> getColumnHasher(column).addValueHashes(fingerprints, 1));
    mixHashes(
        fingerprints, block.getSize(), Hashes.mixBits(context.options().seed()) | 1, keyHashes);
    for (int column : grouping.getKeyColumns()) {
      getColumnHasher(column).addKeyHashes(keyHashes);
    }
  }

  private void clearSums(long[] sums) {
    Arrays.fill(sums, 0, block.getSize(), 0);
  }

  private ColumnHasher getColumnHasher(int column) {
    ColumnHasher hasher = columnHashers[column];
    if (hasher == null) {
      hasher = new ColumnHasher(context, column, keyColumns.get(column), block);
      columnHashers[column] = hasher;
    }
    return hasher;
  }

  private static void mixHashes(long[] hashes, int count, long seed, long[] mixedHashes) {
    for (int i = 0; i < count; i++) {
      mixedHashes[i] = Hashes.mixBits(hashes[i] ^ seed);
    }
  }
}
