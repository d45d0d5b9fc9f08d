package dev.fdrepair.server.handler;

import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.storage.TableStore;
import java.util.Optional;

/**
 * How one kind of operation validates, stages and commits its change. The state machines of the
 * controller and the shards call it, so it is stateless and deterministic. The defaults describe an
 * operation that only raises the table version.
 */
public interface OperationHandler {
  /** What each shard stages before it prepares. */
  enum StagedChange {
    NONE,
    /** Optional segments, which are ordered at the commit and are the same in every attempt. */
    LOAD,
    /**
     * One patch per attempt, which is computed from the snapshot at the marker and ordered there.
     * The shard retains both after the decision.
     */
    PATCH
  }

  /** Why a shard does not prepare. {@code problem} continues the sentence "operation N". */
  record Refusal(ErrorCode code, String problem) {}

  static OperationHandler of(OperationRecord operation) {
    return of(operation.getKind(), operation.hasReview());
  }

  static OperationHandler of(OperationAttempt operation) {
    return of(operation.getKind(), operation.hasReview());
  }

  private static OperationHandler of(OperationKind kind, boolean hasReview) {
    return switch (kind) {
      case CREATE -> new CreateHandler();
      case DROP -> new DropHandler();
      case LOAD -> new LoadHandler();
      case REPAIR -> new RepairHandler();
      case APPLY -> new ApplyHandler();
      case UNDO -> hasReview ? new ReviewHandler() : new UndoHandler();
      case BACKUP -> new BackupHandler();
      case RESTORE -> new RestoreHandler();
      case SPLIT, PURGE -> new SplitHandler();
      case RECOVER -> new RecoverHandler();
      case OPERATION_KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("no handler has the operation kind " + kind);
    };
  }

  default StagedChange getStagedChange() {
    return StagedChange.NONE;
  }

  /** Returns the operation under whose id the store keeps what {@code operation} commits. */
  default long getStagingOperationId(OperationAttempt operation) {
    return operation.getOperationId();
  }

  /** Returns the reason for which a shard with {@code store} cannot commit {@code operation}. */
  default Optional<Refusal> validatePrepare(TableStore store, OperationAttempt operation) {
    return Optional.empty();
  }

  /** Runs on each replica directly before the store commits the staged change. */
  default void recordCommit(TableStore store, OperationAttempt operation) {}

  /** Whether the commit leaves a rewrite log, from which the shards count its cells. */
  default boolean commitsPatch() {
    return getStagedChange() == StagedChange.PATCH;
  }

  /**
   * Whether it reports to the pass of a dry run, which keeps its phase times, and which an abort
   * leaves applicable.
   */
  default boolean continuesDryRun() {
    return false;
  }

  /** Whether the commit ends the version that the shards' stores have, and starts the next. */
  default boolean startsVersion() {
    return true;
  }

  /** Returns the table's version once {@code operation} has committed. */
  default long getCommittedVersion(OperationRecord operation) {
    return operation.getTable().getVersion() + 1;
  }

  /**
   * Whether it begins on a shard that has missed an operation, and aborts any that is open there.
   */
  default boolean acceptsLaggingShards() {
    return false;
  }

  /**
   * Whether each shard stages a whole table, which the commit puts in place of its own. A prepared
   * shard then holds back all writes, so the stager itself prepares the shards, for a limited time.
   */
  default boolean replacesStore() {
    return false;
  }

  /** Whether the commit removes the table. */
  default boolean removesTable() {
    return false;
  }
}
