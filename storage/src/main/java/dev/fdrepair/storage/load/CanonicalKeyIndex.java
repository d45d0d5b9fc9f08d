package dev.fdrepair.storage.load;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.KeySpellings;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Orders one shard's stored keys, and those that a staged load would insert, by a hash that all
 * {@linkplain KeySpellings spellings} of a key share. The entries are in temporary mapped files, so
 * the heap holds those of one sorted run at most. Confined to one thread at a time.
 */
public final class CanonicalKeyIndex implements AutoCloseable {
  /** An entry is a hash followed by this many bits of a row number. */
  private static final int ROW_BITS = 22;

  /** Hashes are at least 0 and less than this. */
  public static final long HASH_LIMIT = 1L << (Long.SIZE - 1 - ROW_BITS);

  private static final int MAX_ROWS_PER_RUN = 1 << 17;
  private static final long BUILD_BYTES_PER_ROW = 64;

  private final TableStore store;
  private final TableFiles files;
  private final List<FileCache.Pin> pins = new ArrayList<>();
  private final List<SortedRun> runs = new ArrayList<>();
  private SegmentList loadedRows = SegmentList.EMPTY;
  private long storedKeyCount;
  private long insertedKeyCount;

  /** An {@linkplain KeySpellings#abbreviateKey abbreviated} key of the table, the load or both. */
  public record IndexedKey(List<Value> cells, boolean isStored, boolean isLoaded) {}

  /**
   * Receives each distinct cell of a key column of the table or of the load, at least once. Each
   * row is in the {@code rowCount} of one call per column.
   */
  @FunctionalInterface
  public interface CellListener {
    void addCell(boolean isLoaded, int keyIndex, Value cell, int rowCount);
  }

  public CanonicalKeyIndex(TableStore store) {
    this.store = store;
    files = store.getFiles().withEmptyCache();
  }

  /** Indexes the keys of the table and of the load of {@code operationId}. Call it once. */
  public void addKeys(long operationId, MemoryAccount memory, CellListener listener) {
    var _ =
        store.readRows(() -> {
          TableSnapshot snapshot = store.openLive();
          pins.add(snapshot.pinFiles());
          loadedRows = store.getStagedLoad(operationId).rows();
          Set<String> fileNames = new HashSet<>();
          loadedRows.collectFileNames(fileNames);
          pins.add(store.getFiles().getCache().pinFiles(fileNames));
          for (TableSegment loaded : loadedRows.segments()) {
            visitRowRanges(
                loaded,
                memory,
                rows -> {
                  var join = new KeyJoin(loaded.segment(), rows);
                  snapshot.getSegments().forEach(join::removeMatches);
                  insertedKeyCount +=
                      addRun(loaded, rows, join.getUnmatchedRows(), /* isLoaded= */ true, listener);
                });
          }
          for (TableSegment stored : snapshot.getSegments()) {
            visitRowRanges(
                stored,
                memory,
                rows ->
                    storedKeyCount += addRun(stored, rows, rows, /* isLoaded= */ false, listener));
          }
          return runs;
        });
  }

  public long getStoredKeyCount() {
    return storedKeyCount;
  }

  public long getInsertedKeyCount() {
    return insertedKeyCount;
  }

  /**
   * Returns the hash of each inserted or each stored key from {@code firstHash} to {@code endHash},
   * exclusive.
   */
  public List<Long> readHashes(long firstHash, long endHash, boolean isInserted) {
    return store.readRows(() -> {
      var hashes = new LongArrayList();
      for (SortedRun run : runs) {
        if (run.isLoaded == isInserted) {
          run.visitEntries(firstHash, endHash, entry -> hashes.add(entry >> ROW_BITS));
        }
      }
      return hashes;
    });
  }

  /** Returns the keys that have one of the distinct {@code hashes}. */
  public List<IndexedKey> readKeys(List<Long> hashes) {
    return store.readRows(() -> {
      List<IndexedKey> keys = new ArrayList<>();
      for (SortedRun run : runs) {
        for (long hash : hashes) {
          run.visitEntries(hash, hash + 1, entry -> keys.add(readKey(run, entry)));
        }
      }
      return keys;
    });
  }

