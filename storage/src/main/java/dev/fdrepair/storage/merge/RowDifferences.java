package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** How one loaded row after another differs from its stored row. Confined to one thread. */
final class RowDifferences {
  /** The other cells of the load's columns are equal. */
  final BitSet columns = new BitSet();

  /** By column. An element is valid for a differing column, and null if it must be read. */
  final @Nullable Cells[] cells;

  /** The two values of one column, and those of the row's next differing column, if kept. */
  record Cells(int column, @Nullable Value stored, @Nullable Value loaded, @Nullable Cells next) {}

  RowDifferences(int columnCount) {
    cells = new Cells[columnCount];
  }
}
