package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ScratchDirectoryTest {
  @Test
  void storesBytesOutsideTheHeapAndLeavesNoFileOrMapping(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("left-by-a-crash"), "x");
    byte[] bytes = new byte[100_000];
    new SplittableRandom(1).nextBytes(bytes);

    ScratchDirectory.Space space =
        new ScratchDirectory(new FileSystemDisk(), directory).openSpace();
    ByteBuffer stored = space.allocateBytes(70_000).getBytes();
    assertThat(stored).isEqualTo(ByteBuffer.allocate(70_000));
    stored.put(0, bytes, 0, 70_000);

    assertThat(stored).isEqualTo(ByteBuffer.wrap(bytes, 0, 70_000));
    assertThat(stored.isDirect()).isTrue();
    assertThat(directory).isEmptyDirectory();
    assertThatThrownBy(space::verifyChecksum).hasMessageContaining("checksum mismatch");

    space.close();
    assertThatThrownBy(() -> stored.get(0)).isInstanceOf(IllegalStateException.class);
  }
}
