package dev.fdrepair.server.files;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.fdrepair.server.files.proto.Chunk;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Keeps a compressed chunk from its first request until its second, because a group's two followers
 * download a new file at about the same time. One instance serves a node. Thread-safe.
 */
final class CompressedChunkCache {
  private static final int HEAP_DIVISOR = 128;

  private final Cache<Key, Chunk> chunks;

  record Key(Path file, long offset, int chunkCount) {}

  CompressedChunkCache(long heapBytes) {
    chunks =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(heapBytes / HEAP_DIVISOR)
            .<Key, Chunk>weigher((_, chunk) -> chunk.getData().size())
            .build();
  }

  /** Removes and returns the cached chunk, or else returns the result of {@code reader}. */
  Chunk takeChunk(Key key, Supplier<Chunk> reader) {
    Chunk chunk = chunks.asMap().remove(key);
    if (chunk == null) {
      chunk = reader.get();
      if (chunk.getIsCompressed()) {
        chunks.put(key, chunk);
      }
    }
    return chunk;
  }

  void removeFile(Path file) {
    chunks.asMap().keySet().removeIf(key -> key.file().equals(file));
  }
}
