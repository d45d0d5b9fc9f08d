package dev.fdrepair.storage.base;

/**
 * What a load does with several rows that have the same primary key. If the load has an {@link
 * LoadOptions#ifNewerColumn}, a policy chooses only among the rows with the greatest timestamp.
 */
public enum DuplicatePolicy {
  /** Fails with a {@link DuplicateKeyException}. */
  ERROR,
  /** Like {@link #ERROR}, but combines rows that write no common column apart from the key. */
  DISJOINT,
  /** Keeps the row with the lowest source tag, and later ones that {@link #DISJOINT} would. */
  FIRST,
  /** Keeps the row with the highest source tag. */
  LAST,
  /** Like {@link #LAST}, but requires {@link LoadOptions#ifNewerColumn}. */
  NEWEST
}
