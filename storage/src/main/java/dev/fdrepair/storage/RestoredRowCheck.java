package dev.fdrepair.storage;

import static dev.fdrepair.storage.RowGrowthLimit.getLength;

import dev.fdrepair.core.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the {@link RowGrowthLimit} to an undo or a reject. Confined to one thread. */
final class RestoredRowCheck {
  private final RowGrowthLimit limit;
  private final int columnCount;
  private List<Value> key = List.of();
  private long growthBytes;
  private @Nullable MergedRow rowToCheck;

  RestoredRowCheck(TableFiles files) {
    limit = new RowGrowthLimit(files.getSchema(), files.getMemory().getHeapBytes());
    columnCount = files.getSchema().getColumnCount();
  }

  /** Records that {@code rewrite} is reverted. The calls for one row must be consecutive. */
  void recordRestoration(MergedRow row, CellRewrite rewrite) {
    if (!rewrite.key().equals(key)) {
      finishRow();
      key = rewrite.key();
    }
    growthBytes += getLength(rewrite.oldValue()) - getLength(rewrite.newValue());
    if (limit.requiresCheck(rewrite.oldValue())) {
      rowToCheck = row;
    }
  }

  /** Checks the row of the latest restorations. It must be called after the last one. */
  void finishRow() {
    if (rowToCheck != null && growthBytes > 0) {
      long rowBytes = growthBytes;
      for (int column = 0; column < columnCount; column++) {
        rowBytes += getLength(rowToCheck.getValue(column));
      }
      limit.checkRow(key, rowBytes);
    }
    rowToCheck = null;
    growthBytes = 0;
  }
}
