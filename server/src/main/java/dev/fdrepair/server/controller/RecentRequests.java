package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import dev.fdrepair.server.controller.proto.TableRecord;

/**
 * The ids of the latest requests that changed a table's settings. A late duplicate of such a
 * request would revert a later change.
 */
final class RecentRequests {
  private static final int MAX_REQUEST_IDS = 256;

  private RecentRequests() {}

  /** The commands of earlier releases have {@code requestId} 0, and are never duplicates. */
  static boolean isDuplicate(TableRecord table, long requestId) {
    return requestId != 0 && table.getRecentRequestIdsList().contains(requestId);
  }

  static TableRecord.Builder recordRequest(TableRecord table, long requestId) {
    return table.toBuilder()
        .clearRecentRequestIds()
        .addRecentRequestIds(requestId)
        .addAllRecentRequestIds(
            Iterables.limit(table.getRecentRequestIdsList(), MAX_REQUEST_IDS - 1));
  }
}
