package dev.fdrepair.storage;

import dev.fdrepair.core.table.RewriteReason;

/**
 * The last client write or load of a cell. Patches do not change its position.
 *
 * @param editTimeMillis the time of the client's write, or 0 for a load
 * @param rewriteCount the number of patches that have replaced the client's value and have not been
 *     undone; 0 if there is no client's value
 */
record CellStamp(long writePosition, long editTimeMillis, int rewriteCount) {
  CellStamp(long writePosition, long editTimeMillis) {
    this(writePosition, editTimeMillis, 0);
  }

  /** Returns the edit time while the cell holds the client's value, and otherwise 0. */
  long getVisibleEditTimeMillis() {
    return rewriteCount == 0 ? editTimeMillis : 0;
  }

  CellStamp withRewrite(RewriteReason reason) {
    if (editTimeMillis == 0) {
      return this;
    }
    int newCount = reason == RewriteReason.UNDO ? Math.max(0, rewriteCount - 1) : rewriteCount + 1;
    return new CellStamp(writePosition, editTimeMillis, newCount);
  }
}
