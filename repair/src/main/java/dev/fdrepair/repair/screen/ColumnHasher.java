package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes one column of each block of a scan on first use, so that all projections share the work.
 * An entry is decoded once for all hash functions. It belongs to one thread.
 */
final class ColumnHasher {
  private final Snapshot snapshot;
  private final int column;
  private final RowBlock block;
  private final List<CellHasher> functions;
  private final long[][] cellHashes;
  private final long[][] dictionaryHashes;
  private @Nullable OpenBatch batch;
  private int hashedFirstSource = -1;

  /**
   * The column in the batch of the current block.
   *
   * @param isDictionaryHashed whether all entries were hashed in advance
   */
  private record OpenBatch(
      int index, ColumnVector vector, ValueDecoder decoder, boolean isDictionaryHashed) {}

  ColumnHasher(Snapshot snapshot, int column, RowBlock block, List<CellHasher> functions) {
    this.snapshot = snapshot;
    this.column = column;
    this.block = block;
    this.functions = functions;
    cellHashes = new long[functions.size()][block.getCapacity()];
    dictionaryHashes = new long[functions.size()][0];
  }

  /** Returns, for each function, the hashes of the current block's cells. */
  long[][] hashCells() {
    if (hashedFirstSource != block.getFirstSource()) {
      hashedFirstSource = block.getFirstSource();
      if (batch == null || batch.index() != block.getRange().batchIndex()) {
        batch = openBatch(block.getRange());
      }
      hashBlock(batch);
    }
    return cellHashes;
  }

  private OpenBatch openBatch(RowRange range) {
    ColumnVector vector = snapshot.getBatch(range.batchIndex()).getColumn(column);
    ValueDecoder decoder = vector.createDecoder();
    boolean hashesDictionary = vector.getDictionarySize() <= range.getSourceCount() + 1;
    if (hashesDictionary) {
      hashDictionary(decoder, vector.getDictionarySize());
    }
    return new OpenBatch(range.batchIndex(), vector, decoder, hashesDictionary);
  }

  private void hashDictionary(ValueDecoder decoder, int entryCount) {
    int[] codes = new int[Math.min(entryCount, block.getCapacity())];
    for (int firstCode = 0; firstCode < entryCount; firstCode += codes.length) {
      int codeCount = Math.min(codes.length, entryCount - firstCode);
      for (int i = 0; i < codeCount; i++) {
        codes[i] = firstCode + i;
      }
      hashEntries(decoder, codes, codeCount);
      for (int function = 0; function < cellHashes.length; function++) {
        dictionaryHashes[function] = LongArrays.grow(dictionaryHashes[function], entryCount, 0);
        System.arraycopy(cellHashes[function], 0, dictionaryHashes[function], firstCode, codeCount);
      }
    }
  }

  private void hashBlock(OpenBatch openBatch) {
    int[] codes = block.readCodes(openBatch.vector());
    if (openBatch.isDictionaryHashed()) {
      for (int function = 0; function < cellHashes.length; function++) {
        gatherHashes(dictionaryHashes[function], codes, block.getSize(), cellHashes[function]);
      }
    } else {
      hashEntries(openBatch.decoder(), codes, block.getSize());
    }
  }

  private void hashEntries(ValueDecoder decoder, int[] codes, int codeCount) {
    int start = 0;
    while (start < codeCount) {
      int end = start + decoder.decodeChunk(codes, start, codeCount);
      for (int function = 0; function < cellHashes.length; function++) {
        functions.get(function).hashChunk(decoder, codes, start, end, cellHashes[function]);
      }
      start = end;
    }
  }

  private static void gatherHashes(long[] hashesByCode, int[] codes, int codeCount, long[] hashes) {
    for (int i = 0; i < codeCount; i++) {
      hashes[i] = hashesByCode[codes[i]];
    }
  }
}
