package dev.fdrepair.server.pass;

import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.table.ChangeLogReader;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.PatchEncoder;
import dev.fdrepair.storage.row.RowGrowthLimit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The patch rows of a pass's first changes, which its worker encodes while it waits for others.
 * Most rewrites are made long before the pass ends, and only their confidence is unknown until
 * then. How many rows there are depends on timing, and does not change the patch. The worker's task
 * adds them, and then any thread may read them.
 */
public final class PreparedRows {
  /** So many take a few milliseconds. */
  private static final int CHANGES_PER_STEP = 512;

  /** A rewrite with longer values is not prepared. */
  private static final int MAX_VALUE_BYTES = 1 << 10;

  /** The rows take at most one part in this many of the budget of the changes. */
  private static final int BUDGET_DIVISOR = 4;

  private final ChangeLogReader changes;
  private final PatchEncoder encoder;
  private final RowGrowthLimit growthLimit;

  /** By change. A row is empty if its change is not prepared. */
  private final SpillableStringList rows;

  private long remainingBytes;

  /** {@code files} may be those of any shard of the table. */
  public PreparedRows(TableFiles files, ChangeLogReader changes) {
    this.changes = changes;
    encoder = new PatchEncoder(files, _ -> {});
    growthLimit = new RowGrowthLimit(files.getSchema(), files.getMemory().getHeapBytes());
    rows = new SpillableStringList(changes.getPool());
    remainingBytes = changes.getPool().getBudgetBytes() / BUDGET_DIVISOR;
  }

  /** Encodes the next few changes, or returns false if there are none or no memory is to spare. */
  public boolean tryPrepareRows() {
    int end = Math.min(changes.getChangeCount(), rows.getSize() + CHANGES_PER_STEP);
    if (rows.getSize() == end || remainingBytes <= 0 || changes.getPool().getScratchBytes() > 0) {
      return false;
    }
    int batchIndex = changes.findBatchIndex(rows.getSize());
    List<Rewrite> rewrites = new ArrayList<>();
    for (int change = rows.getSize();
        change < end && changes.findBatchIndex(change) == batchIndex;
        change++) {
      Rewrite rewrite = changes.readRewrite(change);
      if (rewrite == null
          || growthLimit.requiresCheck(rewrite.newValue())
          || PatchContent.countValueBytes(rewrite) > MAX_VALUE_BYTES) {
        break;
      }
      rewrites.add(rewrite);
    }
    if (rewrites.isEmpty()) {
      rows.addString(ByteSlice.EMPTY);
    } else {
      encoder.encodeRows(changes.getSnapshot().getBatch(batchIndex), rewrites, this::addRow);
    }
    return true;
  }

  /** Returns the argument of {@link PatchEncoder#addEncodedRow}, or null if it is not prepared. */
  @Nullable ByteBuffer findRow(int change) {
    ByteSlice row = change < rows.getSize() ? rows.getString(change) : ByteSlice.EMPTY;
    return row.getLength() == 0 ? null : ByteBuffer.wrap(row.array(), row.start(), row.getLength());
  }

  /** The old value may be long too. */
  private void addRow(byte[] row) {
    ByteSlice storedRow = row.length <= 2 * MAX_VALUE_BYTES ? ByteSlice.of(row) : ByteSlice.EMPTY;
    rows.addString(storedRow);
    remainingBytes -= storedRow.getLength();
  }
}
