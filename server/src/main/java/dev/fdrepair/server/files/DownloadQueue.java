package dev.fdrepair.server.files;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.files.proto.Chunk;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs one replica's downloads, a few at a time and at most one per name. Thread-safe. */
final class DownloadQueue {
  private static final int MAX_CONCURRENT_DOWNLOADS = 2;

  private final FileContext context;
  private final Map<String, Request> incompleteRequests = new HashMap<>();
  private final Queue<Request> waitingRequests = new ArrayDeque<>();

  DownloadQueue(FileContext context) {
    this.context = context;
  }

  /** Whether the file exists and, if it was downloaded, its rename has been fsynced. */
  synchronized boolean isDurable(String name) {
    return !incompleteRequests.containsKey(name)
        && context.disk().exists(context.resolveName(name));
  }

  /** Returns a future that completes once the file is durable. */
  synchronized CompletableFuture<Boolean> fetchFile(
      String name, int sourceGroup, List<Integer> sourceNodes) {
    if (isDurable(name)) {
      return CompletableFuture.completedFuture(true);
    }
    Request request = incompleteRequests.get(name);
    if (request == null) {
      request =
          new Request(
              name, sourceGroup, sourceNodes, new CompletableFuture<>(), new CompletableFuture<>());
      incompleteRequests.put(name, request);
      waitingRequests.add(request);
      startNextDownload();
    }
    return request.result();
  }

  /** Fails, with NOT_LEADER, the downloads that cannot use {@code sourceNode}. */
  synchronized void abortDownloadsWithoutSource(int sourceNode) {
    for (Request request : List.copyOf(incompleteRequests.values())) {
      if (!request.sourceNodes().contains(sourceNode)) {
        request
            .abortSignal()
            .completeExceptionally(
                new FdRepairException(
                    ErrorCode.NOT_LEADER,
                    "node " + sourceNode + " has replaced the source of " + request.name()));
      }
    }
  }

  private void startNextDownload() {
    int runningCount = incompleteRequests.size() - waitingRequests.size();
    if (runningCount < MAX_CONCURRENT_DOWNLOADS && !waitingRequests.isEmpty()) {
      Request request = waitingRequests.remove();
      Futures.onCompletion(
          context.startTransferTask(
              "download-file",
              request.name(),
              Executors.callable(() -> downloadFromAnySource(request))),
          (_, failure) -> finishDownload(request, failure));
    }
  }

  private void downloadFromAnySource(Request request) {
    var lastFailure =
        new FdRepairException(ErrorCode.NOT_FOUND, "no replica has the file " + request.name());
    for (int sourceNode : request.sourceNodes()) {
      try {
        Download.fromReplica(
                context, request.name(), request.sourceGroup(), sourceNode, request.abortSignal())
            .run();
        return;
      } catch (FdRepairException failure) {
        lastFailure = failure;
      }
    }
    throw lastFailure;
  }

  private void finishDownload(Request request, @Nullable FdRepairException failure) {
    synchronized (this) {
      incompleteRequests.remove(request.name());
      startNextDownload();
    }
    if (failure == null) {
      request.result().complete(true);
    } else {
      request.result().completeExceptionally(failure);
    }
  }

  private record Request(
      String name,
      int sourceGroup,
      List<Integer> sourceNodes,
      CompletableFuture<Boolean> result,
      CompletableFuture<Chunk> abortSignal) {}
}
