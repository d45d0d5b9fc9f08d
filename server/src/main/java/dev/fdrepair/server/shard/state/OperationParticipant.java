package dev.fdrepair.server.shard.state;

import com.google.common.collect.Streams;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.handler.OperationHandler;
import dev.fdrepair.server.handler.OperationHandler.Refusal;
import dev.fdrepair.server.handler.OperationHandler.StagedChange;
import dev.fdrepair.server.shard.proto.FinishStep;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.OperationProgress.Phase;
import dev.fdrepair.server.shard.proto.SplitCut;
import dev.fdrepair.server.shard.proto.StagedFile;
import dev.fdrepair.server.shard.proto.StoredRetention;
import dev.fdrepair.server.shard.proto.TableCut;
import dev.fdrepair.server.shard.state.CommandResult.Rejected;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.patch.PatchWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One shard's side of the two-phase commit of one table's operations. The transitions are:
 *
 * <pre>
 * FINISHED          --begin---> OPEN       for a higher operation id
 * OPEN              --stage---> OPEN       replaces the staged file, or that of a load's member
 * OPEN              --prepare-> PREPARED   a pass or an undo needs the patch of the same attempt
 * PREPARED          --stage---> PREPARED   only the patch of a later attempt
 * OPEN or PREPARED  --finish--> FINISHED
 * PREPARED          --begin---> OPEN       only a later attempt of a split
 * OPEN or PREPARED  --split---> PREPARED   stages the table that a split commits; a provisional
 *                                          one leaves the phase as it is
 * </pre>
 *
 * <p>Every step is idempotent. Steps of a finished operation or of an earlier attempt are fenced,
 * except for finish, because a decision never changes. Runs on the shard's Raft executor.
 */
public final class OperationParticipant {
  private static final long NO_OPERATION = 0;

  private final TableStore store;
  private final RetainedOperations retained;

  /** Volatile, because any thread may call {@link #findInDoubtOperation}. */
  private volatile OperationProgress latest;

  private CompletableFuture<Boolean> pauseEnd = new CompletableFuture<>();
  private CompletableFuture<Boolean> nextStep = new CompletableFuture<>();

  OperationParticipant(TableStore store, OperationProgress latest, StoredRetention retention) {
    this.store = store;
    this.latest = latest;
    this.retained = new RetainedOperations(store, retention);
  }

  public OperationProgress getLatest() {
    return latest;
  }

  public RetainedOperations getRetained() {
    return retained;
  }

  /**
   * Returns the time that the table's cells get at {@code logicalTime} of the cluster. Thread-safe.
   */
  public long toTableTime(long logicalTime) {
    return logicalTime + latest.getTimeOffsetMillis();
  }

  public boolean hasBegun(long operationId) {
    return getLatestId() >= operationId;
  }

  public boolean isOperationOpen() {
    return latest.getPhase() != Phase.FINISHED;
  }

  /** Whether the table takes no write, because its rows may be about to move. Thread-safe. */
  public boolean isPaused() {
    OperationProgress current = latest;
    return current.getPhase() == Phase.PREPARED && replacesStore(current.getOperation());
  }

  /** Completes once the writes that {@link #isPaused} holds back should be repeated. */
  CompletableFuture<?> getPauseEnd() {
    return pauseEnd;
  }

  void endPause() {
    CompletableFuture<Boolean> ended = pauseEnd;
    pauseEnd = new CompletableFuture<>();
    ended.complete(true);
  }

  /**
   * Whether the table's rows are divided differently than by {@code shardCount}, if both are known.
   * Thread-safe.
   */
  boolean hasOtherShardCount(int shardCount) {
    int ownCount = latest.getShardCount();
    return shardCount != 0 && ownCount != 0 && shardCount != ownCount;
  }

  /**
   * Whether {@code operation} is a recovery that has yet to begin, and whose table has more shards
   * than this one knows.
   */
  boolean hasMissedSplit(OperationAttempt operation) {
    return OperationHandler.of(operation).acceptsLaggingShards()
        && !hasBegun(operation.getOperationId())
        && latest.getShardCount() != 0
        && latest.getShardCount() < operation.getShardCount();
  }

