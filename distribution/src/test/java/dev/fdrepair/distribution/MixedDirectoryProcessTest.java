package dev.fdrepair.distribution;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Copies one state of a data directory over another. */
@Timeout(120)
class MixedDirectoryProcessTest {
  @TempDir Path directory;
  @TempDir Path backupDirectory;
  private LocalCluster cluster;
  private Path dataDirectory;

  @BeforeEach
  void restartAfterBackup() throws IOException {
    cluster = LocalCluster.create(directory, 1, OptionalInt.empty());
    dataDirectory = cluster.getNode(0).getDataDirectory();
    runNode();
    copyTopLevelFiles(dataDirectory, backupDirectory);
    runNode();
  }

  @Test
  void backupOverALaterStateIsRefusedAtEveryStart() throws IOException {
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertRefusal();
    assertRefusal();
  }

  @Test
  void backupOfAnEarlierReleaseOverALaterStateIsRefused() throws IOException {
    Path identityFile = dataDirectory.resolve("identity");
    Files.writeString(identityFile, Files.readString(identityFile).replaceFirst("\\d+", "6"));

    assertRefusal();
  }

  @Test
  void backupThatWasCopiedOverAnEarlierBackupStarts() throws IOException {
    copyTopLevelFiles(dataDirectory, backupDirectory);
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  @Test
  void corruptCountDoesNotPreventAStart() throws IOException {
    Files.writeString(dataDirectory.resolve("start-count"), "corrupt");

    assertThatCode(this::runNode).doesNotThrowAnyException();
    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  private void assertRefusal() {
    assertThatThrownBy(this::runNode)
        .hasMessageContaining("mixes a backup with later files")
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
  }

  private void runNode() {
    NodeProcess.start(cluster.getDirectory(), 0, dataDirectory, false).close();
  }

  private static void copyTopLevelFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, target.resolve(source.relativize(file)), REPLACE_EXISTING);
      }
    }
  }
}
