package dev.fdrepair.server.controller;

import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.proto.CatalogState;
import dev.fdrepair.server.controller.proto.CloseOperation;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.handler.OperationHandler;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The life cycle that all operations share: open, any number of attempts, one decision, close. A
 * repeated decision or close changes nothing.
 */
final class OperationTransitions {
  /** Closed operations answer retried requests and shards that ask late. */
  private static final int MAX_CLOSED_OPERATIONS = 256;

  private static final int MAX_ABORT_REASON_LENGTH = 4_000;

  /** Counted separately, so that a schedule does not evict the request ids of clients. */
  private static final int MAX_CLOSED_SCHEDULED_OPERATIONS = 32;

  /** Beyond this size of their descriptors, the older closed operations omit the schema. */
  private static final int MAX_CLOSED_DESCRIPTOR_BYTES = 256 << 10;

  private OperationTransitions() {}

  static Catalog openOperation(
      Catalog catalog, TableRecord table, OperationRecord.Builder operation) {
    catalog.checkUnlocked(table);
    // A repeated purge would delete the row that another operation has written under its key.
    boolean precedesPurge =
        table.getMissedPurgesCount() > 0 && operation.getKind() != OperationKind.PURGE;
    if ((table.getRecoveryVersion() > 0 || precedesPurge)
        && !OperationHandler.of(operation.build()).acceptsLaggingShards()) {
      throw new FdRepairException(
          ErrorCode.TABLE_LOCKED,
          "table \"%s\" is being recovered from the loss of replicas"
              .formatted(table.getTable().getName()));
    }
    long operationId = catalog.state().getPosition();
    return catalog
        .withTable(table.toBuilder().setLockOperationId(operationId).build())
        .withOperation(
            operation
                .setId(operationId)
                .setStartTimeMillis(catalog.isLegacyReplay() ? 0 : catalog.state().getTimeMillis())
                .setTable(table.getTable())
                .build());
  }

