package dev.fdrepair.server.handler;

import dev.fdrepair.server.controller.proto.OperationRecord;

/** Starts a version that every shard has, with the rows that each one has kept. */
final class RecoverHandler implements OperationHandler {
  @Override
  public boolean acceptsLaggingShards() {
    return true;
  }

  @Override
  public long getCommittedVersion(OperationRecord operation) {
    return operation.getRestoredVersion();
  }
}
