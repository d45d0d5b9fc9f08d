package dev.fdrepair.server.files;

import static dev.fdrepair.server.files.FileMethods.CHUNK_BYTES;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.files.proto.Chunk;
import dev.fdrepair.server.files.proto.ChunkRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The blocking transfer of one file from one node. It leaves the whole file or nothing.
 *
 * @param abortSignal ends the transfer by failing, and never succeeds
 */
record Download(
    FileContext context, String name, int sourceNode, CompletableFuture<Chunk> abortSignal) {
  private static final String PARTIAL_SUFFIX = "~partial";

  /**
   * The chunks in flight, which a node's downloads share. 2 MiB sustain 1 GB/s at a round trip of 2
   * ms. More would only queue in the network, in front of client requests.
   */
  private static final int WINDOW_CHUNKS = 8;

  /** Bounds the dirty pages behind which an fsync of a Raft log can queue. */
  private static final long SYNC_INTERVAL_BYTES = 32L * CHUNK_BYTES;

  /** The space that downloads leave free, so that they cannot stop the Raft logs. */
  private static final long RESERVED_DISK_BYTES = 64 << 20;

  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CHUNK_ATTEMPTS = 3;

  void run() {
    Disk disk = context.disk();
    Chunk firstChunk = awaitChunk(requestChunk(0), 0);
    checkFreeSpace(firstChunk.getFileSize());
    // A random name is distinct from any expired leftover that the garbage collector is deleting.
    String randomName = HexFormat.of().toHexDigits(context.environment().random().nextLong());
    Path partialFile = context.directory().resolve(randomName + PARTIAL_SUFFIX);
    context.nodeDownloadCount().incrementAndGet();
    try (Disk.OutputFile output = disk.createFile(partialFile)) {
      output.append(firstChunk.getData().asReadOnlyByteBuffer());
      copyRemainingChunks(firstChunk.getFileSize(), partialFile, output);
      output.sync();
      new FilePublisher(context).publishFile(partialFile, name);
    } finally {
      context.nodeDownloadCount().decrementAndGet();
      disk.deleteRecursively(partialFile);
    }
  }

  private void copyRemainingChunks(long fileSize, Path file, Disk.OutputFile output) {
    Queue<CompletableFuture<Chunk>> window = new ArrayDeque<>();
    long requestOffset = CHUNK_BYTES;
    for (long offset = CHUNK_BYTES; offset < fileSize; offset += CHUNK_BYTES) {
      while (window.size() < getWindowSize() && requestOffset < fileSize) {
        window.add(requestChunk(requestOffset));
        requestOffset += CHUNK_BYTES;
      }
      output.append(awaitChunk(window.remove(), offset).getData().asReadOnlyByteBuffer());
      if (offset % SYNC_INTERVAL_BYTES == 0) {
        output.sync();
        // A follower rarely reads its files, and they would displace those of the node's leaders.
        context.disk().evictFile(file);
      }
    }
  }

  private int getWindowSize() {
    return FileMethods.isUrgent(name)
        ? WINDOW_CHUNKS
        : Math.ceilDiv(WINDOW_CHUNKS, context.nodeDownloadCount().get());
  }

  private CompletableFuture<Chunk> requestChunk(long offset) {
    ChunkRequest request =
        ChunkRequest.newBuilder().setGroup(context.group()).setName(name).setOffset(offset).build();
    return context
        .transport()
        .call(sourceNode, FileMethods.getReadMethod(name), request, CHUNK_TIMEOUT)
        .applyToEither(abortSignal, Function.identity());
  }

  private Chunk awaitChunk(CompletableFuture<Chunk> firstAttempt, long offset) {
    for (int attempt = 1; ; attempt++) {
      try {
        return context.scheduler().await(attempt == 1 ? firstAttempt : requestChunk(offset));
      } catch (FdRepairException failure) {
        if (!failure.getCode().isRetryable() || attempt == MAX_CHUNK_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  private void checkFreeSpace(long fileSize) {
    long usableBytes = context.disk().getUsableBytes(context.directory());
    if (usableBytes - RESERVED_DISK_BYTES < fileSize) {
      throw new FdRepairException(
          ErrorCode.IO_ERROR,
          "the disk of node %d is full: %s needs %d bytes, and %d of the %d free bytes are reserved"
              .formatted(context.localNode(), name, fileSize, RESERVED_DISK_BYTES, usableBytes));
    }
  }
}
