package dev.fdrepair.core.table;

import java.util.Locale;

/** Why a cell was rewritten. Files store the ordinal, so new constants go at the end. */
public enum RewriteReason {
  /** The cell took the value that its class chose. */
  VOTE,
  /** A determinant cell changed in order to take the row out of a group. */
  DETACH,
  /** The determinant value identified nothing and became NULL. */
  PLACEHOLDER,
  /** The row's dependents contradicted this determinant cell. */
  KEY_RECOVERY,
  /** An undo restored a cell that a pass had rewritten. */
  UNDO,
  /** The undo of a load restored a cell that the load had changed. */
  UNDO_UPDATE,
  /**
   * The undo of a load deleted the row, which the load had inserted. The cell is one of its key.
   */
  UNDO_INSERT,
  /** The undo of a load inserted the row again, with this cell. */
  UNDO_DELETE,
  /** A reviewer chose the value of the cell's group. */
  RESOLVE,
  /**
   * The undo of a load restored the key's tombstone, which is both values of the entry. No log
   * shows it.
   */
  UNDO_TOMBSTONE,
  /**
   * The undo of a load removed some of the votes for a rewrite of the cell, but too few to revert
   * it. The entry changes nothing, and no log shows it.
   */
  UNDO_SUPPORT,
  /**
   * The undo of a load restored a row that the load had deleted and inserted again, but whose cells
   * already had their former values. The entry changes nothing, and no log shows it.
   */
  UNDO_REPLACEMENT;

  /** Whether a repair, and not an undo or a reviewer, has this reason. */
  public boolean isRepair() {
    return compareTo(UNDO) < 0;
  }

  /** Returns the name that the rewrite log and the JSON output use. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
