package dev.fdrepair.server.backup;

import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.backup.proto.BackupManifest;
import dev.fdrepair.server.backup.proto.TableObjects;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes this cluster's oldest backups, and then the objects that no other backup has. It runs
 * inside a backup job. Later jobs use only the objects of the latest backup and keys that have
 * never been used, so even a deletion that arrives late hits none of theirs.
 */
record BackupExpiry(JobRun run, BackupRepository repository) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupExpiry.class);

  /** Returns the number of backups that were deleted after {@code latest} was written. */
  int deleteOldBackups(BackupSummary latest) {
    run.setPhase("deleting old backups");
    BackupListing listing = repository.readListing();
    checkListing(listing, latest);
    List<BackupManifest> keptManifests =
        listing.listCurrent(latest.getClusterId()).stream()
            .map(kept -> repository.readManifest(kept.getSummary().getId()))
            .toList();
    List<BackupManifest> expiredManifests = listing.listExpired(latest.getClusterId());
    for (BackupManifest manifest : expiredManifests) {
      run.confirmRunning();
      repository.deleteManifest(manifest.getSummary().getId());
    }
    int shardCount =
        Stream.concat(keptManifests.stream(), expiredManifests.stream())
            .mapToInt(manifest -> manifest.getSummary().getShardCount())
            .max()
            .orElse(0);
    run.getContext()
        .queue()
        .transferAll(
            IntStream.range(ShardMap.CONTROLLER_GROUP, shardCount).boxed().toList(),
            group -> deleteUnusedObjects(latest.getClusterId(), group, keptManifests));
    return expiredManifests.size();
  }

  /**
   * Throws unless {@code listing} shows every backup that may need one of this cluster's objects.
   */
  private void checkListing(BackupListing listing, BackupSummary latest) {
    if (!listing.failuresById().isEmpty()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          listing.failuresById().firstEntry().getValue().getMessage()
              + "; delete that manifest if `backups` reports it too");
    }
    List<BackupManifest> manifests = listing.listCurrent(latest.getClusterId());

    if (listing.hasOtherWriter(latest.getClusterId(), run.confirmRunning().state().getShardMap())) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "a copy of the cluster has written a backup with the same cluster id");
    }
    if (manifests.stream()
        .noneMatch(manifest -> manifest.getSummary().equals(latest) && manifest.hasKeptBackups())) {
      throw new FdRepairException(
          ErrorCode.IO_ERROR,
          "the store did not list or return every manifest; the next backup deletes them");
    }
  }

  private void deleteUnusedObjects(
      String clusterId, int group, List<BackupManifest> keptManifests) {
    BackupRepository.GroupObjects objects = repository.getGroup(clusterId, group);
    Set<String> unusedNames = new TreeSet<>(objects.listNames());
    try {
      for (BackupManifest manifest : keptManifests) {
        for (TableObjects table : manifest.getTablesList()) {
          if (group < table.getShardObjectsCount()) {
            String name = BackupRepository.getObjectName(table, group);
            unusedNames.remove(name);
            objects
                .readBackup(name)
                .getFilesList()
                .forEach(file -> unusedNames.remove(BackupRepository.getObjectName(file)));
          }
        }
      }
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.INVALID_INPUT) {
        throw failure;
      }
      LOGGER.warn("The expiry keeps all objects of a group: {}", failure.getMessage());
      return;
    }
    // The listing precedes this call, so it has no object of a successor's job.
    run.confirmRunning();
    for (String name : unusedNames) {
      run.getCancellation().throwIfCancelled();
      objects.deleteObject(name);
    }
  }
}
