package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Reads one column of each block of a scan on first use, so that all projections share the work. It
 * hashes a batch's whole dictionary, unless that has more entries than the scan has cells. It
 * belongs to one thread.
 */
final class ColumnHasher {
  private static final int PAIR_LENGTH = CellHasher.PAIR_LENGTH;

  private final Snapshot snapshot;
  private final int column;
  private final RowBlock block;
  private final CellHasher cellHasher;
  private final int[] codes;

  /** Pairs of hashes: by code if the dictionary is hashed, and otherwise by source of the block. */
  private long[] pairs = LongArrays.EMPTY_ARRAY;

  private int hashedBatchIndex = -1;
  private int loadedFirstSource = -1;

  ColumnHasher(Snapshot snapshot, int column, RowBlock block, long seed) {
    this.snapshot = snapshot;
    this.column = column;
    this.block = block;
    cellHasher = new CellHasher(seed, column);
    codes = new int[block.getCapacity()];
  }

  /** Adds one {@code half} of the {@link CellHasher} hash of each cell of a chunk to its sum. */
  void addHashes(HashedChunk chunk, int half, long[] sums) {
    if (loadedFirstSource != block.getFirstSource()) {
      loadBlock();
    }
    int start = chunk.firstSource() - loadedFirstSource;
    if (hashedBatchIndex == block.getRange().batchIndex()) {
      addHashesByCode(start, chunk.size(), half, sums);
    } else {
      addHashesBySource(start, chunk.size(), half, sums);
    }
  }

  private void addHashesByCode(int start, int count, int half, long[] sums) {
    for (int i = 0; i < count; i++) {
      sums[i] += pairs[PAIR_LENGTH * codes[start + i] + half];
    }
  }

  private void addHashesBySource(int start, int count, int half, long[] sums) {
    for (int i = 0; i < count; i++) {
      sums[i] += pairs[PAIR_LENGTH * (start + i) + half];
    }
  }

  private void loadBlock() {
    loadedFirstSource = block.getFirstSource();
    RowRange range = block.getRange();
    ColumnVector vector = snapshot.getBatch(range.batchIndex()).getColumn(column);
    boolean hashesDictionary = vector.getDictionarySize() <= range.getSourceCount() + 1;
    if (hashesDictionary && hashedBatchIndex != range.batchIndex()) {
      hashDictionary(vector);
      hashedBatchIndex = range.batchIndex();
    }
    block.readCodes(vector, codes);
    if (!hashesDictionary) {
      pairs = LongArrays.ensureCapacity(pairs, PAIR_LENGTH * codes.length, 0);
      cellHasher.hashEntries(vector.createDecoder(), codes, block.getSize(), pairs, 0);
    }
  }

  private void hashDictionary(ColumnVector vector) {
    int entryCount = vector.getDictionarySize();
    ValueDecoder decoder = vector.createDecoder();
    pairs = LongArrays.grow(pairs, PAIR_LENGTH * entryCount, 0);
    for (int firstCode = 0; firstCode < entryCount; firstCode += codes.length) {
      int codeCount = Math.min(codes.length, entryCount - firstCode);
      for (int i = 0; i < codeCount; i++) {
        codes[i] = firstCode + i;
      }
      cellHasher.hashEntries(decoder, codes, codeCount, pairs, firstCode);
    }
  }
}
