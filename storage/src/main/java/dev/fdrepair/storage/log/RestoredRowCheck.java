package dev.fdrepair.storage.log;

import static dev.fdrepair.storage.row.RowGrowthLimit.getLength;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowGrowthLimit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the {@link RowGrowthLimit} to an undo or a reject. Confined to one thread. */
public final class RestoredRowCheck {
  private final RowGrowthLimit limit;
  private final int columnCount;
  private List<Value> key = List.of();
  private long growthBytes;
  private @Nullable MergedRow rowToCheck;

  public RestoredRowCheck(TableFiles files) {
    limit = new RowGrowthLimit(files.getSchema(), files.getMemory().getHeapBytes());
    columnCount = files.getSchema().getColumnCount();
  }

  /** Records that {@code rewrite} is reverted. The calls for one row must be consecutive. */
  public void recordRestoration(MergedRow row, CellRewrite rewrite) {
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
  public void finishRow() {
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
