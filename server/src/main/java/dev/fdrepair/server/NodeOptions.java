package dev.fdrepair.server;

import dev.fdrepair.core.env.PageCache;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.server.raft.RaftOptions;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The settings of one node.
 *
 * @param config the configuration with which the cluster was created
 * @param raft has the node's id, and a directory inside {@code dataDirectory}
 * @param jobMemoryBytes the heap that one repair, verify or check may use for temporary data
 * @param processId shown by the cluster status
 * @param recentPassCount the number of latest passes of a table that the controller never archives
 * @param rebuildDelay the time without a heartbeat after which a node's replicas are rebuilt
 * @param minIndexedShardRowCount the rows per shard from which a table gets a retained index
 * @param pageCacheBytes the size of the led segments above which they get row copies
 */
public record NodeOptions(
    ClusterConfig config,
    Path dataDirectory,
    RaftOptions raft,
    long jobMemoryBytes,
    long processId,
    int recentPassCount,
    Duration rebuildDelay,
    long minIndexedShardRowCount,
    long pageCacheBytes) {
  /** The screen of a smaller table takes under a second. */
  private static final long DEFAULT_MIN_INDEXED_SHARD_ROW_COUNT = 400_000;

  public static final int DEFAULT_RECENT_PASS_COUNT = 1_000;

  /** Longer than a restart of the process, which then costs no copying. */
  public static final Duration DEFAULT_REBUILD_DELAY = Duration.ofSeconds(60);

  public NodeOptions(
      ClusterConfig config,
      Path dataDirectory,
      RaftOptions raft,
      long jobMemoryBytes,
      long processId,
      int recentPassCount) {
    this(
        config,
        dataDirectory,
        raft,
        jobMemoryBytes,
        processId,
        recentPassCount,
        DEFAULT_REBUILD_DELAY,
        DEFAULT_MIN_INDEXED_SHARD_ROW_COUNT,
        PageCache.getCapacityBytes());
  }

  public int getNodeId() {
    return raft.nodeId();
  }
}
