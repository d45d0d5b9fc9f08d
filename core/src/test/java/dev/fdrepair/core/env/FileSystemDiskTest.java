package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDiskTest {
  @Test
  void failedLookupIsAnErrorAndNotAMissingFile(@TempDir Path directory) throws IOException {
    var disk = new FileSystemDisk();
    Path cyclicLink = Files.createSymbolicLink(directory.resolve("link"), Path.of("link"));

    assertThat(disk.exists(directory)).isTrue();
    assertThat(disk.exists(directory.resolve("missing/file"))).isFalse();
    assertThatThrownBy(() -> disk.exists(cyclicLink)).isInstanceOf(UncheckedIOException.class);
  }
}
