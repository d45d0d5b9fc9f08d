package dev.fdrepair.cli.export;

import com.google.protobuf.Empty;
import dev.fdrepair.cli.export.proto.CheckDirectoryRequest;
import dev.fdrepair.cli.export.proto.ExportShardsRequest;
import dev.fdrepair.cli.export.proto.ExportShardsResponse;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.load.NodeCalls;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.nodes.NodeFilesProvider;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The client's side of {@code export --on-nodes}: each shard's leader writes that shard. */
public final class NodeExporter {
  private final FdRepairClient client;
  private final NodeCalls calls;
  private final LongConsumer progressListener;
  private final AtomicLong writtenRowCount = new AtomicLong();

  /** {@code progressListener} receives the number of rows written so far, on any thread. */
  public NodeExporter(FdRepairClient client, LongConsumer progressListener) {
    this.client = client;
    this.calls = new NodeCalls(client.getEnvironment().scheduler(), client.getTransport());
    this.progressListener = progressListener;
  }

  /** Runs {@code template}, which has no id and no shards, on the nodes. Returns the row count. */
  public long exportShards(ExportShardsRequest template, Consumer<String> noticeListener) {
    Map<Integer, ExportShardsRequest> requests = assignShards(template);
    if (!template.hasUploadLocation()) {
      checkDirectories(requests);
    }
    List<CompletableFuture<ExportShardsResponse>> exports = new ArrayList<>();
    requests.forEach((nodeId, request) -> exports.add(runExport(nodeId, request)));
    List<ExportShardsResponse> responses = calls.awaitAll(exports);
    responses.stream()
        .map(ExportShardsResponse::getNotice)
        .filter(notice -> !notice.isEmpty())
        .findFirst()
        .ifPresent(noticeListener);
    return responses.stream().mapToLong(ExportShardsResponse::getRowCount).sum();
  }

  /** Nodes can share a directory, so none writes before all have found it empty. */
  private void checkDirectories(Map<Integer, ExportShardsRequest> requests) {
    List<CompletableFuture<Empty>> checks = new ArrayList<>();
    requests.forEach((nodeId, request) ->
        checks.add(
            calls.callNode(
                nodeId,
                NodeExportService.CHECK_DIRECTORY,
                CheckDirectoryRequest.newBuilder().setDirectory(request.getDirectory()).build(),
                NodeCalls.NODE_RETRY_TIMEOUT)));
    calls.awaitAll(checks);
  }

  private Map<Integer, ExportShardsRequest> assignShards(ExportShardsRequest template) {
    ClusterStatus status = client.getAdminClient().getClusterStatus();
    long exportId = client.getEnvironment().random().nextLong();
    Set<Integer> assignedShards = new HashSet<>();
    int shardCount = client.openTable(template.getTable()).getShardCount();
    Map<Integer, ExportShardsRequest> requests = new TreeMap<>();
    for (NodeStatus node : status.getNodesList()) {
      ExportShardsRequest.Builder request =
          template.toBuilder()
              .setExportId(exportId)
              .setDirectory(
                  NodeFilesProvider.resolvePath(template.getDirectory(), node.getId()).toString());
      for (ReplicaStatus replica : node.getReplicasList()) {
        if (replica.getLeader()
            && replica.getGroup() != ShardMap.CONTROLLER_GROUP
            && replica.getGroup() < shardCount
            && assignedShards.add(replica.getGroup())) {
          request.addShards(replica.getGroup());
        }
      }
      if (node.getState() != NodeStatus.State.DOWN) {
        requests.put(node.getId(), request.build());
      }
    }
    if (assignedShards.size() < shardCount) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the shards " + status.getLeaderlessShardsList() + " have no leader");
    }
    return requests;
  }

  private CompletableFuture<ExportShardsResponse> runExport(
      int nodeId, ExportShardsRequest request) {
    var reportedRowCount = new AtomicLong();
    return NodeCalls.pollUntil(
        () ->
            calls.callNode(
                nodeId, NodeExportService.EXPORT_SHARDS, request, NodeCalls.NODE_RETRY_TIMEOUT),
        response -> {
          progressListener.accept(
              writtenRowCount.addAndGet(
                  response.getRowCount() - reportedRowCount.getAndSet(response.getRowCount())));
          return response.getDone();
        });
  }
}
