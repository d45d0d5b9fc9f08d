package dev.fdrepair.storage.merge;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.TableSegment;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The columns in which loaded rows differ from their stored rows, for a range of one segment's
 * changes. It compares one column of all loads after another, so the stored column is read once,
 * and stays in the cache meanwhile. Only the first change of a row is compared.
 */
final class CellDifferences {
  private static final int MAX_WORD_COUNT = 1 << 18;

  private final int start;
  private final int end;
  private final int wordsPerChange;
  private final long[] words;

  /** One part's changes in the range. */
  private record Pairs(OverlayPart.LoadPart part, IntList indexes, RowPairs rows) {}

  /** Compares the changes from {@code start} on, as many as its memory allows. */
  CellDifferences(List<OverlayPart> parts, SegmentChanges changes, int start) {
    int columnCount = changes.segment.base().getColumnCount();
    this.start = start;
    wordsPerChange = Math.ceilDiv(columnCount, Long.SIZE);
    end = Math.min(changes.getCount(), start + Math.max(1, MAX_WORD_COUNT / wordsPerChange));
    words = new long[(end - start) * wordsPerChange];
    List<Pairs> pairsByPart = groupByPart(parts, changes);
    var columns = new BitSet();
    pairsByPart.forEach(pairs -> columns.or(pairs.part().load().columns()));
    changes.segment.segment().getKeyColumnIndexes().forEach(columns::clear);
    columns.stream().forEach(column -> compareColumn(column, changes.segment, pairsByPart));
  }

  int getEnd() {
    return end;
  }

  /** Replaces the content of {@code columns} with the differing ones of change {@code index}. */
  void readColumns(int index, BitSet columns) {
    columns.clear();
    for (int word = 0; word < wordsPerChange; word++) {
      for (long bits = words[(index - start) * wordsPerChange + word];
          bits != 0;
          bits &= bits - 1) {
        columns.set(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  private List<Pairs> groupByPart(List<OverlayPart> parts, SegmentChanges changes) {
    Int2ObjectMap<IntList> indexesByPart = new Int2ObjectLinkedOpenHashMap<>();
    for (int index = start; index < end; index++) {
      if (changes.isFirstOfRow(index)) {
        indexesByPart.computeIfAbsent(changes.getPart(index), _ -> new IntArrayList()).add(index);
      }
    }
    List<Pairs> pairsByPart = new ArrayList<>();
    indexesByPart.forEach((partIndex, indexes) -> {
      if (parts.get(partIndex) instanceof OverlayPart.LoadPart part) {
        var rows =
            new RowPairs(
                indexes.intStream().map(changes::getPartRow).toArray(),
                indexes.intStream().map(changes::getTargetRow).toArray());
        pairsByPart.add(new Pairs(part, indexes, rows));
      }
    });
    return pairsByPart;
  }

  private void compareColumn(int column, TableSegment stored, List<Pairs> pairsByPart) {
    ColumnVector storedCells = stored.getColumn(column);
    for (Pairs pairs : pairsByPart) {
      if (!pairs.part().load().columns().get(column)) {
        continue;
      }
      BitSet differing =
          pairs.rows().findDifferingPairs(pairs.part().loaded().getColumn(column), storedCells);
      for (int pair = differing.nextSetBit(0); pair >= 0; pair = differing.nextSetBit(pair + 1)) {
        words[(pairs.indexes().getInt(pair) - start) * wordsPerChange + column / Long.SIZE] |=
            1L << column;
      }
    }
  }
}
