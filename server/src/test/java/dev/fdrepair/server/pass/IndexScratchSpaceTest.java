package dev.fdrepair.server.pass;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchDirectory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexScratchSpaceTest {
  private static final int BUFFER_BYTES = 100_000;

  @AutoClose private final Environment environment = Environment.createReal();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 70_000, BUFFER_BYTES - 1})
  void flippedBitFailsTheChecksum(int offset) {
    try (var space =
        new IndexScratchSpace(
            new ScratchDirectory(environment.disk(), directory.resolve("scratch")).openSpace())) {
      space.allocateBytes(BUFFER_BYTES).putLong(42);
      ByteBuffer secondBuffer = space.allocateBytes(BUFFER_BYTES);
      space.recordChecksum();
      space.verifyChecksum();

      secondBuffer.put(offset, (byte) 1);

      assertThatThrownBy(space::verifyChecksum).hasMessageContaining("checksum mismatch");
    }
  }
}
