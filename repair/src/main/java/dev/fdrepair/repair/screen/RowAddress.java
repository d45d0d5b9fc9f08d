package dev.fdrepair.repair.screen;

/**
 * Refers to a set of rows that have the same tuple. Only {@code worker} can resolve it, into local
 * rows and further addresses, in the order of the kinds.
 *
 * @param peer the other end of the entry: its holder at an owner, and its owner at a holder
 * @param index an entry's ordinal, unless the kind says otherwise
 */
public record RowAddress(Kind kind, int worker, int peer, int index) {
  /** What an address refers to. */
  public enum Kind {
    /** At an owner: all entries of the variant of the given entry. */
    VARIANT,
    /** At a holder: the rows of one entry, and the rows that they represent. */
    ENTRY,
    /** At an owner of the family's duplicates: the followers of the given representative. */
    DUPLICATE_VARIANT,
    /** At a holder of the family's duplicates: the rows of one follower. */
    DUPLICATE_ENTRY,
    /** The row {@code index}. */
    ROW,
    /** A list of rows that the user of the index keeps under the number {@code index}. */
    ROW_LIST;

    /** Whether an address of this kind resolves to local rows only. */
    public boolean isTerminal() {
      return this == DUPLICATE_ENTRY || this == ROW || this == ROW_LIST;
    }
  }

  /** Receives what an address resolves to. */
  public interface Visitor {
    void visitRow(int row);

    void visitAddress(RowAddress address);
  }
}
