package dev.fdrepair.server.shard.scan;

import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.proto.ColumnChunk;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Filters and encodes the rows of one snapshot, page by page. It decodes a chunk of rows column by
 * column, which keeps one dictionary in the cache at a time and allocates nothing per cell. One
 * task uses it at a time.
 */
final class SnapshotScanner {
  static final int MAX_PAGE_BYTES = 512 << 10;

  private static final int INITIAL_CHUNK_ROWS = 32;
  private static final int MAX_CHUNK_ROWS = 2_048;

  /** Fewer remaining rows of a batch are not worth its decoded dictionaries. */
  private static final int MIN_DICTIONARY_ROWS = 8_192;

  /** A larger chunk of several rows is encoded again with fewer rows. */
  private static final int MAX_CHUNK_BYTES = 2 * MAX_PAGE_BYTES;

  private final Iterator<RowBatch> batches;
  private final RowFilter filter;
  private final double sampleShare;
  private final SplittableRandom random;
  private final List<Integer> columns;
  private final ColumnVector[] vectors;
  private int[] chunkRows = new int[INITIAL_CHUNK_ROWS];
  private ColumnChunkEncoder encoder = new ColumnChunkEncoder(INITIAL_CHUNK_ROWS);

  /** Null until {@link #enableDictionaries}. */
  private @Nullable MemoryAccount dictionaryMemory;

  private volatile @Nullable Dictionaries dictionaries;
  private boolean hasChosenDictionaries;

  /** Those of the current batch, by the index of a column. */
  private record Dictionaries(@Nullable DecodedDictionary[] byIndex, MemoryAccount memory) {}

  /** The matching rows of the current batch. Those before {@code nextRow} have been returned. */
  private BitSet matchingRows = new BitSet();

  private int nextRow = -1;

  /** Positive while the columns of one large row are spread over several pages. */
  private int nextColumn;

  private int chunkRowLimit = INITIAL_CHUNK_ROWS;
  private long remainingLimit;

  /** The caller has validated the columns of {@code request}, and compiled its {@code filter}. */
  SnapshotScanner(List<RowBatch> batches, RowFilter filter, ScanRequest request) {
    this.batches = batches.iterator();
    this.filter = filter;
    this.sampleShare = request.getSampleShare();
    this.random = new SplittableRandom(request.getShard());
    this.columns = request.getColumnsList();
    this.vectors = new ColumnVector[columns.size()];
    this.remainingLimit = request.getLimit();
  }

  /** Lets the scanner keep decoded dictionaries between its pages. */
  void enableDictionaries(MemoryAccount memory) {
    dictionaryMemory = memory;
  }

  /** The rest of the current batch is read without decoded dictionaries. Thread-safe. */
  void releaseDictionaries() {
    Dictionaries released = dictionaries;
    dictionaries = null;
    if (released != null) {
      released.memory().close();
    }
  }

  /**
   * Returns about {@code pageBytes} of rows. A scan without columns is a count, which has a single
   * page.
   */
  ScanPage.Builder readPage(int pageBytes) {
    ScanPage.Builder page = ScanPage.newBuilder();
    int byteCount = 0;
    while (byteCount < pageBytes && advanceToRow()) {
      RowChunk chunk = columns.isEmpty() ? countBatch() : readChunk(pageBytes);
      page.addChunks(chunk);
      remainingLimit -= chunk.getIsIncomplete() ? 0 : chunk.getRowCount();
      byteCount += chunk.getColumnsList().stream().mapToInt(ColumnChunk::getSerializedSize).sum();
    }
    encoder.releaseBuffers();
    return page;
  }

  /** Moves to the next matching row, and returns false if there is none. */
  boolean advanceToRow() {
    while (remainingLimit > 0 && nextRow < 0 && batches.hasNext()) {
      RowBatch batch = batches.next();
      releaseDictionaries();
      hasChosenDictionaries = false;
      matchingRows = filter.findMatchingRows(batch);
      if (sampleShare > 0 && sampleShare < 1) {
        matchingRows = drawSample(matchingRows, batch.getRowCount());
      }
      nextRow = matchingRows.nextSetBit(0);
      if (nextRow >= 0) {
        Arrays.setAll(vectors, i -> batch.getColumn(columns.get(i)));
      }
    }
    return remainingLimit > 0 && nextRow >= 0;
  }

  /** Skips geometrically distributed gaps, so that the time is proportional to the sample. */
  private BitSet drawSample(BitSet rows, int rowCount) {
    var sample = new BitSet();
    for (double row = -1;
        (row += 1 + Math.floor(random.nextExponential() / -Math.log1p(-sampleShare)))
            < rowCount; ) {
      sample.set((int) row);
    }
    sample.and(rows);
    return sample;
  }

