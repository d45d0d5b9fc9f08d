package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.patch.PatchFormat;
import dev.fdrepair.storage.segment.Segment;
import org.jspecify.annotations.Nullable;

/**
 * The values that one load or patch can have stored. Its reader needs a lease on the files that
 * began before the next compaction.
 *
 * @param overlay null if the commit has changed nothing on this shard
 */
public record CommitValues(Schema schema, @Nullable Overlay overlay) {
  /**
   * Passes at least the new values of {@code column} to {@code visitor}, with arbitrary indexes.
   */
  public void visitValues(int column, ColumnVector.ValueVisitor visitor) {
    if (overlay instanceof Load load) {
      load.rows().segments().forEach(rows -> rows.getColumn(column).visitDictionary(visitor));
    } else if (overlay instanceof CommittedPatch patch) {
      patch.patch().segments().forEach(entries -> visitEntries(entries, column, visitor));
    }
  }

  private void visitEntries(Segment entries, int column, ColumnVector.ValueVisitor visitor) {
    int keyIndex = schema.keyColumns().indexOf(column);
    for (int row = 0; row < entries.getRowCount(); row++) {
      Value value = null;
      if (keyIndex >= 0) {
        value =
            CommittedPatch.insertsRow(entries, row)
                ? entries.getKey(row).values().get(keyIndex)
                : null;
      } else if (PatchFormat.readCause(entries, row).getColumn() == column) {
        value = entries.getColumn(PatchFormat.NEW_VALUE_COLUMN).getValue(row);
      }
      if (value != null) {
        visitor.visitValue(row, value.getBytes(), 0, value.getLength());
      }
    }
  }
}
