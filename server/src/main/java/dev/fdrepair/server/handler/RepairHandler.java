package dev.fdrepair.server.handler;

import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.TableStore;

/** Commits the patch of a repair job, or retains it as a dry run. */
final class RepairHandler implements OperationHandler {
  @Override
  public StagedChange getStagedChange() {
    return StagedChange.PATCH;
  }

  @Override
  public void recordCommit(TableStore store, OperationAttempt operation) {
    store.recordRepair(operation.getOperationId());
  }
}
