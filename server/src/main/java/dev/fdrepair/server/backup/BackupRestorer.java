package dev.fdrepair.server.backup;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.client.backup.proto.TableSummary;
import dev.fdrepair.client.controller.proto.TableDescriptor;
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
import dev.fdrepair.server.controller.proto.TableRecordPart;
import dev.fdrepair.server.operation.Participants;
import dev.fdrepair.server.raft.RaftGroup;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Restores the selected tables of one backup. Each is a RESTORE operation, and one command lets all
 * of them commit once all are staged. Every step is idempotent, so a new leader repeats them.
 */
final class BackupRestorer {
  private static final int RECORD_PART_BYTES = 1 << 20;
  private static final int MAX_COMMAND_OVERHEAD_BYTES = 1 << 10;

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
            earlierStatus.hasSummary() ? earlierStatus.getSummary().getId() : options.getBackupId(),
            context.getClusterId());

    try {
      stageTables(repository.readManifest(id));
    } catch (FdRepairException failure) {

      throw new FdRepairException(
          failure.getCode(), "cannot restore backup " + id + ": " + failure.getMessage(), failure);
    }
  }

  /** Returns the names of the tables that the current rules of {@code table} need. */
  static List<String> listReferences(TableRecord table) {
    return table.getRulesCount() == 0
        ? List.of()
        : table.getRulesList().getLast().getReferenceTablesList();
  }

  private void stageTables(BackupManifest storedManifest) {
    BackupManifest manifest = selectTables(storedManifest);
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
    checkReferences(storedManifest.getSummary(), summary, records);
    run.executeCommand(
        BackupCommand.newBuilder()
            .setSelectBackup(
                SelectBackup.newBuilder()
                    .setSummary(summary)
                    .setCatalogPosition(manifest.getCatalogPosition())),
        List.of());
    requireShards(manifest, records, controllerFiles);
    long timeShiftMillis = 0;
    if (version.hasTableTimeOffsets()) {
      timeShiftMillis = manifest.getLogicalTime() - context.clock().getTime();
    } else {
      context.clock().observeTime(manifest.getLogicalTime());
    }
    for (int index = 0; index < records.size(); index++) {
      String name = summary.getTables(index).getName();
      run.setPhase("reading " + name);
      List<String> objectNames = manifest.getTables(index).getShardObjectsList();
      TableRecord table =
          convertRecord(records.get(index), name, objectNames.size(), timeShiftMillis);
      OperationRecord operation = openOperation(table, records.get(index), controllerFiles);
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

  /**
   * A backup of release 0.3.0 may lack a reference table. Its other tables are restored, and their
   * passes fail until that table is loaded.
   */
  private void checkReferences(
      BackupSummary stored, BackupSummary selection, List<GroupBackup> records) {
    List<String> storedNames = Lists.transform(stored.getTablesList(), TableSummary::getName);
    List<String> names = Lists.transform(selection.getTablesList(), TableSummary::getName);
    Catalog catalog = context.controller().getLocalCatalog();
    for (GroupBackup backup : records) {
      TableRecord table = backup.getTableRecord();
      for (String reference : listReferences(table)) {
        if (storedNames.contains(reference)
            && !names.contains(reference)
            && catalog.findTable(reference).isEmpty()) {
          throw new FdRepairException(
              ErrorCode.FAILED_PRECONDITION,
              "the rules of table \"%s\" need the reference table \"%s\"; restore it too"
                  .formatted(table.getTable().getName(), reference));
        }
      }
    }
  }

  /** Returns the record that the table of {@code backup} has in this cluster. */
  private TableRecord convertRecord(
      GroupBackup backup, String name, int shardCount, long timeShiftMillis) {
    TableRecord.Builder table = context.toggleRowHashSecret(backup.getTableRecord()).toBuilder();
    TableDescriptor.Builder descriptor = table.getTableBuilder();
    renameIndexes(descriptor, name);
    descriptor
        .setName(name)
        .setShardCount(shardCount)
        .setTimeOffsetMillis(descriptor.getTimeOffsetMillis() + timeShiftMillis);
    if (!options.getNewName().isEmpty()) {
      table.clearScheduleIntervalMillis();
    }
    return table.build();
  }

  /**
   * SQL finds an index by its name alone, so one whose name an existing table has gets a number.
   */
  private void renameIndexes(TableDescriptor.Builder table, String tableName) {
    Set<String> existingNames =
        context.controller().getLocalCatalog().listTables().stream()
            .map(TableRecord::getTable)
            .filter(other -> !other.getName().equals(tableName))
            .flatMap(other -> other.getIndexesMap().keySet().stream())
            .collect(Collectors.toSet());
    new TreeMap<>(table.getIndexesMap())
        .forEach((name, column) -> {
          if (existingNames.contains(name)) {
            int number = 1;
            while (existingNames.contains(name + number) || table.containsIndexes(name + number)) {
              number++;
            }
            table.removeIndexes(name).putIndexes(name + number, column);
          }
        });
  }

  /** Returns a catalog that has the table. Its record may exceed the size of a command. */
  private Catalog beginRestore(TableRecord table, List<String> files) {
    if (!run.getJob().getHasJointDecision()) {
      if (table.getSerializedSize() > RaftGroup.MAX_COMMAND_BYTES - MAX_COMMAND_OVERHEAD_BYTES) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "the record of table \"%s\" has %d bytes; run `cluster upgrade finalize` first"
                .formatted(table.getTable().getName(), table.getSerializedSize()));
      }
      return run.executeCommand(BackupCommand.newBuilder().setBeginRestore(table), files);
    }
    ByteString content = table.toByteString();
    for (int offset = 0; ; offset += RECORD_PART_BYTES) {
      int end = Math.min(offset + RECORD_PART_BYTES, content.size());
      var part =
          TableRecordPart.newBuilder()
              .setTable(table.getTable().getName())
              .setOffset(offset)
              .setContent(content.substring(offset, end))
              .setIsLast(end == content.size());
      Catalog catalog =
          run.executeCommand(
              BackupCommand.newBuilder().setAppendTableRecord(part),
              part.getIsLast() ? files : List.of());
      if (part.getIsLast()) {
        return catalog;
      }
    }
  }

  /** Returns the table's RESTORE operation, once every shard has begun it. */
  private OperationRecord openOperation(
      TableRecord table, GroupBackup backup, GroupTransfer controllerFiles) {
    controllerFiles.downloadFiles(backup, _ -> {});
    long operationId =
        beginRestore(table, GroupTransfer.listNames(backup))
            .findTable(table.getTable().getName())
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
