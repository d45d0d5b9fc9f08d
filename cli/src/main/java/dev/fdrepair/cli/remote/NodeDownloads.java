package dev.fdrepair.cli.remote;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.Empty;
import dev.fdrepair.cli.remote.proto.DownloadRequest;
import dev.fdrepair.cli.remote.proto.DownloadResponse;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.load.NodeCalls;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.DownloadedRows;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.nodes.NodeListings;
import dev.fdrepair.formats.proto.FileAssignment;
import dev.fdrepair.objectstore.S3Reader.ObjectVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The client's side of {@code load --on-nodes} from S3. Each node copies a consecutive part of the
 * objects, so the rows of one key apply in the same order as without that option. Closing deletes
 * the copies.
 */
public final class NodeDownloads implements AutoCloseable {
  private final FdRepairClient client;
  private final NodeCalls calls;
  private final long downloadId;
  private final Map<Integer, CompletableFuture<DownloadResponse>> downloadsByNode = new TreeMap<>();
  private final Map<Integer, String> directoriesByNode = new TreeMap<>();

  private record InputObject(int locationIndex, ObjectVersion version) {}

  public NodeDownloads(FdRepairClient client) {
    this.client = client;
    calls = new NodeCalls(client.getEnvironment().scheduler(), client.getTransport());
    downloadId = client.getEnvironment().random().nextLong();
  }

  /** Blocks until the nodes have the objects of {@code paths}, and returns the part of each. */
  public List<FileAssignment> fetchAssignments(
      List<Path> paths, CsvOptions options, Consumer<String> noticeListener) {
    List<S3Location> locations =
        paths.stream().flatMap(path -> S3Location.tryParse(path).stream()).toList();
    if (locations.isEmpty()) {
      return NodeListings.fetchAssignments(client, paths, options, noticeListener);
    }
    if (locations.size() < paths.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "with --on-nodes, expected s3:// in every PATH or in none");
    }
    List<InputObjects> lists = InputObjects.listLocations(locations);
    startDownloads(lists);
    var _ = calls.awaitAll(List.copyOf(downloadsByNode.values()));
    lists.forEach(InputObjects::checkUnmodified);
    downloadsByNode.forEach(
        (nodeId, download) -> directoriesByNode.put(nodeId, download.join().getDirectory()));
    return NodeListings.fetchDownloadAssignments(
        client,
        directoriesByNode,
        locations.stream().map(S3Location::getRelativePath).toList(),
        options,
        notice -> noticeListener.accept(restoreNames(notice)));
  }

  /** Replaces the paths of the copies in {@code text} with the objects' locations. */
  public String restoreNames(String text) {
    String restored = text;
    for (String directory : directoriesByNode.values()) {
      restored = DownloadedRows.restoreNames(restored, directory);
    }
    return restored;
  }

  /** A node that does not answer deletes its copies later by itself. */
  @Override
  public void close() {
    DownloadRequest request = DownloadRequest.newBuilder().setDownloadId(downloadId).build();
    var _ =
        calls.awaitAll(
            downloadsByNode.keySet().stream()
                .map(nodeId ->
                    calls
                        .callNode(nodeId, NodeDownloadService.DELETE, request, Duration.ZERO)
                        .exceptionally(_ -> Empty.getDefaultInstance()))
                .toList());
  }

  private void startDownloads(List<InputObjects> lists) {
    List<InputObject> objects = new ArrayList<>();
    for (int index = 0; index < lists.size(); index++) {
      for (ObjectVersion version : lists.get(index).versions()) {
        objects.add(new InputObject(index, version));
      }
    }
    objects.sort(
        Comparator.comparing(
            object -> Path.of(object.version().key()), InputFiles.DMS_FULL_LOAD_FIRST));
    var _ = calls.scheduler().await(client.getControllerClient().refreshShardMap());
    List<NodeStatus> nodes = client.getAdminClient().getClusterStatus().getNodesList();
    for (int index = 0; index < nodes.size(); index++) {
      DownloadRequest request =
          createRequest(
              lists,
              objects.subList(
                  Math.ceilDiv(index * objects.size(), nodes.size()),
                  Math.ceilDiv((index + 1) * objects.size(), nodes.size())));
      int nodeId = nodes.get(index).getId();
      downloadsByNode.put(
          nodeId,
          NodeCalls.pollUntil(
              () ->
                  calls.callNode(
                      nodeId, NodeDownloadService.DOWNLOAD, request, NodeCalls.NODE_RETRY_TIMEOUT),
              response -> !response.getDirectory().isEmpty()));
    }
  }

  private DownloadRequest createRequest(List<InputObjects> lists, List<InputObject> part) {
    DownloadRequest.Builder request = DownloadRequest.newBuilder().setDownloadId(downloadId);
    ListMultimap<Integer, InputObject> objectsByLocation =
        Multimaps.index(part, InputObject::locationIndex);
    for (int index = 0; index < lists.size(); index++) {
      request.addObjects(
          lists
              .get(index)
              .toMessage(Lists.transform(objectsByLocation.get(index), InputObject::version)));
    }
    return request.build();
  }
}
