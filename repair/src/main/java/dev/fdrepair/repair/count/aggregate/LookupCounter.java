package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.wire.Channel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of the counts of one grouping, as far as lookups need it. One thread at a time
 * uses an instance.
 */
interface LookupCounter {
  Channel getChannel();

  /** Sends the rewrites since {@code oldVersion} to the owners of the groups that they affect. */
  void sendRewrites(int oldVersion);

  /** Whether this counter has not yet found {@code key} to be too frequent for it. */
  default boolean acceptsKey(GroupKey key) {
    return true;
  }

  void sendLookups(List<GroupKey> keys);

  /**
   * Returns the summary of each key of {@link #sendLookups}, after the call's last round. It is
   * null for a key that the counter no longer {@linkplain #acceptsKey accepts}.
   */
  List<@Nullable GroupSummary> finishLookups();

  /** Returns the number of keys that the counter does not accept, which is equal on all workers. */
  default int getRejectedKeyCount() {
    return 0;
  }

  /** Whether {@link #receiveMessages} has anything to do. */
  boolean hasWork();

  /** Handles the messages of the last round, and writes those of the next. */
  void receiveMessages();
}
