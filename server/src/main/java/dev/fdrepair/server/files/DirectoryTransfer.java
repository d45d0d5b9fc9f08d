package dev.fdrepair.server.files;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.files.proto.Chunk;
import dev.fdrepair.server.files.proto.DirectoryListing;
import dev.fdrepair.server.files.proto.DirectoryRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Transfers immutable files that belong to no Raft group, between the subdirectories of one
 * directory on different nodes. Thread-safe.
 */
public final class DirectoryTransfer {
  private static final Method<DirectoryRequest, DirectoryListing> LIST_FILES =
      Method.of(
          "directories.listFiles", Role.NODE, DirectoryRequest.parser(), DirectoryListing.parser());
  private static final Method<DirectoryRequest, Chunk> READ_CHUNK =
      Method.of("directories.readChunk", Role.NODE, DirectoryRequest.parser(), Chunk.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_READER_COUNT = 16;
  private static final int NO_GROUP = Integer.MIN_VALUE;

  private final FileContext root;
  private final LoadingCache<Path, ChunkReader> readersByDirectory;

  /** {@code verifier} reads a whole file, and throws CORRUPT_DATA if it fails its checksums. */
  public DirectoryTransfer(
      Environment environment,
      Transport transport,
      int localNode,
      Path rootDirectory,
      Consumer<Path> verifier) {
    root =
        new FileContext(
            environment,
            transport,
            localNode,
            NO_GROUP,
            rootDirectory,
            /* acceptsCompression= */ false);
    readersByDirectory =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_READER_COUNT)
            .build(
                CacheLoader.from(directory ->
                    new ChunkReader(
                        createContext(directory),
                        new CompressedChunkCache(/* heapBytes= */ 0),
                        name -> verifier.accept(directory.resolve(name)),
                        _ -> {})));
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        LIST_FILES,
        request ->
            root.scheduler()
                .startTask("list-files", () -> listLocalFiles(request.getDirectoryName())));
    dispatcher.register(
        READ_CHUNK,
        request ->
            readersByDirectory
                .getUnchecked(root.resolveName(request.getDirectoryName()))
                .readChunk(
                    request.getFileName(), request.getOffset(), /* compressedChunkCount= */ 0));
  }

  public CompletableFuture<DirectoryListing> listFiles(int sourceNode, String directoryName) {
    var request = DirectoryRequest.newBuilder().setDirectoryName(directoryName).build();
    return root.transport().call(sourceNode, LIST_FILES, request, LIST_TIMEOUT);
  }

  /**
   * Durably copies a file of the subdirectory {@code sourceName} into {@code targetDirectory}.
   *
   * @param waiter blocks for the transfer, and may throw to end it
   */
  public void downloadFile(
      int sourceNode,
      String sourceName,
      String fileName,
      Path targetDirectory,
      Consumer<CompletableFuture<?>> waiter) {
    var request = DirectoryRequest.newBuilder().setDirectoryName(sourceName).setFileName(fileName);
    var abortSignal = new CompletableFuture<Chunk>();
    var download =
        new Download(
            createContext(targetDirectory),
            fileName,
            (offset, timeout) ->
                root.transport()
                    .call(sourceNode, READ_CHUNK, request.setOffset(offset).build(), timeout),
            abortSignal);
    CompletableFuture<?> task =
        root.scheduler().startBackgroundTask("download", Executors.callable(download::run));
    try {
      waiter.accept(task);
    } finally {
      abortSignal.completeExceptionally(
          new FdRepairException(ErrorCode.ABORTED, "the download was cancelled"));
      root.scheduler().await(task.handle((_, _) -> true));
    }
  }

  private DirectoryListing listLocalFiles(String directoryName) {
    Path directory = root.resolveName(directoryName);
    Disk disk = root.disk();
    return DirectoryListing.newBuilder()
        .putAllSizesByName(
            Maps.toMap(
                disk.listDirectory(directory).stream().filter(FileContext::isValidName).toList(),
                name -> disk.getFileSize(directory.resolve(name))))
        .build();
  }

  private FileContext createContext(Path directory) {
    return new FileContext(
        root.environment(),
        root.transport(),
        root.localNode(),
        NO_GROUP,
        directory,
        root.acceptsCompression());
  }
}
