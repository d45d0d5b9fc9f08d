package dev.fdrepair.server.files;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.server.files.proto.Chunk;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The sending side of a transfer. A file is verified when it is opened, so that corruption does not
 * spread to other replicas. Thread-safe; callers never wait for the disk.
 */
final class ChunkReader {
  private final FileContext context;
  private final FileOwner owner;
  private final Executor readExecutor;
  private final Map<String, CompletableFuture<MemorySegment>> openFiles = new HashMap<>();
  private final Set<String> recentlyReadNames = new HashSet<>();

  ChunkReader(FileContext context, FileOwner owner) {
    this.context = context;
    this.owner = owner;
    this.readExecutor = context.scheduler().createSerialExecutor("read-chunks");
  }

  CompletableFuture<Chunk> readChunk(String name, long offset) {
    return openFile(name)
        .thenApplyAsync(content -> copyChunk(content, offset), readExecutor)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            // The next request verifies the file again.
            closeFile(name);
          }
        });
  }

  synchronized void closeFile(String name) {
    openFiles.remove(name);
  }

  /** Drops the mappings that have not been read since the previous call. */
  synchronized void closeIdleFiles() {
    openFiles.keySet().retainAll(recentlyReadNames);
    recentlyReadNames.clear();
  }

  private synchronized CompletableFuture<MemorySegment> openFile(String name) {
    recentlyReadNames.add(name);
    CompletableFuture<MemorySegment> content = openFiles.get(name);
    if (content == null || content.isCompletedExceptionally()) {
      content = context.scheduler().startTask("verify-file", () -> verifyAndMapFile(name));
      openFiles.put(name, content);
    }
    return content;
  }

  private MemorySegment verifyAndMapFile(String name) {
    Path file = context.resolveName(name);
    if (!context.disk().exists(file)) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND, "node %d has no file %s".formatted(context.localNode(), file));
    }
    owner.verifyFile(name);
    return context.disk().mapFile(file);
  }

  /** Copies the bytes, so that page faults block this executor and not a network thread. */
  private static Chunk copyChunk(MemorySegment content, long offset) {
    long fileSize = content.byteSize();
    if (offset < 0 || offset > fileSize) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected an offset from 0 to %d, but got %d".formatted(fileSize, offset));
    }
    long length = Math.min(FileMethods.CHUNK_BYTES, fileSize - offset);
    byte[] data = content.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE);
    UnreadablePageException.checkPastReads();
    return Chunk.newBuilder()
        .setFileSize(fileSize)
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }
}
