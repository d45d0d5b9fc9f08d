package dev.fdrepair.server.backup;

import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.server.backup.proto.GroupBackup;
import dev.fdrepair.server.backup.proto.TableObjects;
import dev.fdrepair.server.backup.proto.TransferRequest;
import dev.fdrepair.server.backup.proto.TransferStatus;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BeginCut;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.operation.Participants;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Writes one backup. It first takes a cut of every table, each under the table's lock, and then has
 * the shards upload the cuts without any lock.
 */
final class BackupWriter {
  private static final int MAX_CUT_ATTEMPTS = 5;

  private final JobRun run;
  private final BackupContext context;
  private final BackupLocation location;
  private final BackupRepository repository;
  private final BackupManifest.Builder manifest = BackupManifest.newBuilder();

  /** A committed BACKUP operation, and the upload of the controller's part. */
  private record Cut(OperationRecord operation, TransferStatus controllerUpload) {}

  BackupWriter(JobRun run, BackupLocation location, BackupRepository repository) {
    this.run = run;
    this.context = run.getContext();
    this.location = location;
    this.repository = repository;
  }

  BackupSummary writeBackup() {
    long timeMillis = context.scheduler().getCurrentTimeMillis();
    // Fails before any cut if the store is unreachable.
    var _ = repository.listIds();
    BackupSummary.Builder summary =
        manifest.getSummaryBuilder().setTimeMillis(timeMillis).setClusterId(context.clusterId());
    List<Cut> cuts =
        run.getCancellation().await(context.controller().readCatalog()).listTables().stream()
            .flatMap(table -> takeCut(table.getTable().getName()).stream())
            .toList();
    cuts.forEach(this::uploadTable);
    run.setPhase("writing the manifest");
    Catalog catalog = run.getCancellation().await(context.controller().readCatalog());
    summary
        .setId(repository.createId(timeMillis))
        .setShardCount(context.controller().getShardMap().getShardCount())
        .setNewBytes(run.getStatus().getTransferredBytes());
    repository.writeManifest(
        manifest
            .setFormatVersion(catalog.getClusterVersion().getNumber())
            .setCatalogPosition(catalog.state().getPosition())
            .build());
    return summary.build();
  }

  /** Returns nothing if the table has been dropped. */
  private Optional<Cut> takeCut(String name) {
    for (int attempt = 1; ; attempt++) {
      try {
        return Optional.of(attemptCut(name));
      } catch (FdRepairException failure) {
        run.getCancellation().throwIfCancelled();
        if (failure.getCode() == ErrorCode.TABLE_NOT_FOUND) {
          return Optional.empty();
        }
        if (!failure.getCode().isRetryable() || attempt == MAX_CUT_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  private Cut attemptCut(String name) {
    run.setPhase("taking a cut of " + name);
    long requestId = context.environment().random().nextLong();
    Catalog catalog =
        run.executeCommand(
            BackupCommand.newBuilder()
                .setBeginCut(BeginCut.newBuilder().setTable(name).setRequestId(requestId)),
            List.of());
    long operationId = catalog.findOperationByRequest(requestId).orElseThrow().getId();
    TableRecord table = catalog.getTable(name);
    if (table.getLockOperationId() != operationId) {
      throw new FdRepairException(
          ErrorCode.TIMEOUT, "the cut of table \"" + name + "\" ended before its record was read");
    }
    OperationRecord operation =
        run.awaitCatalog(next -> next.getOperation(operationId).hasClosePosition())
            .getOperation(operationId);
    if (operation.getDecision().getOutcome() != Outcome.COMMITTED) {
      throw new FdRepairException(
          ErrorCode.ABORTED,
          "cannot take a cut of table \"%s\": %s".formatted(name, operation.getAbortReason()));
    }
    // The archiver may have replaced these files. They then expire, and another attempt follows.
    return new Cut(
        operation,
        run.createControllerTransfer(repository, context.clusterId())
            .uploadBackup(
                Catalog.listArchiveFiles(table),
                GroupBackup.newBuilder().setTableRecord(context.toggleRowHashSecret(table))));
  }

  /** A cut is soft state, so the table needs a new one if a shard's new leader has restarted. */
  private void uploadTable(Cut firstCut) {
    Optional<Cut> cut = Optional.of(firstCut);
    for (int attempt = 1; cut.isPresent(); attempt++) {
      try {
        uploadCut(cut.get());
        return;
      } catch (FdRepairException failure) {
        boolean isCutLost =
            failure.getCode() == ErrorCode.VERSION_EXPIRED
                || failure.getCode() == ErrorCode.TABLE_NOT_FOUND;
        if (!isCutLost || attempt == MAX_CUT_ATTEMPTS) {
          throw failure;
        }
        cut = takeCut(firstCut.operation.getTable().getName());
      }
    }
  }

  private void uploadCut(Cut cut) {
    TableDescriptor table = cut.operation.getTable();
    run.setPhase("writing " + table.getName());
    TransferRequest.Builder request =
        TransferRequest.newBuilder()
            .setOperation(Participants.describeAttempt(cut.operation))
            .setLocation(location)
            .setClusterId(context.clusterId());
    List<TransferStatus> uploads =
        run.runTransfers(
            IntStream.range(0, context.controller().getShardMap().getShardCount(table))
                .mapToObj(shard -> request.setShard(shard).build())
                .toList());
    context
        .queue()
        .transferAll(
            IntStream.range(0, uploads.size()).boxed().toList(),
            shard -> checkVisible(shard, uploads.get(shard).getObjectName()));
    TableObjects.Builder objects =
        manifest.addTablesBuilder().setControllerObject(cut.controllerUpload.getObjectName());
    long byteCount = cut.controllerUpload.getByteCount();
    for (TransferStatus upload : uploads) {
      objects.addShardObjects(upload.getObjectName());
      byteCount += upload.getByteCount();
      manifest.setLogicalTime(Math.max(manifest.getLogicalTime(), upload.getLogicalTime()));
    }
    manifest
        .getSummaryBuilder()
        .addTablesBuilder()
        .setName(table.getName())
        .setVersion(table.getVersion())
        .setByteCount(byteCount);
  }

  private void checkVisible(int shard, String objectName) {
    if (!repository.getGroup(context.clusterId(), shard).hasObject(objectName)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the controller's leader does not see what the leader of shard %d has written to %s; use a directory that all nodes share, or s3://"
              .formatted(shard, location.getUri()));
    }
  }
}
