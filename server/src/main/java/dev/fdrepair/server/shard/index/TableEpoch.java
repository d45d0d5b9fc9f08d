package dev.fdrepair.server.shard.index;

import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.TableStore;

/**
 * A period in which one leader sees every change of a table. It ends with a new term, or when a
 * checkpoint, a split or a new schema replaces the store.
 */
record TableEpoch(TableStore store, long term) {
  static TableEpoch of(ShardReplica replica, ShardTable table) {
    GroupStatus status = replica.getGroup().getStatus();
    if (!status.isLeader()) {
      throw new FdRepairException(
          ErrorCode.NOT_LEADER, "this replica no longer leads " + replica.getGroup().getId());
    }
    return new TableEpoch(table.store(), status.term());
  }

  /**
   * Whether the epoch has not ended and the table still has {@code indexKey}, as far as this
   * replica knows.
   */
  boolean isCurrent(ShardReplica replica, long tableId, GlobalIndexKey indexKey) {
    return replica
        .findLeaderTable(tableId)
        .filter(
            table -> equals(new TableEpoch(table.store(), replica.getGroup().getStatus().term())))
        .filter(table -> table.participant().getRetained().getGlobalIndexes().contains(indexKey))
        .isPresent();
  }
}