  /** Returns the table that replaces this one if {@code command} commits a split. */
  Optional<TableCut> findCommittedSplit(OperationCommand command) {
    OperationDecision decision = command.getFinish().getDecision();
    return latest.hasSplit()
            && decision.getOutcome() == Outcome.COMMITTED
            && canFinish(command.getOperation(), decision)
        ? Optional.of(latest.getSplit().getCut())
        : Optional.empty();
  }

  /** Returns the files that the open operation has staged, and that the store lacks. */
  List<String> listStagedFiles() {
    return Streams.concat(
            findDryRunReplacement().stream(),
            latest.getSplit().getFilesList().stream(),
            latest.getProvisionalSplit().getFilesList().stream())
        .toList();
  }

  /** Returns the file that an open reject has staged for its dry run. */
  private Optional<String> findDryRunReplacement() {
    return Optional.of(latest.getStagedFile())
        .filter(staged -> isOperationOpen() && staged.hasDryRunReplacement())
        .map(StagedFile::getDryRunReplacement);
  }

  /** Returns the prepared operation, unless the caller knows that it was still undecided. */
  Optional<OperationAttempt> findInDoubtOperation(long undecidedOperationId) {
    return latest.getPhase() == Phase.PREPARED && getLatestId() != undecidedOperationId
        ? Optional.of(latest.getOperation())
        : Optional.empty();
  }

  /** Whether {@code view} precedes a restore, after which its number was reused. Thread-safe. */
  boolean isReplaced(ViewSelector view) {
    if (view.getStartTimeMillis() == 0) {
      return false;
    }
    long startTimeMillis = retained.getStartTimeMillis(view, latest.getOperation());
    return startTimeMillis != 0 && startTimeMillis != view.getStartTimeMillis();
  }

  /** Whether the operation's start time is retained, and equals {@code startTimeMillis}. */
  public boolean hasStartTime(long operationId, long startTimeMillis) {
    ViewSelector view = ViewSelector.newBuilder().setAfterOperationId(operationId).build();
    return startTimeMillis != 0
        && startTimeMillis == retained.getStartTimeMillis(view, latest.getOperation());
  }

  /** Completes when the next step has been applied, unless the table is replaced before. */
  public CompletableFuture<?> getNextStep() {
    return nextStep;
  }

  CommandResult applyStep(OperationCommand command, long position) {
    CommandResult result = executeStep(command, position);
    CompletableFuture<Boolean> appliedStep = nextStep;
    nextStep = new CompletableFuture<>();
    appliedStep.complete(true);
    return result;
  }

  private CommandResult executeStep(OperationCommand command, long position) {
    OperationAttempt operation = command.getOperation();
    if (!command.hasFinish() && isFenced(operation)) {
      return reject(ErrorCode.FENCED, operation, "has finished or has a later attempt");
    }
    return switch (command.getStepCase()) {
      case BEGIN -> beginOperation(operation, position);
      case STAGE -> stageFile(operation, command.getStage());
      // The shard replaces the whole table.
      case RESTORE ->
          isCurrent(operation) && operation.getKind() == OperationKind.RESTORE
              ? CommandResult.ACCEPTED
              : reject(ErrorCode.FAILED_PRECONDITION, operation, "is not an open restore");
      case SPLIT -> stageSplit(operation, command.getSplit(), position);
      case PREPARE ->
          command.getHasEmptyPatch()
              ? prepareEmptyPatch(operation, position)
              : prepareOperation(operation, position);
      case FINISH -> finishOperation(operation, command.getFinish(), position);
      case STEP_NOT_SET ->
          reject(ErrorCode.INVALID_INPUT, operation, "has a command without a step");
    };
  }

  /**
   * Refuses clients until a RECOVER prepares. All shards then have its marker, which ends the
   * global indexes that lack this shard's earlier values.
   */
  void recordPromotion() {
    latest = latest.toBuilder().setAwaitsRecovery(true).setRefusesWrites(true).build();
  }

