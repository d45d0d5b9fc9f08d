package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDiskTest {
  /** The directory's creator may have been killed before the fsync. */
  @Test
  void existingDirectoryIsMadeDurable(@TempDir Path parent) throws IOException {
    Path directory = Files.createDirectory(parent.resolve("existing"));
    Path eventFile = parent.resolve("events.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new FileSystemDisk().createDirectories(directory);
      recording.dump(eventFile);
    }

    assertThat(RecordingFile.readAllEvents(eventFile))
        .map(event -> event.getString("path"))
        .contains(parent.toString());
  }

  /** Only a descriptor that was open during another writer's failed fsync reports that failure. */
  @Test
  void directoryIsSyncedThroughItsOriginalDescriptor(@TempDir Path parent) throws IOException {
    Path directory = Files.createDirectory(parent.resolve("original"));

    try (Disk.Directory handle = new FileSystemDisk().openDirectory(directory)) {
      Files.move(directory, parent.resolve("renamed"));
      assertThatCode(handle::sync).doesNotThrowAnyException();
    }
  }

  @Test
  void failedLookupIsAnErrorAndNotAMissingFile(@TempDir Path directory) throws IOException {
    var disk = new FileSystemDisk();
    Path cyclicLink = Files.createSymbolicLink(directory.resolve("link"), Path.of("link"));

    assertThat(disk.exists(directory)).isTrue();
    assertThat(disk.exists(directory.resolve("missing/file"))).isFalse();
    assertThatThrownBy(() -> disk.exists(cyclicLink)).isInstanceOf(UncheckedIOException.class);
  }
}
