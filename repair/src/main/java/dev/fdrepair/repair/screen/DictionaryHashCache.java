package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Keeps the cell hashes of as many dictionaries as fit in a budget, because a pass scans most
 * columns several times and hashing a compressed entry costs ten times as much as reading its hash.
 * Thread-safe; two threads may hash the same dictionary, of which one keeps its result.
 */
public final class DictionaryHashCache {
  private final Snapshot snapshot;
  private final KeySpace keySpace;
  private final int columnCount;
  private final AtomicReferenceArray<long[]> hashesByDictionary;
  private final AtomicLong freeBytes;

  DictionaryHashCache(WorkingTable table, KeySpace keySpace, long budgetBytes) {
    this.keySpace = keySpace;
    snapshot = table.getSnapshot();
    columnCount = table.getSchema().getColumnCount();
    hashesByDictionary = new AtomicReferenceArray<>(snapshot.getBatchCount() * columnCount);
    freeBytes = new AtomicLong(budgetBytes);
  }

  /** Returns a hasher, under the column's cell seed, for a scan of {@code cellCount} cells. */
  ColumnHasher openHasher(int batchIndex, int column, int cellCount) {
    ColumnVector vector = snapshot.getBatch(batchIndex).getColumn(column);
    int dictionary = batchIndex * columnCount + column;
    long[] cached = hashesByDictionary.get(dictionary);
    if (cached != null) {
      return new ColumnHasher.ByDictionary(vector, cached);
    }
    ColumnHasher hasher = ColumnHasher.create(vector, keySpace.getCellSeed(column), cellCount);
    if (hasher instanceof ColumnHasher.ByDictionary(_, long[] hashes)
        && reserveBytes((long) hashes.length * Long.BYTES)) {
      hashesByDictionary.set(dictionary, hashes);
    }
    return hasher;
  }

  private boolean reserveBytes(long byteCount) {
    return freeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free) >= byteCount;
  }
}
