package dev.fdrepair.server.handler;

import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.TableStore;

/** Reverts a whole repair, so that the cells of its snapshot count as new again. */
final class UndoHandler implements OperationHandler {
  @Override
  public StagedChange getStagedChange() {
    return StagedChange.PATCH;
  }

  @Override
  public void recordCommit(TableStore store, OperationAttempt operation) {
    store.recordUndo(operation.getSourceOperationId());
  }
}
