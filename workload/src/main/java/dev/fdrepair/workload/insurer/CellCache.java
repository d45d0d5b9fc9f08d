package dev.fdrepair.workload.insurer;

import dev.fdrepair.workload.RowBuffer;
import java.util.function.ObjIntConsumer;

/** The text of adjacent cells that depend only on a small index, formatted once. Immutable. */
final class CellCache {
  private final RowBuffer cells = new RowBuffer();
  private final int cellsPerIndex;

  /** {@code writer} must write the same number of cells for each index below {@code indexCount}. */
  CellCache(int indexCount, ObjIntConsumer<RowBuffer> writer) {
    for (int index = 0; index < indexCount; index++) {
      writer.accept(cells, index);
    }
    cellsPerIndex = cells.getCellCount() / indexCount;
  }

  void copyCells(RowBuffer row, int index) {
    row.appendCells(cells, index * cellsPerIndex, cellsPerIndex);
  }
}
