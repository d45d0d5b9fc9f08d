package dev.fdrepair.core.table;

import dev.fdrepair.core.Value;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Narrows a search for a few keys down to the rows of a batch that may have one. */
public final class KeyCandidates {
  private KeyCandidates() {}

  /**
   * Returns at least the live rows whose cells in {@code columns} equal one of {@code keys}. It
   * examines only the column with the most values, through its index if it has one.
   */
  public static BitSet findRows(
      RowBatch batch, List<Integer> columns, Collection<List<Value>> keys) {
    int column =
        Collections.max(
            columns,
            Comparator.comparingInt(candidate -> batch.getColumn(candidate).getDictionarySize()));
    int keyIndex = columns.indexOf(column);
    Set<Value> values = keys.stream().map(key -> key.get(keyIndex)).collect(Collectors.toSet());
    ColumnIndex index = batch.findIndex(column);
    var rows = new BitSet();
    if (index == null) {
      ColumnVector cells = batch.getColumn(column);
      rows.or(
          cells.findRows(
              cells.findCodes(value -> value != null && values.contains(value)),
              batch.getRowCount()));
    } else {
      int[] hashes = values.stream().mapToInt(ColumnIndex::hashValue).toArray();
      index.visitCandidateRows(hashes, hashes.length, (_, row) -> rows.set(row));
    }
    rows.andNot(batch.getDeletedRows());
    return rows;
  }
}
