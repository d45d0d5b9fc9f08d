package dev.fdrepair.core;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.ImmutableIntArray;

/**
 * The version of each stored format. A release reads every version from 1 up to its own, and
 * refuses later ones. From {@link ClusterVersion#V8} on, every format has the number of the cluster
 * version that wrote it. The arguments are the numbers that V1 to V7 wrote.
 *
 * <p>The builds ca6d25b (0.2.0) and bac4071 wrote different contents under version 1 of the data
 * directory, the Raft files, the shard state and the catalog. A reader therefore tells those apart
 * by the fields that are present, never by the number.
 */
public enum FormatVersion {
  /**
   * The layout of a node's data directory. An earlier release checks this before any other file.
   */
  DATA_DIRECTORY(1, 2, 3, 4, 5, 6, 7),
  /** A frame of a Raft log, of a replica's metadata, of a placement or of the shard map. */
  RAFT_FRAME(1, 2, 2, 2, 3, 3, 3),
  /** A shard's commands and checkpoints. */
  SHARD_STATE(1, 2, 2, 2, 3, 3, 3),
  /** The controller's commands and checkpoints. */
  CATALOG(1, 2, 2, 2, 3, 4, 4),
  TABLE_MANIFEST(1, 3, 3, 3, 3, 4, 4),
  /** Segments, deltas, indexes, memtables, patches, lists and archives. */
  STORAGE_FILE(1, 3, 3, 4, 5, 6, 7);

  private static final ImmutableList<ClusterVersion> VERSIONS =
      ImmutableList.copyOf(ClusterVersion.values());

  private final ImmutableIntArray earlierNumbers;

  FormatVersion(int... earlierNumbers) {
    this.earlierNumbers = ImmutableIntArray.copyOf(earlierNumbers);
  }

  /** Returns the version that this process writes now. */
  public int getCurrent() {
    return getNumber(Release.getActiveVersion());
  }

  /** Returns the highest version that this release reads. */
  public int getLatest() {
    return getNumber(ClusterVersion.LATEST);
  }

  /** Returns the version of this format that {@code clusterVersion} writes. */
  public int getNumber(ClusterVersion clusterVersion) {
    int index = clusterVersion.getNumber() - 1;
    return index < earlierNumbers.length() ? earlierNumbers.get(index) : clusterVersion.getNumber();
  }

  /** Returns the last cluster version that wrote this format's {@code version} or a lower one. */
  public ClusterVersion findClusterVersion(int version) {
    int index = VERSIONS.size() - 1;
    while (index > 0 && getNumber(VERSIONS.get(index)) > version) {
      index--;
    }
    return VERSIONS.get(index);
  }

  public boolean isReadable(int version) {
    return version >= 1 && version <= getLatest();
  }

  /** Throws UNSUPPORTED, naming {@code subject}, unless this release reads {@code version}. */
  public void checkReadable(int version, Object subject) {
    if (!isReadable(version)) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "%s has format version %d, but this release reads 1 to %d"
              .formatted(subject, version, getLatest()));
    }
  }
}
