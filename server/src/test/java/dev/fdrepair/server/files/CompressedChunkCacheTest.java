package dev.fdrepair.server.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.server.files.proto.Chunk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressedChunkCacheTest {
  private static final int CHUNK_BYTES = 100;

  /** It holds two chunks. */
  private final CompressedChunkCache cache = new CompressedChunkCache(2 * CHUNK_BYTES * 128);

  private final List<String> reads = new ArrayList<>();

  @Test
  void twoRequestsShareOneRead() {
    for (int request = 0; request < 3; request++) {
      takeChunk("a", 0);
      takeChunk("b", 0);
    }
    takeChunk("a", 1);

    assertThat(reads).containsExactly("a0", "b0", "a0", "b0", "a1");
  }

  @Test
  void oldestChunksAndThoseOfARemovedFileAreReadAgain() {
    takeChunk("a", 0);
    takeChunk("b", 0);
    takeChunk("c", 0);
    cache.removeFile(Path.of("b"));
    reads.clear();

    List.of("c", "b", "a").forEach(name -> takeChunk(name, 0));

    assertThat(reads).containsExactly("b0", "a0");
  }

  private void takeChunk(String name, long offset) {
    ByteString data = ByteString.copyFromUtf8((name + offset).repeat(CHUNK_BYTES / 2));
    Chunk chunk =
        cache.takeChunk(
            new CompressedChunkCache.Key(Path.of(name), offset, 1),
            () -> {
              reads.add(name + offset);
              return Chunk.newBuilder().setIsCompressed(true).setData(data).build();
            });
    assertThat(chunk.getData()).isEqualTo(data);
  }
}