  static Catalog startAttempt(Catalog catalog, long operationId) {
    OperationRecord operation = catalog.getOperation(operationId);
    if (operation.hasDecision()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION, "operation " + operationId + " is already decided");
    }
    return catalog.withOperation(
        operation.toBuilder().setAttempt(operation.getAttempt() + 1).build());
  }

  static Catalog replaceLostAttempt(Catalog catalog, long operationId) {
    Catalog started = startAttempt(catalog, operationId);
    OperationRecord operation = started.getOperation(operationId);
    return started.withOperation(
        operation.toBuilder().setLostAttemptCount(operation.getLostAttemptCount() + 1).build());
  }

  static Catalog requestCommit(Catalog catalog, long operationId) {
    return catalog.withOperation(
        catalog.getOperation(operationId).toBuilder().setCommitRequested(true).build());
  }

  static Catalog decideOperation(Catalog catalog, DecideOperation command) {
    OperationRecord operation = catalog.getOperation(command.getOperationId());
    if (operation.hasDecision()) {
      return catalog;
    }
    if (command.getOutcome() != Outcome.ABORTED && command.getAttempt() != operation.getAttempt()) {
      throw new FdRepairException(
          ErrorCode.FENCED,
          "attempt %d of operation %d was replaced by attempt %d"
              .formatted(command.getAttempt(), operation.getId(), operation.getAttempt()));
    }
    return operation.getIsJoint()
        ? JointDecisions.decideMember(catalog, operation, command)
        : recordDecision(catalog, operation, command);
  }

  static Catalog recordDecision(
      Catalog catalog, OperationRecord operation, DecideOperation command) {
    long version =
        command.getOutcome() == Outcome.COMMITTED
            ? OperationHandler.of(operation).getCommittedVersion(operation)
            : operation.getTable().getVersion();
    OperationRecord.Builder decided =
        operation.toBuilder()
            .setAbortReason(
                Abbreviations.abbreviateText(command.getAbortReason(), MAX_ABORT_REASON_LENGTH));
    decided
        .getDecisionBuilder()
        .setOutcome(command.getOutcome())
        .setTableVersion(version)
        .setAttempt(operation.getAttempt())
        .setLogicalTime(command.getLogicalTime())
        .setTimeMillis(catalog.state().getTimeMillis());
    if (operation.getFirstOperationId() != 0 && command.getOutcome() == Outcome.ABORTED) {
      return LoadGroups.abortMember(
          catalog, decided.clearLoad().setIsExcluded(command.getIsExclusion()).build());
    }
    Catalog redacted =
        command.hasRedaction()
            ? PurgeTransitions.redactPasses(catalog, command.getRedaction())
            : catalog;
    return LoadGroups.decideMembers(
        applyDecisionToTable(redacted, decided.build(), command)
            .withOperation(decided.clearLoad().clearPurgedKey().build()),
        operation.getId());
  }

  static Catalog closeOperation(Catalog catalog, CloseOperation command) {
    OperationRecord operation = catalog.getOperation(command.getOperationId());
    Catalog closed =
        (operation.hasClosePosition() ? catalog : LoadGroups.closeMembers(catalog, operation))
            .withOperation(
                operation.toBuilder().setClosePosition(catalog.state().getPosition()).build());
    Optional<TableRecord> lockedTable =
        catalog
            .findTable(operation.getTable().getName())
            .filter(table -> table.getLockOperationId() == operation.getId());
    if (lockedTable.isPresent()) {
      TableRecord table = lockedTable.get().toBuilder().clearLockOperationId().build();
      if (operation.getPassNumber() > 0
          && operation.getDecision().getOutcome() != Outcome.ABORTED) {
        table =
            new PassHistory(table)
                .recordCompletion(
                    operation.getPassNumber(),
                    command.getStatistics(),
                    catalog.state().getTimeMillis());
      }
      closed = closed.withTable(table);
    }
    return evictClosedOperations(closed, operation.getScheduled());
  }

  private static Catalog applyDecisionToTable(
      Catalog catalog, OperationRecord operation, DecideOperation command) {
    String name = operation.getTable().getName();
    long version = operation.getDecision().getTableVersion();
    boolean isCommitted = operation.getDecision().getOutcome() == Outcome.COMMITTED;
    if (version == 0 || (isCommitted && OperationHandler.of(operation).removesTable())) {
      return catalog.withoutTable(name);
    }
    TableRecord.Builder table = catalog.state().getTablesOrThrow(name).toBuilder();
    table.getTableBuilder().setVersion(version);
    if (isCommitted && OperationHandler.of(operation).startsVersion()) {
      table.setVersionStartTimeMillis(operation.getStartTimeMillis());
      if (operation.getKind() == OperationKind.LOAD) {
        table.getTableBuilder().setSchema(operation.getTable().getSchema());
      }
      if (operation.getKind() == OperationKind.RECOVER) {
        table.clearRecoveryVersion().getTableBuilder().setRecoveryOperationId(operation.getId());
      }
      if (operation.getKind() == OperationKind.SPLIT) {
        SplitTransitions.recordSplit(table, operation);
      }
      if (operation.getKind() == OperationKind.PURGE) {
        table.getTableBuilder().setPurgeOperationId(operation.getId());
      }
      if (operation.getReview().hasLoadUndo()) {
        LoadTransitions.recordUndo(table.getLoadHistoryBuilder(), operation);
      }
      if (operation.hasLoad()) {
        table.setLoadHistory(
            LoadTransitions.recordLoad(catalog, table.getLoadHistory(), operation));
      }
    }
    if (operation.getKind() == OperationKind.PURGE
        && catalog.getClusterVersion().tracksCommittedColumns()) {
      RecoveryTransitions.recordPurge(table, operation);
    }
    if (isCommitted) {
      ReviewTransitions.recordCommit(catalog, table, operation, command.getStatistics());
      ResolutionTransitions.recordCommit(table, operation);
    }
    return catalog.withTable(
        operation.getPassNumber() == 0
            ? table.build()
            : new PassHistory(table.build())
                .recordDecision(operation, command, !catalog.isLegacyReplay()));
  }

  private static Catalog evictClosedOperations(Catalog catalog, boolean isScheduled) {
    CatalogState.Builder state = catalog.state().toBuilder();
    List<OperationRecord> closed =
        catalog.state().getOperationsMap().values().stream()
            .filter(operation ->
                operation.hasClosePosition() && operation.getScheduled() == isScheduled)
            .sorted(Comparator.comparingLong(OperationRecord::getClosePosition).reversed())
            .toList();
    long descriptorBytes = 0;
    for (OperationRecord operation : closed) {
      descriptorBytes += operation.getTable().getSerializedSize();
      if (descriptorBytes > MAX_CLOSED_DESCRIPTOR_BYTES && operation.getTable().hasSchema()) {
        state.putOperations(
            operation.getId(),
            operation.toBuilder()
                .setTable(operation.getTable().toBuilder().clearSchema().clearIndexes())
                .build());
      }
    }
    closed.stream()
        .skip(isScheduled ? MAX_CLOSED_SCHEDULED_OPERATIONS : MAX_CLOSED_OPERATIONS)
        .forEach(operation -> {
          state.removeOperations(operation.getId());
          if (!isScheduled) {
            state.setEvictedOperationId(Math.max(state.getEvictedOperationId(), operation.getId()));
          }
        });
    return new Catalog(state.build());
  }
}
