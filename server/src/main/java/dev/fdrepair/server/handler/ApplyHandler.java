package dev.fdrepair.server.handler;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.TableStore;
import java.util.Optional;

/** Commits the patch that a dry run has staged. */
final class ApplyHandler implements OperationHandler {
  @Override
  public long getStagingOperationId(OperationAttempt operation) {
    return operation.getSourceOperationId();
  }

  @Override
  public Optional<Refusal> validatePrepare(TableStore store, OperationAttempt operation) {
    return store.canCommitPatch(operation.getSourceOperationId())
        ? Optional.empty()
        : Optional.of(
            new Refusal(ErrorCode.VERSION_EXPIRED, "applies a dry run that is no longer retained"));
  }

  @Override
  public void recordCommit(TableStore store, OperationAttempt operation) {
    store.recordRepair(operation.getSourceOperationId());
  }

  @Override
  public boolean commitsPatch() {
    return true;
  }

  @Override
  public boolean continuesDryRun() {
    return true;
  }
}
