package dev.fdrepair.repair.screen;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.repair.screen.ColumnHasher.ByDictionary;
import dev.fdrepair.repair.screen.ColumnHasher.BySource;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the cell hashes of as many dictionaries as fit in a budget, because a pass scans most
 * columns several times and hashing a compressed entry costs ten times as much as reading its hash.
 * Thread-safe; two threads may hash the same dictionary, of which one keeps its result.
 */
public final class DictionaryHashCache {
  private final Snapshot snapshot;
  private final KeySpace keySpace;
  private final Map<Dictionary, ByDictionary> wholeDictionaries = new ConcurrentHashMap<>();
  private final Map<Dictionary, BySource> narrowedDictionaries = new ConcurrentHashMap<>();
  private final AtomicLong freeBytes;

  private record Dictionary(int batchIndex, int column) {}

  DictionaryHashCache(WorkingTable table, KeySpace keySpace, long budgetBytes) {
    this.keySpace = keySpace;
    snapshot = table.getSnapshot();
    freeBytes = new AtomicLong(budgetBytes);
  }

  /** Returns a hasher, under the column's cell seed, for a scan of {@code range}. */
  ColumnHasher openHasher(RowRange range, int column) {
    var dictionary = new Dictionary(range.batchIndex(), column);
    BySource narrowed = narrowedDictionaries.get(dictionary);
    ColumnHasher cached =
        narrowed != null && narrowed.range().equals(range)
            ? narrowed
            : wholeDictionaries.get(dictionary);
    if (cached != null) {
      return cached;
    }
    ColumnVector vector = snapshot.getBatch(range.batchIndex()).getColumn(column);
    var hasher = ColumnHasher.create(vector, keySpace.getCellSeed(column), range.getRowCount());
    if (hasher instanceof ByDictionary whole && reserveHashes(whole.hashesByCode().length)) {
      wholeDictionaries.put(dictionary, whole);
    }
    return hasher;
  }

  /**
   * Keeps only the hashes of the cells of {@code range}, if those are fewer than the dictionary's.
   */
  void narrowDictionary(RowRange range, int column) {
    var dictionary = new Dictionary(range.batchIndex(), column);
    ByDictionary whole = wholeDictionaries.get(dictionary);
    int rowCount = range.getRowCount();
    if (whole != null && whole.hashesByCode().length > rowCount) {
      var block = new RowBlock(rowCount);
      block.selectRows(
          range.rows(), range.start(), range.end(), snapshot.getFirstRow(range.batchIndex()));
      long[] hashes = new long[rowCount];
      whole.addHashes(block, hashes);
      narrowedDictionaries.put(dictionary, new BySource(range, hashes));
      wholeDictionaries.remove(dictionary);
      freeBytes.addAndGet((long) (whole.hashesByCode().length - rowCount) * Long.BYTES);
    }
  }

  /** Frees all hashes and stops caching. */
  void disableCaching() {
    freeBytes.set(0);
    wholeDictionaries.clear();
    narrowedDictionaries.clear();
  }

  private boolean reserveHashes(int hashCount) {
    long byteCount = (long) hashCount * Long.BYTES;
    return freeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free) >= byteCount;
  }
}
