package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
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

  static TableRecord.Builder recordRequest(Catalog catalog, TableRecord table, long requestId) {
    TableRecord.Builder changed = table.toBuilder();
    if (!catalog.isLegacyReplay()) {
      changed
          .clearRecentRequestPositions()
          .addRecentRequestPositions(catalog.state().getPosition())
          .addAllRecentRequestPositions(
              Iterables.limit(table.getRecentRequestPositionsList(), MAX_REQUEST_IDS));
    }
    return changed
        .clearRecentRequestIds()
        .addRecentRequestIds(requestId)
        .addAllRecentRequestIds(
            Iterables.limit(table.getRecentRequestIdsList(), MAX_REQUEST_IDS - 1));
  }

  /** Refuses a change of {@code table}'s settings whose id may have been recorded and evicted. */
  static void checkSettingNotEvicted(TableRecord table, long knownPosition) {
    checkNotEvicted(
        knownPosition, Iterables.get(table.getRecentRequestPositionsList(), MAX_REQUEST_IDS, 0L));
  }

  /** Refuses a request whose operation may have been opened and evicted. */
  static void checkOperationNotEvicted(Catalog catalog, long knownPosition) {
    checkNotEvicted(knownPosition, catalog.state().getEvictedOperationId());
  }

  private static void checkNotEvicted(long knownPosition, long evictedPosition) {
    if (knownPosition < evictedPosition) {
      throw new FdRepairException(
          ErrorCode.FENCED,
          "the request was delayed for so long that the controller has no record of its other attempts");
    }
  }
}
