package dev.fdrepair.server.files;

import com.google.protobuf.Empty;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.files.proto.Chunk;
import dev.fdrepair.server.files.proto.ChunkRequest;
import dev.fdrepair.server.files.proto.FetchProgress;
import dev.fdrepair.server.files.proto.FileList;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A node's file stores, one per replica, and the handlers that serve them. Thread-safe. */
public final class FileService {
  private final Environment environment;
  private final Transport transport;
  private final int localNode;
  private final FileDeleter deleter;
  private final CompressedChunkCache chunkCache;
  private final Map<Integer, FileStore> storesByGroup = new ConcurrentHashMap<>();
  private volatile boolean acceptsCompression;

  public FileService(Environment environment, Transport transport, int localNode) {
    this.environment = environment;
    this.transport = transport;
    this.localNode = localNode;
    this.deleter = new FileDeleter(environment);
    this.chunkCache = new CompressedChunkCache(environment.memory().getHeapBytes());
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(FileMethods.READ_CHUNK, this::handleReadChunk);
    dispatcher.register(FileMethods.READ_PATCH_CHUNK, this::handleReadChunk);
    dispatcher.register(FileMethods.FETCH, this::handleFetch);
    dispatcher.register(FileMethods.RELEASE, this::handleRelease);
  }

  /** Sets whether the stores that are created from now on download compressed chunks. */
  public void setCompression(boolean isEnabled) {
    acceptsCompression = isEnabled;
  }

  /** Creates the store of {@code group} without accessing the disk. */
  public FileStore createStore(int group, Path directory, FileOwner owner) {
    return new FileStore(
        new FileContext(environment, transport, localNode, group, directory, acceptsCompression),
        owner,
        deleter,
        chunkCache);
  }

  /** Lets other nodes use {@code store}. */
  public void addStore(FileStore store) {
    storesByGroup.put(store.getGroup(), store);
  }

  public void removeStore(FileStore store) {
    storesByGroup.remove(store.getGroup());
  }

  private CompletableFuture<Chunk> handleReadChunk(ChunkRequest request) {
    return getStore(request.getGroup()).readChunk(request);
  }

  private CompletableFuture<FetchProgress> handleFetch(FileList request) {
    CompletableFuture<FetchProgress> response =
        getStore(request.getGroup())
            .fetchFiles(request.getNamesList(), List.of(request.getSenderNode()))
            .thenApply(_ -> FetchProgress.newBuilder().setIsComplete(true).build());
    Scheduler.Timer timer =
        environment
            .scheduler()
            .schedule(
                FileMethods.FETCH_POLL_INTERVAL,
                () -> response.complete(FetchProgress.getDefaultInstance()));
    Futures.onCompletion(response, (_, _) -> timer.cancel());
    return response;
  }

  private CompletableFuture<Empty> handleRelease(FileList request) {
    getStore(request.getGroup()).releaseLocally(request.getNamesList());
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }

  private FileStore getStore(int group) {
    FileStore store = storesByGroup.get(group);
    if (store == null) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "node %d has no replica of group %d".formatted(localNode, group));
    }
    return store;
  }
}
