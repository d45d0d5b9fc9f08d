package dev.fdrepair.server.handler;

import dev.fdrepair.server.controller.proto.OperationRecord;

/**
 * Has each shard keep a checkpoint of the table as of the decision. A prepared shard asks the
 * controller before each write, so these checkpoints are one cut that respects real-time order.
 */
final class BackupHandler implements OperationHandler {
  @Override
  public boolean startsVersion() {
    return false;
  }

  @Override
  public long getCommittedVersion(OperationRecord operation) {
    return operation.getTable().getVersion();
  }
}
