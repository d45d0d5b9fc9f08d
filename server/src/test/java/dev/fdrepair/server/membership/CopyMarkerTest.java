package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyMarkerTest {
  @Test
  void copyDiffersFromItsOriginalUntilItIsMarked(@TempDir Path directory) throws IOException {
    var disk = new FileSystemDisk();
    Path original = Files.createDirectory(directory.resolve("original"));
    Path copy = Files.createDirectory(directory.resolve("copy"));
    new CopyMarker(disk, original).markOriginal();
    for (String name : disk.listDirectory(original)) {
      Files.copy(original.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Path moved = Files.move(original, directory.resolve("moved"));

    assertThat(new CopyMarker(disk, moved).isCopy()).isFalse();
    assertThat(new CopyMarker(disk, copy).isCopy()).isTrue();
    new CopyMarker(disk, copy).markOriginal();
    assertThat(new CopyMarker(disk, copy).isCopy()).isFalse();
  }
}
