package dev.fdrepair.distribution;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ListValue;
import com.google.protobuf.Value;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.server.NodeProcess;
import dev.fdrepair.server.raft.log.FrameFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    copyFiles(dataDirectory, backupDirectory);
    runNode();
  }

  @Test
  void backupOverALaterStateIsRefusedAtEveryStart() throws IOException {
    copyFiles(backupDirectory, dataDirectory);

    assertRefusal();
    assertRefusal();
  }

  @Test
  void backupOfAnEarlierReleaseOverALaterStateIsRefused() throws IOException {
    writeEarlierFormatVersion(dataDirectory);

    assertRefusal();
  }

  @Test
  void backupThatWasCopiedOverAnEarlierBackupStarts() throws IOException {
    copyFiles(dataDirectory, backupDirectory);
    copyFiles(backupDirectory, dataDirectory);

    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"shard-map", "timeline-*"})
  void corruptHistoryDoesNotPreventAStart(String fileGlob) throws IOException {
    Files.writeString(findFile(dataDirectory, fileGlob), "corrupt");

    assertThatCode(this::runNode).doesNotThrowAnyException();
    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  @Test
  void backupOverAReplacedDiskIsRefused() throws IOException {
    clearDataDirectory();
    runNode();
    copyFiles(backupDirectory, dataDirectory);

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mixOfTwoHistoriesOfOneBackupIsRefused(
      boolean isSecondHistoryCopiedLast, @TempDir Path firstHistoryDirectory) throws IOException {
    copyFiles(dataDirectory, firstHistoryDirectory);
    clearDataDirectory();
    copyFiles(backupDirectory, dataDirectory);
    runNode();
    if (isSecondHistoryCopiedLast) {
      copyFiles(dataDirectory, firstHistoryDirectory);
    }
    copyFiles(firstHistoryDirectory, dataDirectory);

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void format7IsRefusedOnlyWithAMarkerAfterItsHistory(long otherMarker) throws IOException {
    Files.delete(findMarkerFile(dataDirectory));
    writeEarlierFormatVersion(dataDirectory);
    new FrameFile(new FileSystemDisk(), dataDirectory.resolve("start-history"))
        .writeMessage(
            ListValue.newBuilder().addValues(Value.newBuilder().setNumberValue(2)).build());
    Files.createFile(dataDirectory.resolve("started-2"));
    Files.createFile(dataDirectory.resolve("started-" + otherMarker));

    if (otherMarker > 2) {
      assertRefusal();
    } else {
      runNode();
      assertThat(dataDirectory).isDirectoryNotContaining("glob:**/start*");
    }
  }

  @Test
  void backupWithACorruptHistoryOverALaterStateIsRefused() throws IOException {
    Files.writeString(backupDirectory.resolve("shard-map"), "corrupt");
    copyFiles(backupDirectory, dataDirectory);

    assertRefusal();
  }

  @Test
  void temporaryMarkerOfACrashedStartIsDeleted() throws IOException {
    Path temporaryFile = Files.createFile(dataDirectory.resolve("timeline-1.tmp"));

    runNode();

    assertThat(temporaryFile).doesNotExist();
  }

  @Test
  void upgradeAfterARollbackInPlaceStartsOnceTheMarkerIsDeleted() throws IOException {
    writeEarlierFormatVersion(dataDirectory);
    assertThatThrownBy(this::runNode)
        .hasMessageContaining("delete the files started-* and timeline-*");

    Files.delete(findMarkerFile(dataDirectory));

    assertThatCode(this::runNode).doesNotThrowAnyException();
    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  private void clearDataDirectory() {
    new FileSystemDisk().deleteRecursively(dataDirectory);
  }

  private void assertRefusal() {
    assertThatThrownBy(this::runNode)
        .hasMessageContaining("mixes a backup with later files")
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
  }

  private void runNode() {
    try (var process = NodeProcess.start(cluster.getDirectory(), 0, dataDirectory, false)) {
      while (!process.getClient().getAdminClient().getClusterStatus().getReady()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
  }

  private static void writeEarlierFormatVersion(Path stateDirectory) throws IOException {
    Path identityFile = stateDirectory.resolve("identity");
    Files.writeString(identityFile, Files.readString(identityFile).replaceFirst("\\d+", "7"));
  }

  private static Path findMarkerFile(Path stateDirectory) throws IOException {
    return findFile(stateDirectory, "timeline-*");
  }

  private static Path findFile(Path stateDirectory, String fileGlob) throws IOException {
    try (var files = Files.newDirectoryStream(stateDirectory, fileGlob)) {
      return files.iterator().next();
    }
  }

  private static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = target.resolve(source.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy, REPLACE_EXISTING);
      }
    }
  }
}
