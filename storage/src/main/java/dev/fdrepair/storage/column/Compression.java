package dev.fdrepair.storage.column;

/** How a column's dictionary entries are stored. */
public enum Compression {
  /** Unchanged, for segments whose build time matters more than their size. */
  NONE,
  /** With a symbol table, where that saves space. */
  SYMBOL_TABLE
}
