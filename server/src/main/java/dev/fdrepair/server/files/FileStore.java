package dev.fdrepair.server.files;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.files.proto.Chunk;
import dev.fdrepair.server.files.proto.ChunkRequest;
import dev.fdrepair.server.files.proto.FileList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/** The files of one replica, with the operations that only the Raft adapter uses. Thread-safe. */
public final class FileStore implements ReplicatedFiles {
  private static final String CORRUPT_SUFFIX = "~corrupt";
  private static final int NAME_RANDOM_BYTES = 12;
  private static final Duration FETCH_TIMEOUT = FileMethods.FETCH_POLL_INTERVAL.plusSeconds(3);
  private static final Duration FETCH_RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_FETCH_FAILURES = 5;

  private final FileContext context;
  private final FileOwner owner;

  private final GarbageCollector garbageCollector;
  private final ChunkReader chunkReader;
  private final DownloadQueue downloads;
  private final RecentPushes recentPushes;

  FileStore(
      FileContext context, FileOwner owner, FileDeleter deleter, CompressedChunkCache chunkCache) {
    this.context = context;
    this.owner = owner;

    this.garbageCollector = new GarbageCollector(context, deleter);
    this.chunkReader =
        new ChunkReader(context, chunkCache, owner::verifyFile, owner::reportMissingFile);
    this.downloads = new DownloadQueue(context);
    this.recentPushes = new RecentPushes(context.scheduler());
  }

  /** Creates the directory, and names the files whose publication was interrupted. */
  public void prepareDirectory() {
    context.disk().createDirectories(context.directory());
    new FilePublisher(context).publishStagedFiles();
    garbageCollector.limitLeases(listFiles());
  }

  @Override
  public Path getDirectory() {
    return context.directory();
  }

  @Override
  public String createName(String extension) {
    byte[] randomBytes = new byte[NAME_RANDOM_BYTES];
    context.environment().random().nextBytes(randomBytes);
    return HexFormat.of().formatHex(randomBytes) + "." + extension;
  }

  @Override
  public CompletableFuture<Void> replicate(List<String> names) {
    // A new leader may be outside the majority to which its predecessor sent the files.
    return CompletableFuture.completedFuture(getOtherVoters())
        .thenCompose(sourceNodes -> fetchFiles(names, sourceNodes))
        .thenCompose(_ -> pushToMajority(names));
  }

  @Override
  public void extendLeases(List<String> names) {
    garbageCollector.extendLeases(names);
  }

  @Override
  public void release(List<String> names) {
    if (names.isEmpty()) {
      return;
    }
    releaseLocally(names);
    for (int node : getOtherVoters()) {
      context.transport().send(node, FileMethods.RELEASE, createFileList(names));
    }
  }

  /**
   * Durably renames an fsynced file. After a failure it may have neither name until {@link
   * #prepareDirectory}.
   */
  @Override
  public void renameFile(String oldName, String newName) {
    new FilePublisher(context).publishFile(context.resolveName(oldName), newName);
  }

  @Override
  public boolean hasFiles(Collection<String> names) {
    return names.stream().allMatch(downloads::isDurable);
  }

  @Override
  public CompletableFuture<Void> fetchFiles(Collection<String> names, List<Integer> sourceNodes) {
    return fetchFiles(names, context.group(), sourceNodes);
  }

