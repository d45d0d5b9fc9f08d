package dev.fdrepair.formats.nodes;

import com.google.common.collect.Lists;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.load.NodeCalls;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.InputPath;
import dev.fdrepair.formats.proto.FileAssignment;
import dev.fdrepair.formats.proto.FileListing;
import dev.fdrepair.formats.proto.ListFilesRequest;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the files of {@code load --on-nodes} on every node. */
public final class NodeListings {
  private static final Method<ListFilesRequest, FileListing> LIST_FILES =
      Method.of("load.list_files", Role.ADMIN, ListFilesRequest.parser(), FileListing.parser());

  /** Both lists have one element per node, in order of id. */
  private record NodeFiles(List<FileListing> listings, List<String> hosts) {
    List<FileAssignment> assignFiles(FdRepairClient client, Consumer<String> noticeListener) {
      return FileAssigner.assignFiles(
          listings,
          hosts,
          client.getControllerClient().getShardMap().getShardCount(),
          noticeListener);
    }
  }

  private NodeListings() {}

  public static void registerHandlers(Dispatcher dispatcher, Scheduler scheduler) {
    dispatcher.register(
        LIST_FILES,
        request ->
            scheduler.startBackgroundTask(
                "load-listing",
                () -> {
                  try {
                    return listLocalFiles(request);
                  } catch (FdRepairException failure) {
                    throw new FdRepairException(
                        failure.getCode(),
                        prefixNode(request.getNodeId(), failure.getMessage()),
                        failure);
                  }
                }));
  }

  /** Blocks until every node has listed {@code paths}, and returns the part of each node. */
  public static List<FileAssignment> fetchAssignments(
      FdRepairClient client,
      List<Path> paths,
      CsvOptions options,
      Consumer<String> noticeListener) {
    List<String> pathNames = paths.stream().map(path -> path.toAbsolutePath().toString()).toList();
    if (pathNames.stream().map(NodeFilesProvider::hasNodeVariable).distinct().count() > 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected {node} in every PATH or in none");
    }
    return listOnAllNodes(client, pathNames, options, _ -> "", noticeListener)
        .assignFiles(client, noticeListener);
  }

  /** The same for copies of S3 objects, of which each node has a part in its own directory. */
  public static List<FileAssignment> fetchDownloadAssignments(
      FdRepairClient client,
      Map<Integer, String> directoriesByNode,
      List<Path> relativePaths,
      CsvOptions options,
      Consumer<String> noticeListener) {
    NodeFiles files =
        listOnAllNodes(
            client,
            Lists.transform(relativePaths, Path::toString),
            options,
            nodeId -> getDirectory(directoriesByNode, nodeId),
            noticeListener);
    directoriesByNode.keySet().forEach(nodeId -> checkListed(files.listings(), nodeId));
    for (Path path : relativePaths) {
      if (files.listings().stream().noneMatch(listing -> hasFileWithin(listing, path))) {
        throw FileErrors.createError(
            "s3://" + path, "the prefix has no .csv, .tsv or .parquet file with content");
      }
    }
    return files.assignFiles(client, noticeListener);
  }

  private static String getDirectory(Map<Integer, String> directoriesByNode, int nodeId) {
    String directory = directoriesByNode.get(nodeId);
    if (directory == null) {
      throw createMembershipError(nodeId);
    }
    return directory;
  }

  private static void checkListed(List<FileListing> listings, int nodeId) {
    if (listings.stream().noneMatch(listing -> listing.getNodeId() == nodeId)) {
      throw createMembershipError(nodeId);
    }
  }

  private static FdRepairException createMembershipError(int nodeId) {
    return new FdRepairException(
        ErrorCode.FAILED_PRECONDITION,
        "node " + nodeId + " was added or removed during the download; repeat the load");
  }

  private static boolean hasFileWithin(FileListing listing, Path relativePath) {
    Path path = Path.of(listing.getDownloadDirectory()).resolve(relativePath);
    return listing.getFilesList().stream()
        .anyMatch(file -> Path.of(file.getPath()).startsWith(path));
  }

