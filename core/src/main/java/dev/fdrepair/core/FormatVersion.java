package dev.fdrepair.core;

/**
 * The version of each stored format. A release reads every version from 1 up to its own, and
 * refuses later ones. A number is raised once per release in which its format changes.
 *
 * <p>The builds ca6d25b (0.2.0) and bac4071 wrote different contents under version 1 of the data
 * directory, the Raft files, the shard state and the catalog. A reader therefore tells those apart
 * by the fields that are present, never by the number.
 */
public enum FormatVersion {
  /**
   * The layout of a node's data directory. An earlier release checks this before any other file, so
   * it is raised together with every other format, and with the protocol.
   */
  DATA_DIRECTORY(7),
  /** A frame of a Raft log, of a replica's metadata, of a placement or of the shard map. */
  RAFT_FRAME(3),
  /** A shard's commands and checkpoints. */
  SHARD_STATE(3),
  /** The controller's commands and checkpoints. */
  CATALOG(4),
  TABLE_MANIFEST(4),
  /** Segments, deltas, indexes, memtables, patches, lists and archives. */
  STORAGE_FILE(7);

  private final int current;

  FormatVersion(int current) {
    this.current = current;
  }

  /** Returns the version that this release writes. */
  public int getCurrent() {
    return current;
  }

  public boolean isReadable(int version) {
    return version >= 1 && version <= current;
  }

  /** Throws UNSUPPORTED, naming {@code subject}, unless this release reads {@code version}. */
  public void checkReadable(int version, Object subject) {
    if (!isReadable(version)) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "%s has format version %d, but this release reads 1 to %d"
              .formatted(subject, version, current));
    }
  }
}
