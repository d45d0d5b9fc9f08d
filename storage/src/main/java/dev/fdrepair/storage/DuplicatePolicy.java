package dev.fdrepair.storage;

/** What a load does with several rows that have the same primary key. */
public enum DuplicatePolicy {
  /** Fails with a {@link DuplicateKeyException}. */
  ERROR,
  /** Keeps the row with the lowest source tag. */
  FIRST,
  /** Keeps the row with the highest source tag. */
  LAST
}
