package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationProgress;
import dev.fdrepair.server.shard.proto.OperationProgress.Phase;
import dev.fdrepair.server.shard.proto.StoredTransactions.CommitRecord;
import dev.fdrepair.server.shard.proto.StoredTransactions.PreparedPart;
import dev.fdrepair.server.shard.proto.TransactionCommand;
import dev.fdrepair.server.shard.proto.TransactionOutcome;
import dev.fdrepair.server.shard.proto.WriteCommand;
import dev.fdrepair.server.shard.state.CommandResult.Rejected;
import dev.fdrepair.server.shard.state.ShardTransactions.Part;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Applies a shard's writes and the steps of its transactions, each at most once. Runs on the
 * shard's Raft executor.
 *
 * @param tables returns the table with an id
 */
record WriteExecutor(
    LongFunction<Optional<ShardTable>> tables,
    WriteDeduplicator deduplicator,
    ShardTransactions transactions,
    Announcements announcements) {

  CommandResult applyWrite(long position, WriteCommand command, ClusterVersion commandVersion) {
    WriteRequest request = command.getRequest();
    WriteResponse earlierResponse = deduplicator.findResponse(request.getId());
    if (earlierResponse != null) {
      return new CommandResult.Written(earlierResponse);
    }
    ShardTable table = tables.apply(request.getTableId()).orElse(null);
    if (table == null) {
      return ShardState.rejectMissingTable(request.getTableId());
    }
    if (table.participant().getLatest().getRefusesWrites()) {
      // The recovery may discard the rows, if the shard has missed a drop, a split or a purge.
      return ShardTable.AWAITS_RECOVERY;
    }
    Optional<OperationAttempt> inDoubt =
        table.participant().findInDoubtOperation(command.getUndecidedOperationId());
    if (inDoubt.isPresent()) {
      return new CommandResult.DecisionRequired(inDoubt.get());
    }
    if (table.participant().hasOtherShardCount(request.getShardCount())) {
      return new CommandResult.Written(
          WriteResponse.newBuilder().setStatus(WriteResponse.Status.SHARD_SPLIT).build());
    }
    Optional<Rejected> versionError = findVersionError(table, request);
    if (versionError.isPresent()) {
      return versionError.get();
    }
    List<DecodedMutation> mutations;
    try {
      mutations = DecodedMutation.decodeCommitted(request, table.getCommittedSchema());
    } catch (FdRepairException failure) {
      // The leader has accepted the write under a schema that may have had an open load's columns.
      return new Rejected(failure.getCode(), failure.getMessage());
    }
    List<Part> lockHolders =
        transactions.findLockHolders(
            request.getTableId(), table.getSchema(), ShardTransactions.listKeys(request));
    WriteResponse response;
    if (hasConflict(table, request, lockHolders)) {
      response = createConflictResponse(position);
    } else if (table.participant().isPaused()) {
      return new CommandResult.Blocked(Blocker.of(table.participant().getPauseEnd()));
    } else if (!lockHolders.isEmpty()) {
      return new CommandResult.Blocked(ShardTransactions.combineReleases(lockHolders));
    } else {
      response = executeWrite(table, command, mutations, position, commandVersion);
    }
    recordResponse(request.getId(), response, commandVersion);
    return new CommandResult.Written(response);
  }

  CommandResult applyTransactionStep(
      long position, TransactionCommand command, ClusterVersion commandVersion) {
    WriteId commitId = command.getCommitId();
    switch (command.getStepCase()) {
      case DECIDE -> {
        return new CommandResult.Decided(decideTransaction(commitId, position, commandVersion));
      }
      case FINISH -> {
        List<Part> parts = transactions.listParts(commitId);
        if (command.getFinish().getCommitTime() > 0) {
          parts.forEach(part ->
              applyPart(part, command.getFinish().getCommitTime(), position, commandVersion));
        }
        transactions.removeParts(parts);
      }
      case FORGET -> transactions.removeCommitRecord(commitId);
      case STEP_NOT_SET -> {
        return new Rejected(ErrorCode.INVALID_INPUT, "the transaction command has no step");
      }
    }
    return CommandResult.ACCEPTED;
  }

  private static Optional<Rejected> findVersionError(ShardTable table, WriteRequest request) {
    if (!request.hasRequiredVersion()) {
      return Optional.empty();
    }
    if (request.getRequiredVersion() != table.store().getVersion()) {
      return Optional.of(
          new Rejected(
              ErrorCode.VERSION_EXPIRED,
              "the write requires table version %d, but the current version is %d"
                  .formatted(request.getRequiredVersion(), table.store().getVersion())));
    }
    ViewSelector view =
        ViewSelector.newBuilder()
            .setVersion(request.getRequiredVersion())
            .setStartTimeMillis(request.getRequiredStartTimeMillis())
            .build();
    return table.participant().isReplaced(view)
        ? Optional.of(ShardTable.REPLACED_VIEW)
        : Optional.empty();
  }

  /**
   * Whether a transaction must start again. It holds locks on other shards, so it waits only for
   * younger transactions, which excludes a deadlock. It must also lie on one side of the marker and
   * of the commit of each operation.
   */
  private boolean hasConflict(ShardTable table, WriteRequest request, List<Part> lockHolders) {
    if (!request.hasPrepare() && !request.hasCommit()) {
      return false;
    }
    OperationProgress latest = table.participant().getLatest();
    boolean isRefused =
        request.hasPrepare()
            ? latest.getPhase() == Phase.PREPARED || !transactions.hasCapacityFor(request)
            : request.getCommit().hasOperationId()
                && request.getCommit().getOperationId() != latest.getOperation().getOperationId();
    return isRefused
        || table.participant().isPaused()
        || lockHolders.stream()
            .anyMatch(holder ->
                holder.getRequest().getTransactionStartMillis()
                    <= request.getTransactionStartMillis());
  }

  private WriteResponse executeWrite(
      ShardTable table,
      WriteCommand command,
      List<DecodedMutation> mutations,
      long position,
      ClusterVersion commandVersion) {
    WriteRequest request = command.getRequest();
    WriteResponse response =
        AtomicWrite.executeWrite(table, command, mutations, position, commandVersion);
    boolean isApplied = response.getStatus() == WriteResponse.Status.APPLIED;
    if (isApplied) {
      announcements.addWrite(table, request, position);
    }
    if (request.hasPrepare()) {
      if (isApplied) {
        transactions.addPart(
            PreparedPart.newBuilder().setCommand(command).setResponse(response).build(),
            table.getSchema());
      }
      return response.toBuilder()
          .setOperationId(table.participant().getLatest().getOperation().getOperationId())
          .build();
    }
    countWrite(table, request, response, commandVersion);
    if (request.hasCommit() && isApplied) {
      transactions.recordAppliedPart(request.getTableId(), position);
      transactions
          .getRecentParts()
          .addPart(request, table.getSchema().keyColumns().size(), command.getTimeMillis());
      transactions.addCommitRecord(
          CommitRecord.newBuilder()
              .setCommitId(request.getId())
              .setPosition(position)
              .setCommitTime(command.getTimeMillis())
              .addAllPreparedShards(request.getCommit().getPreparedShardsList())
              .build());
    }
    return response;
  }

  private void applyPart(Part part, long commitTime, long position, ClusterVersion commandVersion) {
    long tableId = part.getRequest().getTableId();
    ShardTable table = tables.apply(tableId).orElseThrow();
    AtomicWrite.applyPreparedPart(table, part.stored(), commitTime, position, commandVersion);
    countWrite(table, part.getRequest(), part.stored().getResponse(), commandVersion);
    transactions.recordAppliedPart(tableId, position);
    transactions
        .getRecentParts()
        .addPart(part.getRequest(), table.getSchema().keyColumns().size(), commitTime);
  }

  /**
   * A commit record lasts until no shard has a prepared part, so without one the asking shard must
   * discard its part. The recorded response keeps a late commit step from applying.
   */
  private TransactionOutcome decideTransaction(
      WriteId commitId, long position, ClusterVersion commandVersion) {
    if (deduplicator.findResponse(commitId) == null) {
      recordResponse(commitId, createConflictResponse(position), commandVersion);
    }
    return TransactionOutcome.newBuilder()
        .setCommitTime(
            transactions.findCommitRecord(commitId).map(CommitRecord::getCommitTime).orElse(0L))
        .build();
  }

  private void recordResponse(WriteId id, WriteResponse response, ClusterVersion commandVersion) {
    deduplicator.recordResponse(id, response);
    if (commandVersion.limitsWriteResponses()) {
      deduplicator.limitResponses();
    }
  }

  private static WriteResponse createConflictResponse(long position) {
    return WriteResponse.newBuilder()
        .setStatus(WriteResponse.Status.CONFLICT)
        .setPosition(position)
        .build();
  }

  private static void countWrite(
      ShardTable table,
      WriteRequest request,
      WriteResponse response,
      ClusterVersion commandVersion) {
    if (commandVersion.countsChangedRows()
        ? countChangedRows(request, response) > 1
        : request.getMutationsCount() > 1) {
      table.multiRowWriteCount().incrementAndGet();
    }
  }

  private static int countChangedRows(WriteRequest request, WriteResponse response) {
    if (response.getStatus() != WriteResponse.Status.APPLIED) {
      return 0;
    }
    int appliedCount = request.getMutationsCount() - response.getUnmatchedMutationsCount();
    if (appliedCount <= 1) {
      return appliedCount;
    }
    Set<Integer> skippedIndexes = Set.copyOf(response.getUnmatchedMutationsList());
    return (int)
        IntStream.range(0, request.getMutationsCount())
            .filter(index -> !skippedIndexes.contains(index))
            .mapToObj(index -> request.getMutations(index).getKey())
            .distinct()
            .count();
  }
}
