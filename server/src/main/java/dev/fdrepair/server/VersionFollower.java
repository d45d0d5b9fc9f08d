package dev.fdrepair.server;

import dev.fdrepair.client.admin.Builds;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Disk;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the cluster's version. Once an upgrade is finalized, the node writes the new formats, and
 * its data directory no longer opens with the previous release. Thread-safe.
 */
final class VersionFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionFollower.class);

  private final Disk disk;
  private final NodeOptions options;
  private volatile ClusterVersion directoryVersion = Release.getActiveVersion();

  /** The directory has the active version. */
  VersionFollower(Disk disk, NodeOptions options) {
    this.disk = disk;
    this.options = options;
  }

  /**
   * Blocks on the disk if {@code shardMap} or a log entry has raised the version. A later call
   * repeats a failure.
   */
  void followVersion(ShardMap shardMap) {
    Release.raiseActiveVersion(shardMap.getClusterVersion());
    ClusterVersion version = Release.getActiveVersion();
    if (version != directoryVersion) {
      try {
        DataDirectory.claimDirectory(disk, options);
        directoryVersion = version;
        LOGGER.info("The node now runs version {}", version.getNumber());
      } catch (UncheckedIOException failure) {
        LOGGER.warn(
            "Cannot record version {} in the data directory: {}",
            version.getNumber(),
            failure.getMessage());
      }
    }
  }

  void describeVersions(NodeStatus.Builder status) {
    status.setBuild(Builds.LOCAL).setActiveVersion(directoryVersion.getNumber());
  }
}
