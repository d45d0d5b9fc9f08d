package dev.fdrepair.server.files;

import java.util.List;

/** What a {@link FileStore} needs from the replica that owns it. All methods are thread-safe. */
public interface FileOwner {
  /** Returns the nodes of the group's voting replicas. */
  List<Integer> getVoterNodes();

  /** Reads a whole local file, and throws CORRUPT_DATA if it fails its checksums. */
  void verifyFile(String name);

  /** Reports that a peer has requested a file that does not exist. */
  void reportMissingFile(String name);

  boolean isLeader();
}
