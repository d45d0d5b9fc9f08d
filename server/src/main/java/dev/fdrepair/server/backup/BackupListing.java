package dev.fdrepair.server.backup;

import com.google.common.base.Splitter;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.backup.proto.BackupManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The manifests of a repository at one time, in order of id and without their lists of objects.
 *
 * <p>The store cannot fence a deposed leader, so its manifest may arrive after its successor's
 * expiry has deleted its objects. A manifest therefore names the backups that its expiry keeps, and
 * any other earlier one of the same history has expired.
 *
 * @param failuresById the reason for each listed manifest that is damaged
 */
record BackupListing(
    List<BackupManifest> current,
    List<BackupManifest> expired,
    SortedMap<String, FdRepairException> failuresById) {
  /** Separates a cluster's id from the suffix of one of its copies. */
  static final String COPY_SEPARATOR = "_";

  static BackupListing of(
      List<BackupManifest> manifests, SortedMap<String, FdRepairException> failuresById) {
    List<BackupManifest> current = new ArrayList<>();
    List<BackupManifest> expired = new ArrayList<>();
    Map<String, BackupManifest> nextExpiriesByClusterId = new HashMap<>();
    for (BackupManifest manifest : manifests.reversed()) {
      BackupSummary summary = manifest.getSummary();
      BackupManifest next = nextExpiriesByClusterId.get(summary.getClusterId());
      if (next != null
          && !next.getKeptBackups().getIdsList().contains(summary.getId())
          && Timelines.includesHistory(next.getHistory(), manifest.getHistory())) {
        expired.add(manifest);
      } else {
        current.add(manifest);
        if (next == null && manifest.hasKeptBackups()) {
          nextExpiriesByClusterId.put(summary.getClusterId(), manifest);
        }
      }
    }
    return new BackupListing(current.reversed(), expired.reversed(), failuresById);
  }

  List<BackupManifest> listCurrent(String clusterId) {
    return selectCluster(current, clusterId);
  }

  List<BackupManifest> listExpired(String clusterId) {
    return selectCluster(expired, clusterId);
  }

  /** Whether another cluster than the one with the shard map {@code history} uses its id. */
  boolean hasOtherWriter(String clusterId, ShardMapChanges history) {
    return listCurrent(clusterId).stream()
        .anyMatch(manifest -> !Timelines.includesHistory(history, manifest.getHistory()));
  }

  /**
   * Returns the id of the latest backup of {@code clusterId}, or else of the only cluster that has
   * any. Throws if a damaged manifest or a copy of the cluster may have a later one.
   */
  String selectLatestId(String clusterId) {
    List<BackupManifest> own = listCurrent(clusterId);
    List<BackupManifest> candidates = own.isEmpty() ? current : own;
    String id = candidates.isEmpty() ? "" : candidates.getLast().getSummary().getId();
    if (!failuresById.isEmpty() && failuresById.lastKey().compareTo(id) > 0) {
      return failuresById.lastKey();
    }
    SortedMap<String, String> latestIdsByClusterId = new TreeMap<>();
    for (BackupManifest manifest : current) {
      BackupSummary summary = manifest.getSummary();
      if (own.isEmpty()
          || (removeSuffix(summary.getClusterId()).equals(removeSuffix(clusterId))
              && summary.getId().compareTo(id) >= 0)) {
        latestIdsByClusterId.put(summary.getClusterId(), summary.getId());
      }
    }
    if (latestIdsByClusterId.size() > 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the location has the backups of several clusters, so select one with --backup; the latest are "
              + latestIdsByClusterId.entrySet().stream()
                  .map(entry -> entry.getValue() + " of cluster " + entry.getKey())
                  .collect(Collectors.joining(", ")));
    }
    return id;
  }

  private static String removeSuffix(String clusterId) {
    return Splitter.on(COPY_SEPARATOR).split(clusterId).iterator().next();
  }

  private static List<BackupManifest> selectCluster(
      List<BackupManifest> manifests, String clusterId) {
    return manifests.stream()
        .filter(manifest -> manifest.getSummary().getClusterId().equals(clusterId))
        .toList();
  }
}
