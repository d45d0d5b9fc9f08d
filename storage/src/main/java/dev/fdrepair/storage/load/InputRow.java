package dev.fdrepair.storage.load;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One row of the input of a load that is being written. */
record InputRow(TaggedSegment segment, int row) {
  @Nullable Value getValue(int column) {
    return segment.rows().getValue(row, column);
  }

  PrimaryKey getKey() {
    return segment.rows().segment().getKey(row);
  }

  long getSourceTag() {
    return segment.getSourceTag(row);
  }

  int getFile() {
    return segment.actions().getFile(row);
  }

  boolean isDeleting() {
    return segment.actions().getDeletingRows().get(row);
  }

  /** Returns those of {@code loadColumns} that the row writes, as a new set. */
  BitSet copyWrittenColumns(BitSet loadColumns) {
    return (BitSet) segment.actions().removeKeptColumns(row, loadColumns).clone();
  }
}
