package dev.fdrepair.cli.remote;

import com.google.protobuf.Empty;
import dev.fdrepair.cli.remote.proto.DownloadRequest;
import dev.fdrepair.cli.remote.proto.DownloadResponse;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.load.LongPoll;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A node's side of {@link NodeDownloads}. Thread-safe. */
public final class NodeDownloadService {
  static final Method<DownloadRequest, DownloadResponse> DOWNLOAD =
      Method.of("load.download", Role.ADMIN, DownloadRequest.parser(), DownloadResponse.parser());
  static final Method<DownloadRequest, Empty> DELETE =
      Method.of("load.delete_download", Role.ADMIN, DownloadRequest.parser(), Empty.parser());

  /** The copies of a client that has ended without deleting them stay for this long. */
  private static final Duration MAX_RETENTION = Duration.ofHours(12);

  private final Scheduler scheduler;
  private final Map<Long, Download> downloadsById = new ConcurrentHashMap<>();

  private record Download(DownloadedInput files, CompletableFuture<DownloadResponse> result) {}

  private NodeDownloadService(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public static void registerHandlers(Dispatcher dispatcher, Scheduler scheduler) {
    var service = new NodeDownloadService(scheduler);
    dispatcher.register(DOWNLOAD, service::pollDownload);
    dispatcher.register(DELETE, request -> service.deleteDownload(request.getDownloadId()));
  }

  private CompletableFuture<DownloadResponse> pollDownload(DownloadRequest request) {
    Download download =
        downloadsById.computeIfAbsent(request.getDownloadId(), _ -> startDownload(request));
    return LongPoll.awaitResult(scheduler, download.result(), DownloadResponse::getDefaultInstance);
  }

  private Download startDownload(DownloadRequest request) {
    long id = request.getDownloadId();
    scheduler.schedule(
        MAX_RETENTION,
        () -> {
          var _ = deleteDownload(id);
        });
    var files = new DownloadedInput(scheduler);
    return new Download(
        files,
        scheduler.startBackgroundTask(
            "load-download",
            () ->
                DownloadResponse.newBuilder()
                    .setDirectory(files.copyObjects(request.getObjectsList()).toString())
                    .build()));
  }

  private CompletableFuture<Empty> deleteDownload(long id) {
    Download download = downloadsById.remove(id);
    if (download == null) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    return download
        .result()
        .exceptionally(_ -> DownloadResponse.getDefaultInstance())
        .thenCompose(_ ->
            scheduler.startTask(
                "load-download-deletion",
                () -> {
                  download.files().close();
                  return Empty.getDefaultInstance();
                }));
  }
}
