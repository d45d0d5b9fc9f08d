package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ScratchDirectoryTest {
  @Test
  void storesIntsOutsideTheHeapAndLeavesNoFile(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("left-by-a-crash"), "x");
    int[] values = IntStream.range(-5, 100_000).toArray();

    IntBuffer stored =
        new ScratchDirectory(new FileSystemDisk(), directory).storeInts(values, 70_000);

    assertThat(stored.isDirect()).isTrue();
    assertThat(stored.mismatch(IntBuffer.wrap(values, 0, 70_000))).isEqualTo(-1);
    assertThat(directory).isEmptyDirectory();
  }
}
