package dev.fdrepair.server.handler;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.TableStore;
import java.util.Optional;

/** Creates a table at a backup's version, from the checkpoint that each shard has staged. */
final class RestoreHandler implements OperationHandler {
  @Override
  public boolean startsVersion() {
    return false;
  }

  @Override
  public long getCommittedVersion(OperationRecord operation) {
    return operation.getRestoredVersion();
  }

  @Override
  public Optional<Refusal> validatePrepare(TableStore store, OperationAttempt operation) {
    return store.getVersion() > 0
        ? Optional.empty()
        : Optional.of(new Refusal(ErrorCode.FAILED_PRECONDITION, "has no staged checkpoint"));
  }
}
