package dev.fdrepair.server.backup;

import com.google.common.collect.Lists;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.client.backup.proto.TableSummary;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.server.backup.proto.GroupBackup;
import dev.fdrepair.server.backup.proto.TableObjects;
import dev.fdrepair.server.backup.proto.TransferRequest;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.SelectBackup;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.operation.Participants;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Restores the selected tables of one backup. Each is a RESTORE operation, and one command lets all
 * of them commit once all are staged. Every step is idempotent, so a new leader repeats them.
 */
final class BackupRestorer {

  private final JobRun run;
  private final BackupContext context;
  private final BackupLocation location;
  private final BackupRepository repository;
  private final RestoreOptions options;

  BackupRestorer(JobRun run, BackupLocation location, BackupRepository repository) {
    this.run = run;
    this.context = run.getContext();
    this.location = location;
    this.repository = repository;
    this.options = run.getJob().getRequest().getRestore();
  }

  /** Stages the tables and requests their commit. */
  void stageTables() {
    BackupJobStatus earlierStatus = run.getJob().getStatus();
    String id =
        repository.resolveId(
            earlierStatus.hasSummary()
                ? earlierStatus.getSummary().getId()
                : options.getBackupId());

    try {
      stageTables(selectTables(repository.readManifest(id)));
    } catch (FdRepairException failure) {

      throw new FdRepairException(
          failure.getCode(), "cannot restore backup " + id + ": " + failure.getMessage(), failure);
    }
  }