  private static NodeFiles listOnAllNodes(
      FdRepairClient client,
      List<String> pathNames,
      CsvOptions options,
      IntFunction<String> downloadDirectories,
      Consumer<String> noticeListener) {
    var calls = new NodeCalls(client.getEnvironment().scheduler(), client.getTransport());
    // The client's cluster directory can predate the replacement of a node.
    var _ = calls.scheduler().await(client.getControllerClient().refreshShardMap());
    List<NodeStatus> nodes = client.getAdminClient().getClusterStatus().getNodesList();
    Set<Integer> nodeIds = nodes.stream().map(NodeStatus::getId).collect(Collectors.toSet());
    int idCount =
        Math.max(
            nodes.getLast().getId() + 1,
            client.getControllerClient().getShardMap().getNextNodeId());
    var request =
        ListFilesRequest.newBuilder()
            .addAllPaths(pathNames)
            .putAllCsvOptions(options.arguments())
            .setNodeCount(idCount);
    IntStream.range(0, idCount)
        .filter(nodeId -> !nodeIds.contains(nodeId))
        .forEach(request::addRemovedNodeIds);
    List<CompletableFuture<FileListing>> listings = new ArrayList<>();
    for (NodeStatus node : nodes) {
      if (node.getState() == NodeStatus.State.DOWN) {
        noticeListener.accept(
            "node %d is down; waiting up to %d s for it, because it may have files to load"
                .formatted(node.getId(), NodeCalls.NODE_RETRY_TIMEOUT.toSeconds()));
      }
      listings.add(
          calls.callNode(
              node.getId(),
              LIST_FILES,
              request
                  .setNodeId(node.getId())
                  .setDownloadDirectory(downloadDirectories.apply(node.getId()))
                  .build(),
              NodeCalls.NODE_RETRY_TIMEOUT));
    }
    return new NodeFiles(
        calls.awaitAll(listings),
        nodes.stream().map(node -> NodeAddress.parse(node.getAddress()).host()).toList());
  }

  static String prefixNode(int nodeId, @Nullable String message) {
    return "node " + nodeId + ": " + message;
  }

  static FileListing listLocalFiles(ListFilesRequest request) {
    FileListing.Builder listing = FileListing.newBuilder().setNodeId(request.getNodeId());
    if (!request.getDownloadDirectory().isEmpty()) {
      return listDownloadedFiles(request, listing);
    }
    List<InputPath> files = new ArrayList<>();
    List<Path> emptyPaths = new ArrayList<>();
    for (String pathName : request.getPathsList()) {
      checkNoSurplusPart(pathName, request.getNodeCount());
      request.getRemovedNodeIdsList().forEach(nodeId -> checkNoRemovedPart(pathName, nodeId));
      Path path = NodeFilesProvider.resolvePath(pathName, request.getNodeId());
      if (!files.addAll(InputPath.findFiles(path, listing::addNotices))) {
        emptyPaths.add(path);
      }
    }
    if (emptyPaths.isEmpty()) {
      var input = new InputFiles(_ -> files, new CsvOptions(request.getCsvOptionsMap()), List.of());
      return listing.mergeFrom(input.createListing()).build();
    }
    FdRepairException failure = InputPath.createNoFilesError(emptyPaths.getFirst());
    if (!files.isEmpty()) {
      throw failure;
    }
    return listing.setEmptyReason(String.valueOf(failure.getMessage())).build();
  }

  /** The node may have no object of a path. Its directory is gone if it has restarted. */
  private static FileListing listDownloadedFiles(
      ListFilesRequest request, FileListing.Builder listing) {
    Path directory = Path.of(request.getDownloadDirectory());
    if (Files.notExists(directory)) {
      throw FileErrors.createError(directory, "the downloaded files are gone; repeat the load");
    }
    List<InputPath> files =
        request.getPathsList().stream()
            .flatMap(
                path -> InputPath.findFiles(directory.resolve(path), listing::addNotices).stream())
            .toList();
    if (!files.isEmpty()) {
      listing.mergeFrom(
          new InputFiles(_ -> files, new CsvOptions(request.getCsvOptionsMap()), List.of())
              .createListing());
    }
    return listing.setDownloadDirectory(request.getDownloadDirectory()).build();
  }

  /** Refuses the parts of a larger cluster, of which the nodes would read only some. */
  private static void checkNoSurplusPart(String pathName, int nodeCount) {
    Path surplusPath = NodeFilesProvider.resolvePath(pathName, nodeCount);
    if (NodeFilesProvider.hasNodeVariable(pathName) && Files.exists(surplusPath)) {
      throw FileErrors.createError(
          surplusPath,
          "no node would read this path, because {node} is 0 to %d; move it, or name the paths without {node}"
              .formatted(nodeCount - 1));
    }
  }

  private static void checkNoRemovedPart(String pathName, int removedNodeId) {
    Path path = NodeFilesProvider.resolvePath(pathName, removedNodeId);
    if (NodeFilesProvider.hasNodeVariable(pathName) && Files.exists(path)) {
      throw FileErrors.createError(
          path,
          "no node would read this path, because node %d has been removed; move it, or name the paths without {node}"
              .formatted(removedNodeId));
    }
  }
}
