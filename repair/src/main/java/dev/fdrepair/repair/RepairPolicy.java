package dev.fdrepair.repair;

/** What a pass does with a row whose groups demand different values for one cell. */
public enum RepairPolicy {
  /** Merges the groups only where that is cheap, and otherwise detaches the row. */
  GUARDED,
  /** Always merges the groups into one class, however large. */
  MERGE
}
