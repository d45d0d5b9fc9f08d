package dev.fdrepair.sql.wire;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.sql.type.PlainRowEncoder;
import dev.fdrepair.sql.type.PlainRowEncoder.Cells;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A batch of stored rows, prepared for {@code encoder}.
 *
 * @param maxLengths by row, an upper bound on its encoded length
 */
record PlainBatch(
    CellBatch source,
    PlainRowEncoder encoder,
    Cells[] columns,
    int[] maxLengths,
    BitSet specialRows) {
  static PlainBatch of(CellBatch source, PlainRowEncoder encoder) {
    Cells[] columns =
        source.getColumns().stream()
            .map(cells ->
                new Cells(cells.getBytes(), cells.listRowOffsets(), cells.listRowLengths()))
            .toArray(Cells[]::new);
    int[] maxLengths = new int[source.getRowCount()];
    Arrays.fill(maxLengths, PlainRowEncoder.MAX_BYTES_PER_CELL * (columns.length + 1));
    for (Cells column : columns) {
      int[] lengths = column.lengths();
      for (int row = 0; row < maxLengths.length; row++) {
        maxLengths[row] += Math.max(0, lengths[row]);
      }
    }
    return new PlainBatch(source, encoder, columns, maxLengths, encoder.findSpecialRows(source));
  }

  /** Returns the number of plain rows from {@code firstRow} on. */
  int countPlainRows(int firstRow) {
    int specialRow = specialRows.nextSetBit(firstRow);
    return (specialRow < 0 ? maxLengths.length : specialRow) - firstRow;
  }
}
