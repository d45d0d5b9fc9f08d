package dev.fdrepair.core.table;

/** What gave a cell a value. Files store the ordinal, so new constants go at the end. */
public enum CellOrigin {
  /** A bulk load inserted the row or changed the cell. */
  LOAD,
  /** A client's write inserted the row. */
  INSERT,
  /** A client's write changed the cell of an existing row. */
  EDIT,
  /** A pass rewrote the cell. */
  REWRITE,
  /**
   * A pass copied another row's edit. It has that edit's time, but is not a further observation.
   */
  SPREAD_EDIT;

  /** Whether this is an edit of the row itself or one that was spread to it. */
  public boolean isEditOrSpreadEdit() {
    return this == EDIT || this == SPREAD_EDIT;
  }

  /** Whether a pass made the change, so that an undo can revert it. */
  public boolean isMadeByPass() {
    return this == REWRITE || this == SPREAD_EDIT;
  }
}
