package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.file.ReadScope;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells in which loaded rows differ from their stored rows, for a range of one segment's
 * changes. It compares one column of all loads after another, so the stored column is read once.
 * Only the first change of a row is compared.
 */
final class CellDifferences {
  private static final int MAX_WORD_COUNT = 1 << 18;

  /** The objects of one {@link RowDifferences.Cells}. */
  private static final int CELLS_OVERHEAD_BYTES = 96;

  /** The words of a change, and its elements in the other arrays. */
  private static final int HEAP_BYTES_PER_CHANGE = 64;

  private final int start;
  private final int end;
  private final int wordsPerChange;
  private final long[] words;
  private final int[] storedRows;
  private final RowDifferences.@Nullable Cells[] firstCells;
  private long remainingCellBytes;

  /** One part's changes, whose {@code indexes} count from the start of the range. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Pairs(OverlayPart.LoadPart part, int[] indexes, int[] loadedRows) {}

  /**
   * Compares the changes from {@code start} on, as many as its memory allows. Its arrays, its
   * buffer and the values that it keeps each take up to {@code maxHeapBytes}.
   */
  CellDifferences(List<OverlayPart> parts, SegmentChanges changes, int start, long maxHeapBytes) {
    int columnCount = changes.segment.base().getColumnCount();
    this.start = start;
    wordsPerChange = Math.ceilDiv(columnCount, Long.SIZE);
    int maxChangeCount =
        Math.clamp(
            maxHeapBytes / HEAP_BYTES_PER_CHANGE, 1, Math.max(1, MAX_WORD_COUNT / wordsPerChange));
    end = Math.min(changes.getCount(), start + maxChangeCount);
    words = new long[(end - start) * wordsPerChange];
    firstCells = new RowDifferences.Cells[end - start];
    storedRows = new int[end - start];
    Arrays.setAll(storedRows, index -> changes.getTargetRow(start + index));
    remainingCellBytes = maxHeapBytes;
    List<Pairs> pairsByPart = groupByPart(parts, changes);
    var columns = new BitSet();
    pairsByPart.forEach(pairs -> columns.or(pairs.part().load().columns()));
    changes.segment.segment().getKeyColumnIndexes().forEach(columns::clear);
    var comparer =
        new ColumnComparer(
            storedRows,
            pairsByPart.stream().mapToInt(pairs -> pairs.indexes().length).max().orElse(0),
            maxHeapBytes);
    columns.stream()
        .forEach(column -> compareColumn(comparer, column, changes.segment, pairsByPart));
  }

  int getEnd() {
    return end;
  }

  /** Replaces the content of {@code row} with the differences of change {@code index}. */
  void readDifferences(int index, RowDifferences row) {
    row.columns.clear();
    for (int word = 0; word < wordsPerChange; word++) {
      for (long bits = words[(index - start) * wordsPerChange + word];
          bits != 0;
          bits &= bits - 1) {
        int column = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        row.columns.set(column);
        row.cells[column] = null;
      }
    }
    for (RowDifferences.Cells cells = firstCells[index - start];
        cells != null;
        cells = cells.next()) {
      row.cells[cells.column()] = cells;
    }
  }

  private List<Pairs> groupByPart(List<OverlayPart> parts, SegmentChanges changes) {
    Int2ObjectMap<IntList> indexesByPart = new Int2ObjectLinkedOpenHashMap<>();
    for (int index = start; index < end; index++) {
      if (changes.isFirstOfRow(index)) {
        indexesByPart
            .computeIfAbsent(changes.getPart(index), _ -> new IntArrayList())
            .add(index - start);
      }
    }
    List<Pairs> pairsByPart = new ArrayList<>();
    indexesByPart.forEach((partIndex, indexes) -> {
      if (parts.get(partIndex) instanceof OverlayPart.LoadPart part) {
        int[] loadedRows = new int[indexes.size()];
        Arrays.setAll(loadedRows, pair -> changes.getPartRow(start + indexes.getInt(pair)));
        pairsByPart.add(new Pairs(part, indexes.toIntArray(), loadedRows));
      }
    });
    return pairsByPart;
  }

  private void compareColumn(
      ColumnComparer comparer, int column, TableSegment segment, List<Pairs> pairsByPart) {
    ColumnVector stored = segment.getColumn(column);
    // At the end of the sweep, the verification would read a large table from the disk again.
    boolean isDecoded = ReadScope.readVerified(() -> comparer.tryDecodeColumn(stored));
    for (Pairs pairs : pairsByPart) {
      if (!pairs.part().load().columns().get(column)) {
        continue;
      }
      ColumnVector loaded = pairs.part().loaded().getColumn(column);
      if (!isDecoded) {
        compareLongCells(column, stored, loaded, pairs);
        continue;
      }
      comparer.compareCells(
          loaded,
          pairs.loadedRows(),
          pairs.indexes(),
          (index, loadedCode) -> {
            markDifference(index, column);
            if (remainingCellBytes > 0) {
              keepCells(
                  index, column, comparer.getStoredValue(index), loaded.decodeValue(loadedCode));
            }
          });
    }
  }

  private void compareLongCells(int column, ColumnVector stored, ColumnVector loaded, Pairs pairs) {
    int[] rows = Arrays.stream(pairs.indexes()).map(index -> storedRows[index]).toArray();
    new RowPairs(pairs.loadedRows(), rows)
        .findDifferingPairs(loaded, stored).stream()
            .forEach(pair -> markDifference(pairs.indexes()[pair], column));
  }

  private void markDifference(int index, int column) {
    words[index * wordsPerChange + column / Long.SIZE] |= 1L << column;
  }

  /** The values are in the processor's cache now, unlike when their row is merged. */
  private void keepCells(int index, int column, @Nullable Value stored, @Nullable Value loaded) {
    firstCells[index] = new RowDifferences.Cells(column, stored, loaded, firstCells[index]);
    remainingCellBytes -=
        CELLS_OVERHEAD_BYTES
            + (stored == null ? 0L : stored.getLength())
            + (loaded == null ? 0L : loaded.getLength());
  }
}
