package dev.fdrepair.server.files;

import static dev.fdrepair.server.files.FileMethods.CHUNK_BYTES;

import com.google.common.collect.Sets;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.ZstdFrames;
import dev.fdrepair.server.files.proto.Chunk;
import dev.fdrepair.storage.file.FileKind;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The sending side of a transfer. A file is verified when it is opened, and each chunk is compared
 * with what was verified, so that corruption does not spread to other replicas. Thread-safe;
 * callers never wait for the disk.
 */
final class ChunkReader {
  /** A larger segment has symbol tables, and zstd then saves only a tenth. */
  private static final long MAX_COMPRESSED_SEGMENT_BYTES = 12 << 20;

  private final FileContext context;
  private final CompressedChunkCache cache;
  private final Consumer<String> verifier;
  private final Consumer<String> missingFileListener;
  private final Executor readExecutor;
  private final Executor urgentReadExecutor;
  private final Map<String, CompletableFuture<int[]>> openFiles = new HashMap<>();
  private final Set<String> recentlyReadNames = new HashSet<>();

  /** See {@link FileOwner#verifyFile} and {@link FileOwner#reportMissingFile}. */
  ChunkReader(
      FileContext context,
      CompressedChunkCache cache,
      Consumer<String> verifier,
      Consumer<String> missingFileListener) {
    this.context = context;
    this.cache = cache;
    this.verifier = verifier;
    this.missingFileListener = missingFileListener;
    this.readExecutor = context.scheduler().createBackgroundExecutor("read-chunks");
    this.urgentReadExecutor = context.scheduler().createSerialExecutor("read-urgent-chunks");
  }

  /**
   * Yields the bytes from {@code offset} on.
   *
   * @param compressedChunkCount the number of chunks in a compressed response, or 0 for no
   *     compression
   */
  CompletableFuture<Chunk> readChunk(String name, long offset, int compressedChunkCount) {
    return openFile(name)
        .thenApplyAsync(
            checksums ->
                cache.takeChunk(
                    new CompressedChunkCache.Key(
                        context.resolveName(name), offset, compressedChunkCount),
                    () -> readVerifiedChunk(name, offset, checksums, compressedChunkCount)),
            FileMethods.isUrgent(name) ? urgentReadExecutor : readExecutor)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            // The next request verifies the file again.
            closeFile(name);
          }
        });
  }

  synchronized void closeFile(String name) {
    if (openFiles.remove(name) != null && FileContext.isValidName(name)) {
      cache.removeFile(context.resolveName(name));
    }
  }

  /**
   * Drops the checksums and chunks of the files that have not been read since the previous call.
   */
  synchronized void closeIdleFiles() {
    Sets.difference(openFiles.keySet(), recentlyReadNames).immutableCopy().forEach(this::closeFile);
    recentlyReadNames.clear();
  }

  private synchronized CompletableFuture<int[]> openFile(String name) {
    recentlyReadNames.add(name);
    CompletableFuture<int[]> checksums = openFiles.get(name);
    if (checksums == null || checksums.isCompletedExceptionally()) {
      checksums = context.startTransferTask("verify-file", name, () -> verifyFile(name));
      openFiles.put(name, checksums);
    }
    return checksums;
  }

  /**
   * Returns the checksum of each chunk. They are computed first, so the verification covers them.
   */
  private int[] verifyFile(String name) {
    Path file = context.resolveName(name);
    if (!context.disk().exists(file)) {
      missingFileListener.accept(name);
      throw new FdRepairException(
          ErrorCode.NOT_FOUND, "node %d has no file %s".formatted(context.localNode(), file));
    }
    int[] checksums;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment content = context.disk().mapFile(file, arena);
      checksums = new int[(int) (content.byteSize() / CHUNK_BYTES) + 1];
      byte[] buffer = new byte[(int) Math.min(CHUNK_BYTES, content.byteSize())];
      Arrays.setAll(checksums, index -> copyChunk(content, (long) index * CHUNK_BYTES, buffer, 0));
    } finally {
      verifier.accept(name);
    }
    return checksums;
  }

  /** Copies the bytes, so that page faults block this executor and not a network thread. */
  private Chunk readVerifiedChunk(
      String name, long offset, int[] checksums, int compressedChunkCount) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment content = context.disk().mapFile(context.resolveName(name), arena);
      long fileSize = content.byteSize();
      if (offset < 0 || offset > fileSize || offset % CHUNK_BYTES != 0) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "expected a multiple of %d from 0 to %d as the offset, but got %d"
                .formatted(CHUNK_BYTES, fileSize, offset));
      }
      boolean isCompressed =
          compressedChunkCount > 0
              && isCompressible(name, fileSize)
              && ZstdFrames.hasNativeLibrary();
      long maxLength = (long) CHUNK_BYTES * (isCompressed ? compressedChunkCount : 1);
      byte[] data = new byte[(int) Math.min(maxLength, fileSize - offset)];
      int start = 0;
      do {
        if (fileSize / CHUNK_BYTES + 1 != checksums.length
            || copyChunk(content, offset + start, data, start)
                != checksums[(int) ((offset + start) / CHUNK_BYTES)]) {
          throw new FdRepairException(
              ErrorCode.CORRUPT_DATA,
              "%s has changed at offset %d on node %d"
                  .formatted(name, offset + start, context.localNode()));
        }
        start += CHUNK_BYTES;
      } while (start < data.length);
      return Chunk.newBuilder()
          .setFileSize(fileSize)
          .setIsCompressed(isCompressed)
          .setData(
              UnsafeByteOperations.unsafeWrap(
                  isCompressed ? ZstdFrames.compressBytes(data, data.length) : data))
          .build();
    }
  }

  private static boolean isCompressible(String name, long fileSize) {
    return FileKind.PATCH.matchesName(name)
        || (FileKind.SEGMENT.matchesName(name) && fileSize <= MAX_COMPRESSED_SEGMENT_BYTES);
  }

  /** Returns the checksum of the copy. */
  private static int copyChunk(
      MemorySegment content, long offset, byte[] target, int targetOffset) {
    int length = (int) Math.min(CHUNK_BYTES, content.byteSize() - offset);
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, target, targetOffset, length);
    UnreadablePageException.checkPastReads();
    var checksum = new CRC32C();
    checksum.update(target, targetOffset, length);
    return (int) checksum.getValue();
  }
}
