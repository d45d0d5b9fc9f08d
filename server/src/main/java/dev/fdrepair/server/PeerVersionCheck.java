package dev.fdrepair.server;

import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.netty.NettyTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a node from joining a running cluster of another release. It runs before the node listens
 * or claims its data directory, so the other nodes are not disturbed, and the earlier release can
 * still open the directory.
 */
final class PeerVersionCheck {
  private static final int MAX_PEER_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private PeerVersionCheck() {}

  /**
   * Throws UNSUPPORTED if one of the nodes that follow {@code nodeId} has another protocol version,
   * and none of them has this one.
   */
  static void checkPeers(ClusterDirectory cluster, int nodeId, List<Integer> nodeIds) {
    int nodeCount = nodeIds.size();
    var compatibleAnswer = new CompletableFuture<Boolean>();
    var mismatch = new CompletableFuture<FdRepairException>();
    try (Transport transport = NettyTransport.connect(cluster, Role.ADMIN)) {
      List<CompletableFuture<?>> probes = new ArrayList<>();
      for (int distance = 1; distance < nodeCount && distance <= MAX_PEER_COUNT; distance++) {
        int peerId = nodeIds.get((nodeIds.indexOf(nodeId) + distance) % nodeCount);
        probes.add(
            transport
                .call(peerId, AdminMethods.GET_NODE_STATUS, Empty.getDefaultInstance(), TIMEOUT)
                .thenApply(_ -> compatibleAnswer.complete(true))
                .exceptionally(cause -> {
                  FdRepairException failure = FdRepairException.from(cause);
                  return failure.getCode() == ErrorCode.UNSUPPORTED && mismatch.complete(failure);
                }));
      }
      CompletableFuture.anyOf(
              compatibleAnswer, CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new)))
          .join();
    }
    if (mismatch.isDone() && !compatibleAnswer.isDone()) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED,
          "node %d cannot join the cluster: %s. To upgrade across this version, stop all nodes before starting any"
              .formatted(nodeId, mismatch.join().getMessage()));
    }
  }
}
