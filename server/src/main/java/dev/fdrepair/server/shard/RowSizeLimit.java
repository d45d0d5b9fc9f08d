package dev.fdrepair.server.shard;

import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.Cell;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds writes that grow a row beyond {@link RowLimits#MAX_ROW_BYTES}. Only a cell above its
 * column's equal share of that limit costs a read. The other cells can add at most the limit again.
 */
final class RowSizeLimit {
  private RowSizeLimit() {}

  static boolean isExceeded(ShardTable table, List<DecodedMutation> mutations, long maxRowBytes) {
    int columnCount = table.getSchema().getColumnCount();
    Map<List<Value>, int[]> cellLengthsByKey = new HashMap<>();
    for (DecodedMutation mutation : mutations) {
      if (hasCellAbove(mutation, maxRowBytes / columnCount)) {
        cellLengthsByKey.computeIfAbsent(mutation.key(), key -> readCellLengths(table, key));
      }
    }
    if (cellLengthsByKey.isEmpty()) {
      return false;
    }
    for (DecodedMutation mutation : mutations) {
      int[] lengths = cellLengthsByKey.get(mutation.key());
      if (lengths == null) {
        continue;
      }
      long oldRowBytes = IntStream.of(lengths).asLongStream().sum();
      mutation.cells().forEach(cell -> lengths[cell.column()] = getLength(cell.value()));
      if (mutation.isDelete()) {
        cellLengthsByKey.put(mutation.key(), new int[columnCount]);
      } else if (IntStream.of(lengths).asLongStream().sum() > Math.max(oldRowBytes, maxRowBytes)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasCellAbove(DecodedMutation mutation, long maxCellBytes) {
    for (Cell cell : mutation.cells()) {
      if (getLength(cell.value()) > maxCellBytes) {
        return true;
      }
    }
    return false;
  }

  /** Reads one cell at a time, because the row may be oversized already. */
  private static int[] readCellLengths(ShardTable table, List<Value> key) {
    int[] lengths = new int[table.getSchema().getColumnCount()];
    for (int column = 0; column < lengths.length; column++) {
      List<@Nullable Value> cells = table.store().getRow(key, List.of(column));
      if (cells == null) {
        break;
      }
      lengths[column] = getLength(cells.getFirst());
    }
    return lengths;
  }

  private static int getLength(@Nullable Value value) {
    return value == null ? 0 : value.getLength();
  }
}
