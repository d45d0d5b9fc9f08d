package dev.fdrepair.repair.screen;

import com.google.common.collect.Maps;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.repair.screen.ColumnHasher.ByDictionary;
import dev.fdrepair.repair.screen.ColumnHasher.BySource;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the cell hashes of as many dictionaries as fit in a budget, because a pass scans most
 * columns several times and hashing a compressed entry costs ten times as much as reading its hash.
 * Thread-safe; two threads may hash the same dictionary, of which one keeps its result.
 */
public final class DictionaryHashCache {
  /** Reserved for electing representatives. Any excess over the budget comes out of the cache. */
  private static final long ELECTION_BYTES_PER_ROW = 110;

  /** The small dictionaries are always worth caching. */
  private static final int MAX_BUDGET_DIVISOR = 16;

  private final Snapshot snapshot;
  private final KeySpace keySpace;
  private final Map<Dictionary, ByDictionary> wholeDictionaries = new ConcurrentHashMap<>();
  private final Map<Dictionary, BySource> narrowedDictionaries = new ConcurrentHashMap<>();
  private final AtomicLong freeBytes;

  private record Dictionary(int batchIndex, int column) {}

  DictionaryHashCache(WorkingTable table, KeySpace keySpace, long budgetBytes) {
    this.keySpace = keySpace;
    snapshot = table.getSnapshot();
    long excessBytes =
        Math.max(0, ELECTION_BYTES_PER_ROW * snapshot.getLiveRowCount() - budgetBytes);
    freeBytes =
        new AtomicLong(Math.max(budgetBytes / MAX_BUDGET_DIVISOR, budgetBytes - excessBytes));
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
   * Replaces each dictionary of {@code columns} that has more entries than {@code range} has rows
   * by the hashes of those rows' cells. They share one array, because G1 rounds each large array up
   * to whole regions.
   */
  void narrowDictionaries(RowRange range, BitSet columns) {
    int rowCount = range.getRowCount();
    Map<Dictionary, ByDictionary> large =
        new HashMap<>(
            Maps.filterEntries(
                wholeDictionaries,
                entry ->
                    entry.getKey().batchIndex() == range.batchIndex()
                        && columns.get(entry.getKey().column())
                        && entry.getValue().hashesByCode().length > rowCount));
    var block = new RowBlock(rowCount);
    block.selectRows(
        range.rows(), range.start(), range.end(), snapshot.getFirstRow(range.batchIndex()));
    long[] hashes = new long[Math.multiplyExact(large.size(), rowCount)];
    int offset = 0;
    for (Map.Entry<Dictionary, ByDictionary> entry : large.entrySet()) {
      entry.getValue().copyHashes(block, hashes, offset);
      narrowedDictionaries.put(entry.getKey(), new BySource(range, hashes, offset));
      wholeDictionaries.remove(entry.getKey());
      freeBytes.addAndGet((long) (entry.getValue().hashesByCode().length - rowCount) * Long.BYTES);
      offset += rowCount;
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