  @Override
  public CompletableFuture<Void> fetchFiles(
      Collection<String> names, int sourceGroup, List<Integer> sourceNodes) {
    names.forEach(garbageCollector::renewLease);
    return CompletableFuture.allOf(
        names.stream()
            .map(name -> downloads.fetchFile(name, sourceGroup, sourceNodes))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Fails, with NOT_LEADER, the downloads that cannot use {@code sourceNode}. */
  public void abortDownloadsWithoutSource(int sourceNode) {
    downloads.abortDownloadsWithoutSource(sourceNode);
  }

  public List<String> listCompleteFiles() {
    return listFiles().stream().filter(FileContext::isValidName).toList();
  }

  /**
   * Has the owner verify a file in a task.
   *
   * @param previousName the file verified before, whose mapping has been released by now, or empty
   */
  public void startVerification(String name, String previousName) {
    Runnable verification =
        () -> {
          if (!previousName.isEmpty() && !owner.isLeader()) {
            context.disk().evictFile(context.resolveName(previousName));
          }
          owner.verifyFile(name);
        };
    Futures.logFailure(
        "The verification of " + name,
        context.scheduler().startBackgroundTask("verify-file", Executors.callable(verification)));
  }

  /** Renames a corrupt file, so that it counts as missing and is no longer served. */
  public void quarantineFile(String name) {
    Path file = context.resolveName(name);
    if (context.disk().exists(file)) {
      context.disk().renameFile(file, context.directory().resolve(name + CORRUPT_SUFFIX));
    }
    chunkReader.closeFile(name);
  }

  /**
   * Deletes the files that are neither in {@code referencedNames} nor leased. The caller must not
   * add a reference concurrently.
   */
  public void collectGarbage(Set<String> referencedNames) {
    chunkReader.closeIdleFiles();
    recentPushes.removeExpiredPushes();
    garbageCollector.deleteExpiredFiles(listFiles(), referencedNames);
  }

  int getGroup() {
    return context.group();
  }

  CompletableFuture<Chunk> readChunk(ChunkRequest request) {
    garbageCollector.renewLease(request.getName());
    int chunkCount = request.getAcceptsJoinedChunks() ? FileMethods.COMPRESSED_CHUNK_COUNT : 1;
    return chunkReader.readChunk(
        request.getName(), request.getOffset(), request.getAcceptsCompression() ? chunkCount : 0);
  }

  /** Like {@link #release}, for this replica only. */
  public void releaseLocally(List<String> names) {
    garbageCollector.shortenLeases(names);
    recentPushes.removePushes(names);
  }

  private CompletableFuture<Void> pushToMajority(List<String> names) {
    List<Integer> voters = owner.getVoterNodes();
    FileList request = createFileList(names);
    return recentPushes.joinPush(
        names,
        voters,
        () -> Quorums.awaitMajority(voters, context.localNode(), node -> pushFiles(node, request)));
  }

  private CompletableFuture<Boolean> pushFiles(int node, FileList request) {
    var result = new CompletableFuture<Boolean>();
    pollFetch(node, request, 0, result);
    return result;
  }

  /** Repeats the fetch request for as long as {@code node} answers that it is still downloading. */
  private void pollFetch(
      int node, FileList request, int failureCount, CompletableFuture<Boolean> result) {
    Futures.onCompletion(
        context.transport().call(node, FileMethods.FETCH, request, FETCH_TIMEOUT),
        (progress, failure) -> {
          if (failure == null && progress.getIsComplete()) {
            result.complete(true);
          } else if (failure == null) {
            pollFetch(node, request, failureCount, result);
          } else if (failureCount + 1 < MAX_FETCH_FAILURES) {
            context
                .scheduler()
                .schedule(
                    FETCH_RETRY_DELAY, () -> pollFetch(node, request, failureCount + 1, result));
          } else {
            result.completeExceptionally(
                new FdRepairException(
                    ErrorCode.UNAVAILABLE,
                    "cannot replicate files to node %d: %s".formatted(node, failure.getMessage()),
                    failure));
          }
        });
  }

  private List<String> listFiles() {
    return context.disk().listDirectory(context.directory());
  }

  private List<Integer> getOtherVoters() {
    return owner.getVoterNodes().stream().filter(node -> node != context.localNode()).toList();
  }

  private FileList createFileList(List<String> names) {
    return FileList.newBuilder()
        .setGroup(context.group())
        .setSenderNode(context.localNode())
        .addAllNames(names)
        .build();
  }
}
