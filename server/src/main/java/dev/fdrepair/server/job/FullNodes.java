package dev.fdrepair.server.job;

import com.google.common.collect.EvictingQueue;
import dev.fdrepair.client.admin.proto.NodeStatus;
import java.util.List;
import java.util.Queue;

/**
 * The nodes whose disk had no room for their part of a job. Its later attempts read their shards on
 * other replicas. Thread-safe.
 */
final class FullNodes {
  private static final int MAX_FAILURE_COUNT = 100;

  private record Failure(long seriesId, int nodeId) {}

  private final Queue<Failure> failures = EvictingQueue.create(MAX_FAILURE_COUNT);

  synchronized void recordFailure(long seriesId, int nodeId) {
    failures.add(new Failure(seriesId, nodeId));
  }

  /** Returns {@code nodes} without the replicas of those that were full in the series. */
  synchronized List<NodeStatus> removeReplicas(long seriesId, List<NodeStatus> nodes) {
    return nodes.stream()
        .map(node ->
            failures.contains(new Failure(seriesId, node.getId()))
                ? node.toBuilder().clearReplicas().build()
                : node)
        .toList();
  }
}
