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
  /** An undo restored the cell. */
  UNDO;

  /** Returns the name that the rewrite log and the JSON output use. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
