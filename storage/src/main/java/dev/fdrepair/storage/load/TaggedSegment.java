package dev.fdrepair.storage.load;

import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.TableSegment;
import java.util.function.IntToLongFunction;

/**
 * A segment of a load that is being written. Its set of deleted rows still grows.
 *
 * @param sourceTags the position of each row in the input, on the heap or in a mapped file
 */
record TaggedSegment(TableSegment rows, RowActions actions, IntToLongFunction sourceTags) {
  long getSourceTag(int row) {
    return sourceTags.applyAsLong(row);
  }
}
