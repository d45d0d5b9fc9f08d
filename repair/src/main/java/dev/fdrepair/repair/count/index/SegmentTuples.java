package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.Grouping;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * The distinct tuples of one base segment under a grouping with few keys, by probe hash. A {@link
 * SegmentTupleCache} keeps them, so that an incremental pass counts a large group without reading
 * its rows. Immutable.
 */
public final class SegmentTuples {
  /** With smaller groups, reading their rows costs no more than the cache saves. */
  public static final int MIN_ROWS_PER_TUPLE = 16;

  private static final int CHUNK_SIZE = 4096;

  private final long[] probeHashes;

  /** For each tuple, its first row above its row count. */
  private final long[] tuples;

  /** Receives a row of the segment, and the number of its rows that have the same tuple. */
  @FunctionalInterface
  public interface TupleVisitor {
    void visitTuple(int row, int rowCount);
  }

  private SegmentTuples(long[] probeHashes, long[] tuples) {
    LongArrays.radixSort(probeHashes, tuples);
    this.probeHashes = probeHashes;
    this.tuples = tuples;
  }

  /** Returns the tuples of {@code base}, unless they are too many. */
  static Optional<SegmentTuples> countTuples(RowBatch base, Grouping grouping) {
    if (grouping.listColumns().stream()
        .anyMatch(column ->
            base.getColumn(column).getDictionarySize() > base.getRowCount() / MIN_ROWS_PER_TUPLE)) {
      return Optional.empty();
    }
    return scanTuples(base, grouping);
  }

  long getHeapBytes() {
    return 2L * Long.BYTES * tuples.length;
  }

  /**
   * Returns the ascending {@code rows} of any batch in lists of equal tuples, ordered by first row.
   * A row that {@code isSeparate} gets a list of its own.
   */
  public static List<IntList> groupRows(
      RowBatch batch, Grouping grouping, int[] rows, IntPredicate isSeparate) {
    long[] hashes = new long[rows.length];
    int[] codes = new int[rows.length];
    Arrays.setAll(hashes, i -> isSeparate.test(rows[i]) ? ~rows[i] : 1);
    BitSet columns = rows.length > 1 ? grouping.listColumns() : new BitSet();
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      batch.getColumn(column).gatherCodes(rows, rows.length, codes);
      combineCodes(codes, hashes);
    }
    var rowsByHash = new Long2ObjectLinkedOpenHashMap<IntList>();
    for (int i = 0; i < rows.length; i++) {
      rowsByHash.computeIfAbsent(hashes[i], _ -> new IntArrayList(1)).add(rows[i]);
    }
    return List.copyOf(rowsByHash.values());
  }

  /**
   * Returns the rows of {@code base} that have the tuple of {@code firstRow}, by one column scan.
   * Codes follow the order of first occurrence, so the greatest is probably the rarest.
   */
  public static IntList findRows(RowBatch base, Grouping grouping, int firstRow) {
    ColumnVector column =
        grouping.listColumns().stream()
            .mapToObj(base::getColumn)
            .max(Comparator.comparingInt(vector -> vector.getCode(firstRow)))
            .orElseThrow();
    int code = column.getCode(firstRow);
    var rows = new IntArrayList();
    int[] codes = new int[CHUNK_SIZE];
    for (int start = firstRow; start < base.getRowCount(); start += CHUNK_SIZE) {
      int count = Math.min(CHUNK_SIZE, base.getRowCount() - start);
      column.readCodes(start, count, codes);
      for (int i = 0; i < count; i++) {
        if (codes[i] == code) {
          rows.add(start + i);
        }
      }
    }
    return groupRows(base, grouping, rows.toIntArray(), _ -> false).getFirst();
  }

  /** Visits the tuples that have a key of {@code filter}. */
  public void visitTuples(KeyFilter filter, TupleVisitor visitor) {
    filter
        .getProbeHashes()
        .forEach(probeHash -> {
          int index = Arrays.binarySearch(probeHashes, probeHash);
          while (index > 0 && probeHashes[index - 1] == probeHash) {
            index--;
          }
          for (; index >= 0 && index < tuples.length && probeHashes[index] == probeHash; index++) {
            visitor.visitTuple(getFirstRow(tuples[index]), (int) tuples[index]);
          }
        });
  }

  private static Optional<SegmentTuples> scanTuples(RowBatch base, Grouping grouping) {
    var tuplesByHash = new Long2LongOpenHashMap(0, Long2LongOpenHashMap.VERY_FAST_LOAD_FACTOR);
    List<ColumnVector> columns = grouping.listColumns().stream().mapToObj(base::getColumn).toList();
    int[] codes = new int[CHUNK_SIZE];
    long[] hashes = new long[CHUNK_SIZE];
    for (int firstRow = 0; firstRow < base.getRowCount(); firstRow += CHUNK_SIZE) {
      hashes = LongArrays.trim(hashes, base.getRowCount() - firstRow);
      Arrays.fill(hashes, 1);
      for (ColumnVector column : columns) {
        column.readCodes(firstRow, hashes.length, codes);
        combineCodes(codes, hashes);
      }
      countHashes(hashes, firstRow, tuplesByHash);
      if (tuplesByHash.size() > base.getRowCount() / MIN_ROWS_PER_TUPLE) {
        return Optional.empty();
      }
    }
    long[] tuples = tuplesByHash.values().longStream().sorted().toArray();
    int[] firstRows = Arrays.stream(tuples).mapToInt(SegmentTuples::getFirstRow).toArray();
    return Optional.of(
        new SegmentTuples(KeyFilter.hashKeys(base, grouping.getKeyColumns(), firstRows), tuples));
  }

  private static void countHashes(long[] hashes, int firstRow, Long2LongOpenHashMap tuplesByHash) {
    for (int i = 0; i < hashes.length; i++) {
      if (tuplesByHash.addTo(hashes[i], 1) == 0) {
        tuplesByHash.addTo(hashes[i], (long) (firstRow + i) << Integer.SIZE);
      }
    }
  }

  private static void combineCodes(int[] codes, long[] hashes) {
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = Hashes.combineHashes(hashes[i], codes[i]);
    }
  }

  private static int getFirstRow(long tuple) {
    return (int) (tuple >>> Integer.SIZE);
  }
}