  private RowChunk countBatch() {
    nextRow = -1;
    return RowChunk.newBuilder()
        .setRowCount((int) Math.min(matchingRows.cardinality(), remainingLimit))
        .build();
  }

  private void chooseDictionaries(MemoryAccount parentMemory) {
    hasChosenDictionaries = true;
    long rowCount = Math.min(matchingRows.cardinality(), remainingLimit);
    if (rowCount >= MIN_DICTIONARY_ROWS) {
      MemoryAccount memory = parentMemory.openChild();
      var byIndex = new @Nullable DecodedDictionary[vectors.length];
      for (int index = 0; index < vectors.length; index++) {
        if (vectors[index].getDictionarySize() <= 2 * rowCount) {
          byIndex[index] = new DecodedDictionary(vectors[index], memory.openChild());
        }
      }
      dictionaries = new Dictionaries(byIndex, memory);
    }
  }

  private RowChunk readChunk(int pageBytes) {
    if (dictionaryMemory != null && !hasChosenDictionaries) {
      chooseDictionaries(dictionaryMemory);
    }
    if (chunkRows.length < chunkRowLimit) {
      chunkRows = new int[MAX_CHUNK_ROWS];
      encoder = new ColumnChunkEncoder(MAX_CHUNK_ROWS);
    }
    RowChunk chunk = encodeChunk(selectChunkRows());
    while (chunk == null) {
      chunkRowLimit = Math.ceilDiv(chunkRowLimit, 2);
      chunk = encodeChunk(selectChunkRows());
    }
    nextColumn = chunk.getIsIncomplete() ? nextColumn + chunk.getColumnsCount() : 0;
    if (chunk.getIsIncomplete()) {
      chunkRowLimit = 1;
      return chunk;
    }
    if (chunk.getSerializedSize() < pageBytes / 2 && chunk.getRowCount() == chunkRowLimit) {
      chunkRowLimit = Math.min(2 * chunkRowLimit, MAX_CHUNK_ROWS);
    }
    nextRow = matchingRows.nextSetBit(chunkRows[chunk.getRowCount() - 1] + 1);
    return chunk;
  }

  private int selectChunkRows() {
    int maxRowCount = (int) Math.min(chunkRowLimit, remainingLimit);
    BitSet window = matchingRows.get(nextRow, nextRow + maxRowCount);
    if (window.cardinality() == maxRowCount) {
      for (int index = 0; index < maxRowCount; index++) {
        chunkRows[index] = nextRow + index;
      }
      return maxRowCount;
    }
    int rowCount = 0;
    for (int row = nextRow;
        row >= 0 && rowCount < maxRowCount;
        row = matchingRows.nextSetBit(row + 1)) {
      chunkRows[rowCount++] = row;
    }
    return rowCount;
  }

  /** Returns null if the chunk has several rows and is too large. */
  private @Nullable RowChunk encodeChunk(int rowCount) {
    RowChunk.Builder chunk = RowChunk.newBuilder().setRowCount(rowCount);
    int remainingBytes = MAX_CHUNK_BYTES;
    Dictionaries decoded = dictionaries;
    for (int index = nextColumn; index < vectors.length; index++) {
      if (remainingBytes < 0) {
        return chunk.setIsIncomplete(true).build();
      }
      ColumnChunk column =
          encoder.encodeColumn(
              vectors[index],
              decoded == null ? null : decoded.byIndex()[index],
              chunkRows,
              rowCount,
              rowCount == 1 ? Integer.MAX_VALUE : remainingBytes);
      if (column == null) {
        return null;
      }
      chunk.addColumns(column);
      remainingBytes -= column.getCells().size();
    }
    return chunk.build();
  }

  /**
   * Returns batches with at least the matching rows, in {@code columns} and those of the filter, if
   * a selective equality spares the wait for a merge. They are in memory, and need no pin.
   */
  static Optional<List<RowBatch>> findUnmergedRows(
      RowFilter filter, TableSnapshot snapshot, List<Integer> columns) {
    var readColumns = new BitSet();
    Stream.concat(filter.streamColumns(), columns.stream()).forEach(readColumns::set);
    return filter.findPossibleValues().entrySet().stream()
        .flatMap(entry ->
            snapshot.findUnmergedRows(entry.getKey(), entry.getValue(), readColumns).stream())
        .findFirst();
  }
}
