package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.Tally;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages about the groups of one grouping. A {@code screenNumber} selects one of the
 * grouping's indexes; a full pass has only index 0. A {@code summary} is {@link SummaryCodec}'s.
 */
sealed interface CountMessage {
  /** A message for the resolver of {@code key()}. */
  sealed interface Request extends CountMessage {
    Tuple key();
  }

  /** Adds to the variants of a group. Updates commute. */
  record Update(Tuple key, List<VariantDelta> deltas) implements Request {}

  /** Asks for an {@link Answer} with the value columns of the current call's grouping number. */
  record Lookup(Tuple key, int groupingNumber, int requester, int lookupId) implements Request {}

  /** Asks for a {@link Delivery} to every row of a group. */
  record RowRequest(Tuple key) implements Request {}

  /** To the owner, from a worker that does not know the resolver. */
  record Unrouted(Request request) implements CountMessage {}

  /**
   * From the owner to a holder: send this entry's tuple to {@code resolver} in an {@link Update}.
   *
   * @param isSoleEntry whether the variant has no other entry
   */
  record Fetch(int screenNumber, int ordinal, Tally tally, boolean isSoleEntry, int resolver)
      implements CountMessage {}

  /** From the owner to a holder of an indexed group: compare the key, and answer the lookup. */
  record Probe(int screenNumber, int ordinal, Tally tally, Lookup lookup) implements CountMessage {}

  record Answer(int lookupId, byte[] summary) implements CountMessage {}

  /** Selects rows for the current call's result. The summary omits what those rows contain. */
  record Delivery(int screenNumber, byte[] summary, List<RowAddress> addresses)
      implements CountMessage {}

  /** Adds to the counts of the receiver's values of a split group. */
  record SplitUpdate(Tuple key, List<ValueDelta> deltas) implements CountMessage {}

  /** To the owner of a split group: replaces the summary of the sender's values. */
  record PartialSummary(Tuple key, byte[] summary) implements CountMessage {}

  /** From the owner of a split group to every worker, which selects its rows itself. */
  record SplitDelivery(Tuple key, byte[] summary) implements CountMessage {}

  /**
   * A change to one variant.
   *
   * @param address the rows that join the variant, if any do
   */
  record VariantDelta(Tuple values, Tally tally, @Nullable RowAddress address) {}

  /**
   * A change to one value's count.
   *
   * @param position an index into the grouping's value columns
   */
  record ValueDelta(int position, @Nullable Value value, Tally tally) {}

  /** Whether the receiver may have to send another message in the same phase. */
  default boolean needsFollowUp() {
    return switch (this) {
      case Unrouted _, Fetch _, SplitUpdate _ -> true;
      case Delivery delivery -> {
        for (RowAddress address : delivery.addresses()) {
          if (!address.kind().isTerminal()) {
            yield true;
          }
        }
        yield false;
      }
      case Request _, Probe _, Answer _, PartialSummary _, SplitDelivery _ -> false;
    };
  }
}