  void applyRetention(Retention retention) {
    // A retention from before the RECOVER knows nothing of the promotion.
    if (latest.getRefusesWrites()
        && retention.getIsRecovered()
        && !latest.getAwaitsRecovery()
        && retention.getSequence() >= latest.getRecoveryOperationId()) {
      latest = latest.toBuilder().clearRefusesWrites().build();
    }
    retained.applyRetention(
        retention, isOperationOpen() ? latest.getOperation().getSourceOperationId() : NO_OPERATION);
  }

  private CommandResult beginOperation(OperationAttempt operation, long position) {
    if (isCurrent(operation)) {
      OperationProgress.Builder repeated = latest.toBuilder().setOperation(operation);
      if (replacesStore(operation) && operation.getAttempt() > latest.getOperation().getAttempt()) {
        repeated.setPhase(Phase.OPEN).clearSplit();
        endPause();
      }
      latest = repeated.build();
      return CommandResult.ACCEPTED;
    }
    if (operation.getShardCount() < latest.getShardCount()
        && operation.getShardCount() != 0
        && !OperationHandler.of(operation).removesTable()) {
      return reject(
          ErrorCode.FAILED_PRECONDITION,
          operation,
          "expects %d shards, but the table has %d, so the controller has lost the record of a split; drop the table, and restore a backup"
              .formatted(operation.getShardCount(), latest.getShardCount()));
    }
    // A shard that a split adds has no version yet, and may have missed the abort of an earlier
    // split.
    boolean acceptsLag =
        OperationHandler.of(operation).acceptsLaggingShards()
            || (replacesStore(operation) && store.getVersion() == 0);
    if (isOperationOpen() && acceptsLag) {
      applyDecision(
          latest.getOperation(),
          OperationDecision.newBuilder().setOutcome(Outcome.ABORTED).build(),
          position);
    }
    if (isOperationOpen()) {
      return reject(
          ErrorCode.FAILED_PRECONDITION,
          operation,
          "cannot begin while operation " + getLatestId() + " is open");
    }
    if (store.getVersion() < operation.getBaseVersion() && !acceptsLag) {
      return reject(
          ErrorCode.FAILED_PRECONDITION,
          operation,
          "needs table version %d, but a shard has only version %d, so most of its replicas are old copies; restart their nodes with the directories that they last wrote, or restore a backup"
              .formatted(operation.getBaseVersion(), store.getVersion()));
    }

    // No RECOVER reaches a shard that only an aborted split has given the table.
    boolean keepsPromotion = !(replacesStore(operation) && store.getVersion() == 0);
    latest =
        OperationProgress.newBuilder()
            .setOperation(operation)
            .setPhase(Phase.OPEN)
            .setShardCount(operation.getShardCount())
            .setCommittedColumnCount(operation.getCommittedColumnCount())
            .setTimeOffsetMillis(operation.getTimeOffsetMillis())
            .setTableName(operation.getTableName())
            .setAwaitsRecovery(keepsPromotion && latest.getAwaitsRecovery())
            .setRefusesWrites(keepsPromotion && latest.getRefusesWrites())
            .setRecoveryOperationId(operation.getRecoveryOperationId())
            .build();
    if (hasOwnPatch(operation)) {
      store.addMarker(operation.getOperationId(), position);
    }
    return CommandResult.ACCEPTED;
  }

  private CommandResult stageFile(OperationAttempt operation, StagedFile file) {
    if (!isCurrent(operation)) {
      return reject(ErrorCode.FAILED_PRECONDITION, operation, "has not begun");
    }
    boolean isPrepared = latest.getPhase() == Phase.PREPARED;
    switch (OperationHandler.of(operation).getStagedChange()) {
      case NONE -> {
        return reject(ErrorCode.INVALID_INPUT, operation, "stages no file");
      }
      case LOAD -> {
        if (isPrepared) {
          return reject(ErrorCode.FENCED, operation, "is already prepared");
        }
        if (file.getMemberOperationId() != 0) {
          return stageMember(file);
        }
        store.stageLoad(operation.getOperationId(), file.getName());
      }
      case PATCH -> {
        boolean isFromReplacedWorker =
            operation.getWorkerGeneration() < latest.getOperation().getWorkerGeneration();
        if ((isPrepared || isFromReplacedWorker) && isPatchStaged(operation.getAttempt())) {
          return CommandResult.ACCEPTED;
        }
        store.stagePatch(operation.getOperationId(), file.getName());
      }
    }
    latest =
        latest.toBuilder()
            .setOperation(operation)
            .setStagedFile(file)
            .setStagedAttempt(operation.getAttempt())
            .build();
    return CommandResult.ACCEPTED;
  }

