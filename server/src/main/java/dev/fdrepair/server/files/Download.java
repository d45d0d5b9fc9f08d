package dev.fdrepair.server.files;

import static dev.fdrepair.server.files.FileMethods.CHUNK_BYTES;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.ZstdFrames;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.server.files.proto.Chunk;
import dev.fdrepair.server.files.proto.ChunkRequest;
import dev.fdrepair.storage.file.FileKind;
import java.nio.ByteBuffer;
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
    FileContext context, String name, Source source, CompletableFuture<Chunk> abortSignal) {
  private static final String PARTIAL_SUFFIX = "~partial";

  /** Bounds the dirty pages behind which an fsync of a Raft log can queue. */
  private static final long SYNC_INTERVAL_BYTES = 64L * CHUNK_BYTES;

  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CHUNK_ATTEMPTS = 3;

  /** Requests the chunk of the file at {@code offset}. */
  @FunctionalInterface
  interface Source {
    CompletableFuture<Chunk> requestChunk(long offset, Duration timeout);
  }

  /** Returns the download of a file of {@code sourceGroup}. */
  static Download fromReplica(
      FileContext context,
      String name,
      int sourceGroup,
      int sourceNode,
      CompletableFuture<Chunk> abortSignal) {
    var request =
        ChunkRequest.newBuilder()
            .setGroup(sourceGroup)
            .setName(name)
            .setAcceptsCompression(context.acceptsCompression())
            .setAcceptsJoinedChunks(true);
    Method<ChunkRequest, Chunk> method = FileMethods.getReadMethod(name);
    Source source =
        (offset, timeout) ->
            context
                .transport()
                .call(sourceNode, method, request.setOffset(offset).build(), timeout);
    return new Download(context, name, source, abortSignal);
  }

  void run() {
    Disk disk = context.disk();
    Chunk firstChunk = awaitChunk(requestChunk(0), 0);
    checkFreeSpace(firstChunk.getFileSize());
    // A random name is distinct from any expired leftover that the garbage collector is deleting.
    String randomName = HexFormat.of().toHexDigits(context.environment().random().nextLong());
    Path partialFile = context.directory().resolve(randomName + PARTIAL_SUFFIX);
    try (Disk.OutputFile output = disk.createFile(partialFile)) {
      ByteBuffer firstBytes = decodeChunk(firstChunk);
      int responseBytes = Math.max(CHUNK_BYTES, firstBytes.remaining());
      output.append(checkLength(firstBytes, Math.min(responseBytes, firstChunk.getFileSize())));
      copyRemainingChunks(firstChunk.getFileSize(), responseBytes, partialFile, output);
      output.sync();
      new FilePublisher(context).publishFile(partialFile, name);
    } finally {
      disk.deleteRecursively(partialFile);
    }
  }

  /** Each response but the last has the {@code responseBytes} of the first. */
  private void copyRemainingChunks(
      long fileSize, int responseBytes, Path file, Disk.OutputFile output) {
    var window = new TransferWindow();
    Queue<CompletableFuture<Chunk>> requests = new ArrayDeque<>();
    long requestOffset = responseBytes;
    for (long offset = responseBytes; offset < fileSize; offset += responseBytes) {
      while ((long) requests.size() * responseBytes < (long) window.getChunkCount() * CHUNK_BYTES
          && requestOffset < fileSize) {
        requests.add(requestTimedChunk(requestOffset, window));
        requestOffset += responseBytes;
      }
      ByteBuffer bytes = decodeChunk(awaitChunk(requests.remove(), offset));
      output.append(checkLength(bytes, Math.min(responseBytes, fileSize - offset)));
      if (offset % SYNC_INTERVAL_BYTES < responseBytes) {
        // Other writers share the free space.
        checkFreeSpace(Math.max(0, fileSize - offset - responseBytes));
        output.sync();
        // A follower rarely reads its files, and they would displace those of the node's leaders.
        context.disk().evictFile(file);
      }
    }
  }

  /** A source that restarts with another release can change the length of its responses. */
  private ByteBuffer checkLength(ByteBuffer bytes, long expectedLength) {
    if (bytes.remaining() != expectedLength) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "expected %d bytes of %s, but got %d".formatted(expectedLength, name, bytes.remaining()));
    }
    return bytes;
  }

  private static ByteBuffer decodeChunk(Chunk chunk) {
    return chunk.getIsCompressed()
        ? ByteBuffer.wrap(ZstdFrames.decompressFrame(chunk.getData().toByteArray()))
        : chunk.getData().asReadOnlyByteBuffer();
  }

  private CompletableFuture<Chunk> requestTimedChunk(long offset, TransferWindow window) {
    long startNanos = context.scheduler().getNanoTime();
    return requestChunk(offset)
        .thenApply(chunk -> {
          window.recordLatency(context.scheduler().getNanoTime() - startNanos);
          return chunk;
        });
  }

  private CompletableFuture<Chunk> requestChunk(long offset) {
    return source
        .requestChunk(offset, CHUNK_TIMEOUT)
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

  private void checkFreeSpace(long byteCount) {
    if (FileKind.keepsDiskReserve(name)) {
      DiskReserve.checkFreeSpace(
          context.disk(), context.directory(), "node " + context.localNode(), byteCount);
    }
  }
}
