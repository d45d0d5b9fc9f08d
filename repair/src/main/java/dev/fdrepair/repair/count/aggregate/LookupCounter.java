package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.Grouping;

/** A {@link LookupEndpoint} that takes part in the rounds, and keeps its counts current. */
interface LookupCounter extends LookupEndpoint {
  Grouping getGrouping();

  /** Sends the rewrites since {@code oldVersion} to the owners of the groups that they affect. */
  void sendRewrites(int oldVersion);

  /** Returns the number of keys that the counter does not accept, which is equal on all workers. */
  default int getRejectedKeyCount() {
    return 0;
  }

  /** Whether {@link #receiveMessages} has anything to do. */
  boolean hasWork();
}
