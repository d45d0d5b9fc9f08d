package dev.fdrepair.server.shard.state;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.row.Cell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds writes and loads that grow a row beyond a limit. Only a cell above its column's equal share
 * of that limit costs a read. The other cells can add at most the limit again.
 */
public final class RowSizeLimit {
  private RowSizeLimit() {}

  static boolean isExceeded(ShardTable table, List<DecodedMutation> mutations, long maxRowBytes) {
    int columnCount = table.getSchema().getColumnCount();
    Map<List<Value>, List<DecodedMutation>> mutationsByKey = new LinkedHashMap<>();
    for (DecodedMutation mutation : mutations) {
      if (hasCellAbove(mutation, maxRowBytes / columnCount)) {
        mutationsByKey.put(mutation.key(), new ArrayList<>());
      }
    }
    if (mutationsByKey.isEmpty()) {
      return false;
    }
    for (DecodedMutation mutation : mutations) {
      List<DecodedMutation> rowMutations = mutationsByKey.get(mutation.key());
      if (rowMutations != null) {
        rowMutations.add(mutation);
      }
    }
    return mutationsByKey.entrySet().stream()
        .anyMatch(row ->
            isExceededInRow(
                readCellLengths(table.store(), columnCount, row.getKey()),
                row.getValue(),
                maxRowBytes));
  }

  private static boolean isExceededInRow(
      int[] lengths, List<DecodedMutation> mutations, long maxRowBytes) {
    for (DecodedMutation mutation : mutations) {
      long oldRowBytes = sumLengths(lengths);
      mutation.cells().forEach(cell -> lengths[cell.column()] = getLength(cell.value()));
      if (mutation.isDelete()) {
        Arrays.fill(lengths, 0);
      } else if (sumLengths(lengths) > Math.max(oldRowBytes, maxRowBytes)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a load's cells of {@code newLengths} in {@code columns} grow the row too much. */
  public static boolean isExceededByLoad(
      TableStore store,
      int columnCount,
      Supplier<List<Value>> key,
      List<Integer> columns,
      int[] newLengths,
      long maxRowBytes) {
    if (!requiresRead(newLengths, columnCount, maxRowBytes)) {
      return false;
    }
    int[] lengths = readCellLengths(store, columnCount, key.get());
    long oldRowBytes = sumLengths(lengths);
    for (int cell = 0; cell < columns.size(); cell++) {
      if (newLengths[cell] != LoadWriter.KEPT_LENGTH) {
        lengths[columns.get(cell)] = Math.max(0, newLengths[cell]);
      }
    }
    return sumLengths(lengths) > Math.max(oldRowBytes, maxRowBytes);
  }

  /** Whether one of {@code newLengths} exceeds its column's share of {@code maxRowBytes}. */
  public static boolean requiresRead(int[] newLengths, int columnCount, long maxRowBytes) {
    return (long) Ints.max(newLengths) * columnCount > maxRowBytes;
  }

  private static long sumLengths(int[] cellLengths) {
    return IntStream.of(cellLengths).asLongStream().sum();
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
  private static int[] readCellLengths(TableStore store, int columnCount, List<Value> key) {
    int[] lengths = new int[columnCount];
    var _ =
        store.readRow(
            key,
            row -> {
              Arrays.setAll(
                  lengths, column -> getLength(row.getValues(List.of(column)).getFirst()));
              return lengths;
            });
    return lengths;
  }

  private static int getLength(@Nullable Value value) {
    return value == null ? 0 : value.getLength();
  }
}
