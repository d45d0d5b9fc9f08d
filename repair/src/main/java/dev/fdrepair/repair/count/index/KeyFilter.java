package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.RowLists;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some keys of one grouping, each known only by the {@linkplain ColumnIndex#hashValue index hashes}
 * of its cells. Their combination is the key's <em>probe hash</em>. The filter finds all rows whose
 * key has one of its probe hashes. Any thread may search while no key is being added.
 */
public final class KeyFilter {
  /** A probe of a column index costs about as much as reading the codes of this many rows. */
  private static final int ROWS_PER_PROBE = 16;

  private static final int CHUNK_SIZE = 4096;

  private final List<Integer> keyColumns;
  private final List<IntOpenHashSet> cellHashes;
  private final LongOpenHashSet probeHashes = new LongOpenHashSet();

  public KeyFilter(Grouping grouping) {
    keyColumns = grouping.getKeyColumns();
    cellHashes =
        keyColumns.stream()
            .map(_ -> new IntOpenHashSet(0, IntOpenHashSet.VERY_FAST_LOAD_FACTOR))
            .toList();
  }

  /** Sets each of {@code hashes} to the index hash of one cell of an encoded key. */
  public static void hashCells(ByteSlice key, int[] hashes) {
    MessageReader reader = key.openReader();
    for (int position = 0; position < hashes.length; position++) {
      ByteSlice cell = reader.readValueBytes();
      hashes[position] = ColumnIndex.hashValue(cell.array(), cell.start(), cell.getLength());
    }
  }

  public static long computeProbeHash(int[] hashes) {
    long probeHash = 0;
    for (int position = 0; position < hashes.length; position++) {
      probeHash += mixCellHash(position, hashes[position]);
    }
    return probeHash;
  }

  public void addKey(int[] hashes) {
    probeHashes.add(computeProbeHash(hashes));
    for (int position = 0; position < hashes.length; position++) {
      cellHashes.get(position).add(hashes[position]);
    }
  }

  /** Whether a key may have {@code cell} in the key column at {@code position}. */
  public boolean acceptsCell(int position, @Nullable Value cell) {
    return cell != null && cellHashes.get(position).contains(ColumnIndex.hashValue(cell));
  }

  /** The caller must not modify the set. */
  public LongSet getProbeHashes() {
    return probeHashes;
  }

  /** Returns the live rows of {@code batch} that have one of the keys, ascending. */
  public int[] findRows(RowBatch batch) {
    IntArrayList candidates = findCandidateRows(batch);
    candidates.removeIf(batch.getDeletedRows()::get);
    return filterRows(batch, candidates.toIntArray());
  }

  /** Returns those of the ascending {@code rows} of {@code batch} that have one of the keys. */
  public int[] filterRows(RowBatch batch, int[] rows) {
    if (rows.length == 0) {
      return rows;
    }
    int[] remainingRows = rows.clone();
    long[] sums = new long[rows.length];
    int count = rows.length;
    for (int position : sortByDictionarySize(batch)) {
      int[] hashes = hashColumn(batch.getColumn(keyColumns.get(position)), remainingRows, count);
      IntOpenHashSet acceptedHashes = cellHashes.get(position);
      count = 0;
      for (int i = 0; i < hashes.length; i++) {
        if (acceptedHashes.contains(hashes[i])) {
          remainingRows[count] = remainingRows[i];
          sums[count++] = sums[i] + mixCellHash(position, hashes[i]);
        }
      }
    }
    return IntStream.range(0, count)
        .filter(i -> probeHashes.contains(sums[i]))
        .map(i -> remainingRows[i])
        .toArray();
  }

  /** Returns the probe hash of each of the ascending {@code rows}. */
  static long[] hashKeys(RowBatch batch, List<Integer> keyColumns, int[] rows) {
    long[] sums = new long[rows.length];
    for (int position = 0; position < keyColumns.size(); position++) {
      int[] hashes = hashColumn(batch.getColumn(keyColumns.get(position)), rows, rows.length);
      for (int i = 0; i < sums.length; i++) {
        sums[i] += mixCellHash(position, hashes[i]);
      }
    }
    return sums;
  }

  /** Probes the most selective index, or else scans the cheapest column. */
  private IntArrayList findCandidateRows(RowBatch batch) {
    List<Integer> positions = sortByDictionarySize(batch);
    int scannedPosition =
        Collections.min(
            positions, Comparator.comparingDouble(position -> estimateScanCost(batch, position)));
    for (int position : positions.reversed()) {
      ColumnIndex index = batch.findIndex(keyColumns.get(position));
      IntOpenHashSet hashes = cellHashes.get(position);
      if (index != null && hashes.size() <= estimateScanCost(batch, scannedPosition)) {
        var rows = new IntArrayList();
        index.visitCandidateRows(hashes.toIntArray(), hashes.size(), (_, row) -> rows.add(row));
        RowLists.sortDistinct(rows);
        return rows;
      }
    }
    return scanColumn(batch, scannedPosition);
  }

  /**
   * Returns the cost in probes: to hash the dictionary, to read the codes, and to test the rows
   * that pass.
   */
  private double estimateScanCost(RowBatch batch, int position) {
    double dictionarySize = getDictionarySize(batch, position);
    return dictionarySize
        + (double) batch.getRowCount() / ROWS_PER_PROBE
        + batch.getRowCount() * Math.min(1, cellHashes.get(position).size() / dictionarySize);
  }

  private IntArrayList scanColumn(RowBatch batch, int position) {
    ColumnVector column = batch.getColumn(keyColumns.get(position));
    int[] hashes = hashDictionary(column);
    boolean[] isAccepted = new boolean[hashes.length];
    for (int code = ColumnVector.NULL_CODE + 1; code < hashes.length; code += CHUNK_SIZE) {
      int end = Math.min(hashes.length, code + CHUNK_SIZE);
      markAcceptedCodes(hashes, code, end, cellHashes.get(position), isAccepted);
    }
    var rows = new IntArrayList();
    int[] codes = new int[Math.min(CHUNK_SIZE, batch.getRowCount())];
    for (int firstRow = 0; firstRow < batch.getRowCount(); firstRow += CHUNK_SIZE) {
      int count = Math.min(CHUNK_SIZE, batch.getRowCount() - firstRow);
      column.readCodes(firstRow, count, codes);
      listAcceptedRows(codes, count, isAccepted, firstRow, rows);
    }
    return rows;
  }

  private static void markAcceptedCodes(
      int[] hashes, int start, int end, IntOpenHashSet acceptedHashes, boolean[] isAccepted) {
    for (int code = start; code < end; code++) {
      isAccepted[code] = acceptedHashes.contains(hashes[code]);
    }
  }

  private static void listAcceptedRows(
      int[] codes, int count, boolean[] isAccepted, int firstRow, IntArrayList rows) {
    for (int i = 0; i < count; i++) {
      if (isAccepted[codes[i]]) {
        rows.add(firstRow + i);
      }
    }
  }

  private List<Integer> sortByDictionarySize(RowBatch batch) {
    return IntStream.range(0, keyColumns.size())
        .boxed()
        .sorted(Comparator.comparingInt(position -> getDictionarySize(batch, position)))
        .toList();
  }

  private int getDictionarySize(RowBatch batch, int position) {
    return batch.getColumn(keyColumns.get(position)).getDictionarySize();
  }

  /** Returns the index hashes of the first {@code count} rows. NULL has that of the empty value. */
  private static int[] hashColumn(ColumnVector column, int[] rows, int count) {
    int[] codes = new int[count];
    column.gatherCodes(rows, count, codes);
    if (count < column.getDictionarySize()) {
      return hashCodes(column, codes);
    }
    int[] hashesByCode = hashDictionary(column);
    for (int i = 0; i < count; i++) {
      codes[i] = hashesByCode[codes[i]];
    }
    return codes;
  }

  private static int[] hashDictionary(ColumnVector column) {
    return hashCodes(column, IntStream.range(0, column.getDictionarySize()).toArray());
  }

  private static int[] hashCodes(ColumnVector column, int[] codes) {
    int[] hashes = new int[codes.length];
    column.visitValues(
        codes,
        codes.length,
        (index, bytes, offset, length) ->
            hashes[index] = ColumnIndex.hashValue(bytes, offset, length));
    return hashes;
  }

  private static long mixCellHash(int position, int hash) {
    return Hashes.mixBits(((position + 1L) << Integer.SIZE) | Integer.toUnsignedLong(hash));
  }
}
