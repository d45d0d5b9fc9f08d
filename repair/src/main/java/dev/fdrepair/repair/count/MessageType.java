package dev.fdrepair.repair.count;

/**
 * The types of {@link CountMessage}, each with the fields of its body. Numbers are varints. A
 * summary has a {@link SummaryFormat}, and {@link AddressCodec} encodes a row address.
 */
enum MessageType {
  /**
   * A request that adds to the variants of a group. Updates commute. For each variant: its values,
   * a tally, and the address of the rows that join it as a possibly empty byte string. The first
   * variant's values are a byte string. Those of a later one are the length of the prefix that they
   * share with their predecessor, a byte string, and the length of the shared suffix.
   */
  UPDATE,
  /**
   * A request for an {@link #ANSWER}: the requester, its lookup id, and whether it needs values.
   */
  LOOKUP,
  /** A request that the current call deliver all rows of the group. The body is empty. */
  ROW_REQUEST,
  /**
   * From the owner to a holder, without a key: send an entry's tuple to its resolver. The screen
   * number, the entry's ordinal, whether its variant has no other entry, the resolver and the
   * variant's tally.
   */
  FETCH,
  /** From the resolver to the requester, without a key: the lookup id and the summary. */
  ANSWER,
  /** Selects rows for the current call's result: the summary as a byte string, then addresses. */
  DELIVERY,
  /**
   * Adds to the counts of the receiver's values of a split group. For each value: its position
   * among the value columns, the value and a tally.
   */
  SPLIT_UPDATE,
  /**
   * To the owner of a split group: replaces the summary of the sender's values. The row count and
   * weight of its values in the first column, then each column's details as a byte string.
   */
  PARTIAL_SUMMARY,
  /**
   * From the owner of a split group to every worker, which selects its rows itself: the summary as
   * a byte string, and whether the group has a row request.
   */
  SPLIT_DELIVERY
}
