package dev.fdrepair.storage.load;

import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.file.SectionSlice;

/**
 * A segment of a load that is being written. Its set of deleted rows still grows.
 *
 * @param sourceTags the position of each row in the input, in a mapped file
 */
record TaggedSegment(TableSegment rows, RowActions actions, SectionSlice sourceTags) {
  long getSourceTag(int row) {
    return sourceTags.readLong((long) row * Long.BYTES, sourceTags.getReads());
  }
}