  private CommandResult stageMember(StagedFile file) {
    long memberId = file.getMemberOperationId();
    store.stageLoad(memberId, file.getName());
    if (!latest.getStagedMemberIdsList().contains(memberId)) {
      latest = latest.toBuilder().addStagedMemberIds(memberId).build();
    }
    return CommandResult.ACCEPTED;
  }

  private CommandResult stageSplit(OperationAttempt operation, SplitCut split, long position) {
    if (!replacesStore(operation)) {
      return reject(ErrorCode.INVALID_INPUT, operation, "is not a split");
    }
    if (split.getIsProvisional()) {
      if (!isCurrent(operation)) {
        return reject(ErrorCode.FAILED_PRECONDITION, operation, "has not begun");
      }
      latest = latest.toBuilder().setProvisionalSplit(split).build();
      return CommandResult.ACCEPTED;
    }
    CommandResult result = prepareOperation(operation, position);
    if (!(result instanceof Rejected)) {
      latest = latest.toBuilder().setSplit(split).setStagedAttempt(operation.getAttempt()).build();
    }
    return result;
  }

  private CommandResult prepareEmptyPatch(OperationAttempt operation, long position) {
    CommandResult staged =
        isPatchStaged(operation.getAttempt())
            ? CommandResult.ACCEPTED
            : stageFile(operation, StagedFile.newBuilder().setName(PatchWriter.NO_FILE).build());
    return staged instanceof Rejected ? staged : prepareOperation(operation, position);
  }

  private CommandResult prepareOperation(OperationAttempt operation, long position) {

    if (!isCurrent(operation)) {
      return reject(ErrorCode.FAILED_PRECONDITION, operation, "has not begun");
    }
    if (hasOwnPatch(operation) && !isPatchStaged(operation.getAttempt())) {
      return reject(ErrorCode.FAILED_PRECONDITION, operation, "has no staged patch");
    }
    Optional<Refusal> refusal = OperationHandler.of(operation).validatePrepare(store, operation);
    if (refusal.isPresent()) {
      return reject(refusal.get().code(), operation, refusal.get().problem());
    }
    OperationProgress.Builder prepared =
        latest.toBuilder().setOperation(operation).setPhase(Phase.PREPARED);
    if (replacesStore(operation) && !isPaused()) {
      prepared.setPreparePosition(position);
    }
    if (operation.getKind() == OperationKind.RECOVER) {
      prepared.clearAwaitsRecovery();
    }
    latest = prepared.build();
    return CommandResult.ACCEPTED;
  }

  private CommandResult finishOperation(
      OperationAttempt operation, FinishStep step, long position) {
    OperationDecision decision = step.getDecision();
    if (!isFinished(operation)) {
      if (!canFinish(operation, decision)) {
        return reject(
            ErrorCode.FAILED_PRECONDITION,
            operation,
            "is not ready for the outcome " + decision.getOutcome());
      }
      applyDecision(operation, decision, position);
    }
    if (step.hasRetention()) {
      if (hasOwnPatch(operation) && decision.getOutcome() != Outcome.ABORTED) {
        retained.addOperation(operation.getOperationId());
      }
      applyRetention(step.getRetention());
    }
    return CommandResult.ACCEPTED;
  }

  private boolean canFinish(OperationAttempt operation, OperationDecision decision) {
    boolean hasDecidedPatch =
        replacesStore(operation)
            ? latest.hasSplit() && latest.getStagedAttempt() == decision.getAttempt()
            : !hasOwnPatch(operation) || isPatchStaged(decision.getAttempt());
    return switch (decision.getOutcome()) {
      case COMMITTED ->
          isCurrent(operation) && latest.getPhase() == Phase.PREPARED && hasDecidedPatch;
      case DRY_RUN -> isCurrent(operation) && hasDecidedPatch;
      case ABORTED -> isCurrent(operation) || !isOperationOpen();
      case UNDECIDED, UNRECOGNIZED -> false;
    };
  }

