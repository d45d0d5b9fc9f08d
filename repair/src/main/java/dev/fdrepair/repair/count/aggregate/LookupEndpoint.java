package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.wire.Channel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's end of the lookups under one grouping: as a requester, an owner or a holder. One
 * thread at a time uses an instance.
 */
interface LookupEndpoint {
  Channel getChannel();

  /** Whether this endpoint has not yet found {@code key} to be too frequent for it. */
  default boolean acceptsKey(GroupKey key) {
    return true;
  }

  void sendLookups(List<GroupKey> keys);

  /**
   * Returns the summary of each key of {@link #sendLookups}, after the last message. It is null for
   * a key that the endpoint no longer {@linkplain #acceptsKey accepts}.
   */
  List<@Nullable GroupSummary> finishLookups();

  /** Handles the received messages, and writes those that follow from them. */
  void receiveMessages();
}