  private void stageTables(BackupManifest manifest) {
    ClusterVersion version = context.controller().getLocalCatalog().getClusterVersion();
    if (manifest.getFormatVersion() > version.getNumber()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "it has version %d, but the cluster runs version %d; run `cluster upgrade finalize` first"
              .formatted(manifest.getFormatVersion(), version.getNumber()));
    }
    BackupSummary summary = manifest.getSummary();
    GroupTransfer controllerFiles =
        run.createControllerTransfer(repository, summary.getClusterId());
    List<GroupBackup> records =
        manifest.getTablesList().stream()
            .map(table -> controllerFiles.objects().readBackup(table.getControllerObject()))
            .toList();
    checkReferences(summary, records);
    run.executeCommand(
        BackupCommand.newBuilder()
            .setSelectBackup(
                SelectBackup.newBuilder()
                    .setSummary(summary)
                    .setCatalogPosition(manifest.getCatalogPosition())),
        List.of());
    requireShards(manifest, records, controllerFiles);
    context.clock().observeTime(manifest.getLogicalTime());
    for (int index = 0; index < records.size(); index++) {
      String name = summary.getTables(index).getName();
      run.setPhase("reading " + name);
      List<String> objectNames = manifest.getTables(index).getShardObjectsList();
      OperationRecord operation =
          openOperation(name, objectNames.size(), records.get(index), controllerFiles);
      TransferRequest.Builder request =
          TransferRequest.newBuilder()
              .setOperation(Participants.describeAttempt(operation))
              .setLocation(location)
              .setClusterId(summary.getClusterId());
      run.runTransfers(
          IntStream.range(0, objectNames.size())
              .mapToObj(
                  shard -> request.setShard(shard).setObjectName(objectNames.get(shard)).build())
              .toList());
    }
    run.executeCommand(BackupCommand.newBuilder().setRequestCommit(true), List.of());
  }

  /**
   * A table keeps its shard count. Shards cannot be removed again, so only an intact backup adds
   * any.
   */
  private void requireShards(
      BackupManifest manifest, List<GroupBackup> records, GroupTransfer controllerFiles) {
    int shardCount = context.controller().getShardMap().getShardCount();
    int requiredCount =
        manifest.getTablesList().stream()
            .mapToInt(TableObjects::getShardObjectsCount)
            .max()
            .orElse(0);
    if (requiredCount <= shardCount) {
      return;
    }
    run.setPhase("verifying the backup");
    records.forEach(controllerFiles::verifyFiles);
    TransferRequest.Builder request =
        TransferRequest.newBuilder()
            .setLocation(location)
            .setClusterId(manifest.getSummary().getClusterId());
    request.getOperationBuilder().setOperationId(run.getJob().getId());
    for (TableObjects table : manifest.getTablesList()) {
      run.runTransfers(
          IntStream.range(0, table.getShardObjectsCount())
              .mapToObj(group ->
                  request
                      .setShard(group % shardCount)
                      .setVerifiedGroup(group)
                      .setObjectName(table.getShardObjects(group))
                      .build())
              .toList());
    }
    run.setPhase("raising the shard count to " + requiredCount);
    context.splitScheduler().awaitShardCount(requiredCount, run.getCancellation());
  }

  /** Returns {@code manifest} with only the selected tables, under their new names. */
  private BackupManifest selectTables(BackupManifest manifest) {
    List<String> names =
        Lists.transform(manifest.getSummary().getTablesList(), TableSummary::getName);
    Set<String> selectedNames =
        new LinkedHashSet<>(options.getTablesCount() == 0 ? names : options.getTablesList());
    if (!options.getNewName().isEmpty() && selectedNames.size() != 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "a new name needs exactly one table; select one of " + names);
    }
    BackupManifest.Builder selection = manifest.toBuilder().clearTables();
    selection.getSummaryBuilder().clearTables();
    for (String name : selectedNames) {
      int index = names.indexOf(name);
      if (index < 0) {
        throw new FdRepairException(
            ErrorCode.TABLE_NOT_FOUND, "it has no table \"%s\", only %s".formatted(name, names));
      }
      selection
          .addTables(manifest.getTables(index))
          .getSummaryBuilder()
          .addTables(
              manifest.getSummary().getTables(index).toBuilder()
                  .setName(options.getNewName().isEmpty() ? name : options.getNewName()));
    }
    return selection.build();
  }

  private void checkReferences(BackupSummary summary, List<GroupBackup> records) {
    List<String> names = Lists.transform(summary.getTablesList(), TableSummary::getName);
    Catalog catalog = context.controller().getLocalCatalog();
    for (GroupBackup backup : records) {
      TableRecord table = backup.getTableRecord();
      if (table.getRulesCount() == 0) {
        continue;
      }
      for (String reference : table.getRulesList().getLast().getReferenceTablesList()) {
        if (!names.contains(reference) && catalog.findTable(reference).isEmpty()) {
          throw new FdRepairException(
              ErrorCode.FAILED_PRECONDITION,
              "the rules of table \"%s\" need the reference table \"%s\"; restore it too"
                  .formatted(table.getTable().getName(), reference));
        }
      }
    }
  }

  /** Returns the table's RESTORE operation, once every shard has begun it. */
  private OperationRecord openOperation(
      String name, int shardCount, GroupBackup backup, GroupTransfer controllerFiles) {
    TableRecord.Builder table = context.toggleRowHashSecret(backup.getTableRecord()).toBuilder();
    table.getTableBuilder().setName(name).setShardCount(shardCount);
    if (!options.getNewName().isEmpty()) {
      table.clearScheduleIntervalMillis();
    }
    controllerFiles.downloadFiles(backup, _ -> {});
    long operationId =
        run.executeCommand(
                BackupCommand.newBuilder().setBeginRestore(table), GroupTransfer.listNames(backup))
            .findTable(name)
            .orElseThrow()
            .getLockOperationId();
    OperationRecord operation =
        run.awaitCatalog(catalog ->
                catalog.getOperation(operationId).getAttempt() > 0
                    || catalog.getOperation(operationId).hasDecision())
            .getOperation(operationId);
    if (operation.hasDecision()) {
      throw new FdRepairException(ErrorCode.ABORTED, operation.getAbortReason());
    }
    return operation;
  }
}