  private void applyDecision(
      OperationAttempt operation, OperationDecision decision, long position) {
    boolean startsVersion = OperationHandler.of(operation).startsVersion();
    boolean isCommitted = decision.getOutcome() == Outcome.COMMITTED;
    if (isCommitted && startsVersion && !replacesStore(operation)) {

      findDryRunReplacement()
          .ifPresent(fileName -> {
            store.stagePatch(operation.getSourceOperationId(), fileName);
            retained.recordReplacement(
                operation.getSourceOperationId(), decision.getTableVersion());
          });

      OperationHandler handler = OperationHandler.of(operation);
      handler.recordCommit(store, operation);
      store.commitOperation(
          handler.getStagingOperationId(operation),
          decision.getTableVersion(),
          position,
          toTableTime(decision.getLogicalTime()));
    }
    if (startsVersion) {
      retained.recordStartTime(operation, decision, hasOwnPatch(operation));
    }
    finishMembers(operation, decision, position);
    OperationProgress.Builder finished =
        latest.toBuilder()
            .setOperation(operation)
            .setPhase(Phase.FINISHED)
            .clearSplit()
            .clearProvisionalSplit()
            .clearStagedMemberIds();
    if (isCommitted) {
      finished.clearCommittedColumnCount();
    }
    if (isCommitted && replacesStore(operation)) {
      finished.setShardCount(operation.getNewShardCount());
    }
    if (decision.getOutcome() == Outcome.ABORTED) {
      store.discardOperation(operation.getOperationId());
      finished.clearStagedFile();
    }
    store.resumeMaintenance();
    latest = finished.build();
    endPause();
  }

  /** The members of a committed load take the versions, positions and times that follow its own. */
  private void finishMembers(OperationAttempt first, OperationDecision decision, long position) {
    List<Long> committedIds = decision.getMemberOperationIdsList();
    for (int number = 1; number <= committedIds.size(); number++) {
      long version = decision.getTableVersion() + number;
      store.commitOperation(
          committedIds.get(number - 1),
          version,
          position + number,
          toTableTime(decision.getLogicalTime()) + number);
      retained.recordStartTime(
          first, decision.toBuilder().setTableVersion(version).build(), /* hasSnapshot= */ false);
    }
    latest.getStagedMemberIdsList().stream()
        .filter(id -> !committedIds.contains(id))
        .forEach(store::discardOperation);
  }

  private long getLatestId() {
    return latest.getOperation().getOperationId();
  }

  public boolean isCurrent(OperationAttempt operation) {
    return isOperationOpen()
        && operation.getOperationId() == getLatestId()
        && operation.getKind() == latest.getOperation().getKind();
  }

  private boolean isFinished(OperationAttempt operation) {
    return operation.getOperationId() < getLatestId()
        || (operation.getOperationId() == getLatestId() && !isOperationOpen());
  }

  /**
   * Only patches and splits differ between attempts, so other operations ignore the attempt number.
   */
  private boolean isFenced(OperationAttempt operation) {
    return isFinished(operation)
        || (isCurrent(operation)
            && (hasOwnPatch(operation) || replacesStore(operation))
            && operation.getAttempt() < latest.getOperation().getAttempt());
  }

  private boolean isPatchStaged(int attempt) {
    return latest.hasStagedFile() && latest.getStagedAttempt() == attempt;
  }

  private static boolean replacesStore(OperationAttempt operation) {
    return OperationHandler.of(operation).replacesStore();
  }

  private static boolean hasOwnPatch(OperationAttempt operation) {
    return OperationHandler.of(operation).getStagedChange() == StagedChange.PATCH;
  }

  private static Rejected reject(ErrorCode code, OperationAttempt operation, String problem) {
    return new Rejected(
        code,
        "operation %d (attempt %d) %s"
            .formatted(operation.getOperationId(), operation.getAttempt(), problem));
  }
}
