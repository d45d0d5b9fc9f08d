package dev.fdrepair.server.backup;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.server.backup.proto.BackupManifestOrBuilder;
import dev.fdrepair.server.backup.proto.GroupBackup;
import dev.fdrepair.server.backup.proto.TableObjects;
import dev.fdrepair.server.backup.proto.TransferRequest;
import dev.fdrepair.server.backup.proto.TransferStatus;
import dev.fdrepair.server.backup.proto.UploadBase;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.operation.Participants;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes one backup. It first takes the cuts under the tables' locks, and then has the shards
 * upload them without any lock.
 */
final class BackupWriter {
  private static final int MAX_CUT_ATTEMPTS = 5;

  /** Each moved replica can lose the cuts of all tables, and a repetition stores only new files. */
  private static final int MAX_UPLOAD_ATTEMPTS = 20;

  private final JobRun run;
  private final BackupContext context;
  private final BackupLocation location;
  private final BackupRepository repository;
  private final int keepCount;
  private final boolean hasUniqueKeys;
  private final BackupManifest.Builder manifest = BackupManifest.newBuilder();

  /** The cluster's latest backup, of which no expiry can have deleted an object. */
  private BackupManifest base = BackupManifest.getDefaultInstance();

  BackupWriter(JobRun run, BackupLocation location, BackupRepository repository) {
    this.run = run;
    this.context = run.getContext();
    this.location = location;
    this.repository = repository;
    this.keepCount = run.getJob().getRequest().getBackup().getKeepCount();
    this.hasUniqueKeys =
        context.controller().getLocalCatalog().getClusterVersion().hasUniqueBackupKeys();
  }

  BackupSummary writeBackup() {
    long timeMillis = context.scheduler().getCurrentTimeMillis();
    // Fails before any cut if the store is unreachable.
    BackupListing listing =
        repository.readListing(stored ->
            keepCount == 0 && stored.getSummary().getClusterId().equals(context.getClusterId()));
    if (hasUniqueKeys) {
      if (listing.hasOtherWriter(
          context.getClusterId(), run.confirmRunning().state().getShardMap())) {
        run.executeCommand(context.createIdentityChange(0), List.of());
      }
      if (mayShareIdWithOldRelease()) {
        repository.writeExpiryGuard();
      }
      List<BackupManifest> earlier = listing.listCurrent(context.getClusterId());
      if (!earlier.isEmpty()) {
        base = repository.readManifest(earlier.getLast().getSummary().getId());
      }
    }
    if (isOfThisJob(base)) {
      // An earlier leader has completed the backup. It gets a later id, which supersedes any
      // manifest that a deposed leader may still write.
      manifest.mergeFrom(base).clearKeptBackups();
    } else {
      manifest.getSummaryBuilder().setTimeMillis(timeMillis).setClusterId(context.getClusterId());
      uploadTables();
      manifest
          .getSummaryBuilder()
          .setShardCount(context.controller().getShardMap().getShardCount())
          .setNewBytes(run.getStatus().getTransferredBytes());
    }
    run.setPhase("writing the manifest");
    BackupSummary.Builder summary = manifest.getSummaryBuilder().setId(createId());
    if (hasUniqueKeys) {
      manifest
          .setJobId(run.getJob().getId())
          .setJobStartTimeMillis(run.getJob().getStartTimeMillis());
    }
    if (keepCount > 0) {
      planExpiry(listing, repository.readListing());
    }
    Catalog catalog = run.confirmRunning();
    repository.writeManifest(
        manifest
            .setFormatVersion(catalog.getClusterVersion().getNumber())
            .setCatalogPosition(catalog.state().getPosition())
            .setHistory(Timelines.extractHistory(catalog.state().getShardMap()))
            .build());
    return summary.build();
  }

  private boolean isOfThisJob(BackupManifest stored) {
    return stored.getJobId() == run.getJob().getId()
        && stored.getJobStartTimeMillis() == run.getJob().getStartTimeMillis();
  }

  /** The way back from an upgrade starts 0.3.0 on earlier directories, with their schedule. */
  private boolean mayShareIdWithOldRelease() {
    return !context.controller().getShardMap().toConfig().foundingVersion().hasUniqueBackupKeys()
        && context.getClusterId().equals(context.configuredClusterId());
  }

  /**
   * The term orders the ids that the leaders of one job choose, whatever their clocks show. The
   * random digits separate those of clusters that share the location.
   */
  private String createId() {
    String id = repository.createId(run.getJob().getStartTimeMillis());
    return hasUniqueKeys
        ? "%s-%04x%06x"
            .formatted(
                id,
                context.controller().getLeadership().getTerm() & 0xffff,
                context.environment().random().nextInt(1 << 24))
        : id;
  }

