package dev.fdrepair.testkit.history;

/** The invariants of a history. {@code docs/users/guarantees.md} states each in full. */
public enum Promise {
  /** Each write applies once and stays, and a pass's log equals the difference that it made. */
  P1_WRITES_ARE_SAVED,
  /** Every read sees one table version, and no later read sees an earlier one. */
  P2_COMMITS_ARE_ATOMIC,
  /** A committed repair leaves its snapshot without a violation. */
  P3_RULES_HOLD,
  /** A write is in a pass's snapshot, or else it wins over the pass's rewrite of its cell. */
  P4_LATER_WRITES_WIN,
  /** An operation that has ended has changed either every shard or none. */
  P5_NO_PARTIAL_REPAIR,
  /** Every read, pass snapshot and change cursor has all or nothing of a write of several rows. */
  WRITES_ARE_ATOMIC
}