  /** Lets the files be unmapped. */
  @Override
  public void close() {
    pins.forEach(FileCache.Pin::close);
    files.getCache().setReferences(Set::of);
  }

  private IndexedKey readKey(SortedRun run, long entry) {
    PrimaryKey key = run.rows.segment().getKey((int) (entry & ((1 << ROW_BITS) - 1)));
    return new IndexedKey(
        KeySpellings.abbreviateKey(key.values()),
        !run.isLoaded,
        run.isLoaded || loadedRows.findRow(key) != null);
  }

  /** Passes the live rows of {@code segment} in sets that each fit one run. */
  private static void visitRowRanges(
      TableSegment segment, MemoryAccount memory, Consumer<BitSet> visitor) {
    int rowCount = segment.getRowCount();
    checkState(rowCount <= 1 << ROW_BITS, "a segment has %s rows", rowCount);
    // A reservation that shrank could be refused later, which would restart the index.
    memory.resizeTo(
        Math.max(
            memory.getReservedBytes(), BUILD_BYTES_PER_ROW * Math.min(rowCount, MAX_ROWS_PER_RUN)));
    BitSet liveRows = segment.getLiveRows();
    for (int firstRow = 0; firstRow < rowCount; firstRow += MAX_ROWS_PER_RUN) {
      var rows = new BitSet();
      rows.set(firstRow, Math.min(rowCount, firstRow + MAX_ROWS_PER_RUN));
      rows.and(liveRows);
      visitor.accept(rows);
    }
  }

  /**
   * Reports the cells of {@code liveRows}, and returns the size of their subset {@code
   * indexedRows}.
   */
  private int addRun(
      TableSegment segment,
      BitSet liveRows,
      BitSet indexedRows,
      boolean isLoaded,
      CellListener listener) {
    int[] rows = liveRows.stream().toArray();
    long[] hashes = new long[rows.length];
    long[] codesAndIndexes = new long[rows.length];
    List<ColumnVector> columns = segment.segment().getKeyColumns();
    for (int keyIndex = 0; keyIndex < columns.size(); keyIndex++) {
      ColumnVector column = columns.get(keyIndex);
      Arrays.setAll(codesAndIndexes, i -> ((long) column.getCode(rows[i]) << Integer.SIZE) + i);
      Arrays.sort(codesAndIndexes);
      int end = 0;
      while (end < rows.length) {
        int start = end;
        int code = (int) (codesAndIndexes[start] >> Integer.SIZE);
        Value cell = Objects.requireNonNull(column.decodeValue(code));
        long cellHash = KeySpellings.hashCell(cell);
        while (end < rows.length && codesAndIndexes[end] >> Integer.SIZE == code) {
          int index = (int) codesAndIndexes[end];
          hashes[index] = Hashes.combineHashes(hashes[index], cellHash);
          end++;
        }
        listener.addCell(isLoaded, keyIndex, cell, end - start);
      }
    }
    var entries = new LongArrayList(indexedRows.cardinality());
    for (int i = 0; i < rows.length; i++) {
      if (indexedRows.get(rows[i])) {
        entries.add(((hashes[i] & (HASH_LIMIT - 1)) << ROW_BITS) + rows[i]);
      }
    }
    Arrays.sort(entries.elements(), 0, entries.size());
    if (!entries.isEmpty()) {
      runs.add(
          new SortedRun(
              segment, isLoaded, files.spillLongs(FileKind.KEY_HASHES, entries), entries.size()));
    }
    return entries.size();
  }

  private record SortedRun(
      TableSegment rows, boolean isLoaded, SectionSlice entries, int entryCount) {
    void visitEntries(long firstHash, long endHash, LongConsumer visitor) {
      int low = 0;
      int high = entryCount;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (readEntry(middle) >> ROW_BITS < firstHash) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      for (int index = low; index < entryCount && readEntry(index) >> ROW_BITS < endHash; index++) {
        visitor.accept(readEntry(index));
      }
    }

    private long readEntry(int index) {
      return entries.readLong((long) index * Long.BYTES, entries.getReads());
    }
  }
}
