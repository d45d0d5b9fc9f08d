package dev.fdrepair.server.backup;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.server.backup.proto.TableObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes this cluster's oldest backups, and then the objects that no other backup has. It runs
 * inside a backup job, so no upload of the cluster can be reusing one of them.
 */
record BackupExpiry(JobRun run, BackupRepository repository) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupExpiry.class);

  /** Returns the number of deleted backups. */
  int deleteOldBackups(int keepCount) {
    run.setPhase("deleting old backups");
    List<BackupManifest> manifests = readOwnManifests();
    int deletedCount = Math.max(0, manifests.size() - keepCount);
    for (BackupManifest manifest : manifests.subList(0, deletedCount)) {
      checkStillRunning();
      repository.deleteManifest(manifest.getSummary().getId());
    }
    int shardCount =
        manifests.stream()
            .mapToInt(manifest -> manifest.getSummary().getShardCount())
            .max()
            .orElse(0);
    run.getContext()
        .queue()
        .transferAll(
            IntStream.range(ShardMap.CONTROLLER_GROUP, shardCount).boxed().toList(),
            group -> deleteUnusedObjects(group, manifests.subList(deletedCount, manifests.size())));
    return deletedCount;
  }

  /** A damaged manifest is skipped, because its backup cannot be restored anyway. */
  private List<BackupManifest> readOwnManifests() {
    List<BackupManifest> manifests = new ArrayList<>();
    for (String id : repository.listIds()) {
      try {
        BackupManifest manifest = repository.readManifest(id);
        if (manifest.getSummary().getClusterId().equals(run.getContext().clusterId())) {
          manifests.add(manifest);
        }
      } catch (FdRepairException failure) {
        skipIfDamaged(failure);
      }
    }
    return manifests;
  }

  private void deleteUnusedObjects(int group, List<BackupManifest> keptManifests) {
    BackupRepository.GroupObjects objects =
        repository.getGroup(run.getContext().clusterId(), group);
    Set<String> unusedNames = new TreeSet<>(objects.listNames());
    try {
      for (BackupManifest manifest : keptManifests) {
        for (TableObjects table : manifest.getTablesList()) {
          if (group < table.getShardObjectsCount()) {
            String name = BackupRepository.getObjectName(table, group);
            unusedNames.remove(name);
            GroupTransfer.listNames(objects.readBackup(name)).forEach(unusedNames::remove);
          }
        }
      }
    } catch (FdRepairException failure) {
      skipIfDamaged(failure);
      return;
    }
    checkStillRunning();
    for (String name : unusedNames) {
      run.getCancellation().throwIfCancelled();
      objects.deleteObject(name);
    }
  }

  /** A deposed leader must not delete what its successor's backup has just stored or reused. */
  private void checkStillRunning() {
    var _ = run.getCancellation().await(run.getContext().controller().readCatalog());
    run.getCancellation().throwIfCancelled();
  }

  private static void skipIfDamaged(FdRepairException failure) {
    if (failure.getCode() != ErrorCode.INVALID_INPUT) {
      throw failure;
    }
    LOGGER.warn("The expiry skips a damaged backup: {}", failure.getMessage());
  }
}