  /**
   * A backup counts if either listing has it. A damaged manifest may be one that should be kept, so
   * no backup expires then. Of the manifests of one backup, only the last stays. One that a deposed
   * leader of this job has written between the listings cannot have been confirmed.
   */
  private void planExpiry(BackupListing firstListing, BackupListing lastListing) {
    if (!lastListing.failuresById().isEmpty()) {
      return;
    }
    Set<List<Object>> backups = new HashSet<>(Set.of(identifyBackup(manifest)));
    manifest
        .getKeptBackupsBuilder()
        .addAllIds(
            Stream.concat(
                    firstListing.listCurrent(getClusterId()).stream(),
                    lastListing.listCurrent(getClusterId()).stream()
                        .filter(kept -> !isOfThisJob(kept)))
                .sorted(
                    Comparator.comparing(
                        kept -> kept.getSummary().getId(), Comparator.reverseOrder()))
                .filter(kept -> backups.add(identifyBackup(kept)))
                .map(kept -> kept.getSummary().getId())
                .limit(keepCount - 1)
                .toList());
  }

  /** The result is equal only for a manifest and its repetitions by later leaders. */
  private static List<Object> identifyBackup(BackupManifestOrBuilder stored) {
    BackupSummary summary = stored.getSummary();
    return stored.getJobId() == 0
        ? List.of(summary.getId())
        : List.of(
            stored.getJobId(),
            stored.getJobStartTimeMillis(),
            summary.toBuilder().clearId().build());
  }

  /**
   * A cut is soft state, so all tables need a new one if a shard's new leader has restarted, or if
   * the archiver has replaced a file of the controller. A node of release 0.3.0 also loses the cut
   * of a dropped table.
   */
  private void uploadTables() {
    var cutter = new TableCutter(run);
    for (int attempt = 1; ; attempt++) {
      manifest.clearTables().getSummaryBuilder().clearTables();
      boolean isUploading = false;
      try {
        List<TableCutter.Cut> cuts = cutter.takeCuts();
        List<TransferStatus> records = cuts.stream().map(this::uploadRecord).toList();
        isUploading = true;
        for (int index = 0; index < cuts.size(); index++) {
          uploadCut(cuts.get(index).operation(), records.get(index));
        }
        return;
      } catch (FdRepairException failure) {
        run.getCancellation().throwIfCancelled();
        ErrorCode code = failure.getCode();
        boolean needsNewCuts =
            isUploading
                ? code == ErrorCode.VERSION_EXPIRED || code == ErrorCode.TABLE_NOT_FOUND
                : code.isRetryable() || code == ErrorCode.ABORTED;
        if (!needsNewCuts || attempt >= (isUploading ? MAX_UPLOAD_ATTEMPTS : MAX_CUT_ATTEMPTS)) {
          throw failure;
        }
      }
    }
  }

  private TransferStatus uploadRecord(TableCutter.Cut cut) {
    return run.createControllerTransfer(repository, getClusterId())
        .uploadBackup(
            Catalog.listArchiveFiles(cut.table()),
            GroupBackup.newBuilder().setTableRecord(context.toggleRowHashSecret(cut.table())),
            findBase(cut.table().getTable(), ShardMap.CONTROLLER_GROUP));
  }

  private void uploadCut(OperationRecord operation, TransferStatus recordUpload) {
    TableDescriptor table = operation.getTable();
    run.setPhase("writing " + table.getName());
    TransferRequest.Builder request =
        TransferRequest.newBuilder()
            .setOperation(Participants.describeAttempt(operation))
            .setLocation(location)
            .setClusterId(getClusterId());
    List<TransferStatus> uploads =
        run.runTransfers(
            IntStream.range(0, context.controller().getShardMap().getShardCount(table))
                .mapToObj(shard -> request.setShard(shard).setBase(findBase(table, shard)).build())
                .toList());
    context
        .queue()
        .transferAll(
            IntStream.range(0, uploads.size()).boxed().toList(),
            shard -> checkVisible(shard, uploads.get(shard).getObjectName()));
    TableObjects.Builder objects =
        manifest.addTablesBuilder().setControllerObject(recordUpload.getObjectName());
    long byteCount = recordUpload.getByteCount();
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

  /**
   * New keys start with the id of the latest backup. No expiry has seen them, since each belongs to
   * a backup, and the attempts until the next complete one share their uploads.
   */
  private UploadBase findBase(TableDescriptor table, int group) {
    UploadBase.Builder result = UploadBase.newBuilder();
    if (base.hasSummary()) {
      result.setKeyPrefix(base.getSummary().getId() + "-");
    }
    int index =
        Iterables.indexOf(
            base.getSummary().getTablesList(), stored -> stored.getName().equals(table.getName()));
    if (index >= 0 && group < base.getTables(index).getShardObjectsCount()) {
      result.setObjectName(BackupRepository.getObjectName(base.getTables(index), group));
    }
    return result.build();
  }

  private String getClusterId() {
    return manifest.getSummaryBuilder().getClusterId();
  }

  private void checkVisible(int shard, String objectName) {
    if (!repository.getGroup(getClusterId(), shard).hasObject(objectName)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the controller's leader does not see what the leader of shard %d has written to %s; use a directory that all nodes share, or s3://"
              .formatted(shard, location.getUri()));
    }
  }
}
