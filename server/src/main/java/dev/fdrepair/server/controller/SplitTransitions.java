package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.server.controller.proto.BeginSplit;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;

/** The commands that split a table's shards. */
final class SplitTransitions {
  private SplitTransitions() {}

  static Catalog beginSplit(Catalog catalog, BeginSplit request) {
    TableDescriptor expected = request.getTable();
    TableRecord table = catalog.getTable(expected.getName(), expected.getTableId());
    PassTransitions.checkPrecondition(
        table.getTable().getShardCount() == expected.getShardCount(),
        "the table has already been split");
    // Like a scheduled pass, it must not evict the request ids of clients.
    return OperationTransitions.openOperation(
        catalog,
        table,
        OperationRecord.newBuilder()
            .setKind(OperationKind.SPLIT)
            .setNewShardCount(request.getNewShardCount())
            .setScheduled(true));
  }

  /** A split changes no cell, so it does not keep a dry run from being applied. */
  static void recordSplit(TableRecord.Builder table, OperationRecord split) {
    table.getTableBuilder().setShardCount(split.getNewShardCount());
    for (Pass.Builder pass : table.getPassesBuilderList()) {
      if (pass.getState() == Pass.State.DRY_RUN
          && pass.getBaseVersion() == split.getTable().getVersion()) {
        pass.setBaseVersion(split.getDecision().getTableVersion());
      }
    }
  }
}
