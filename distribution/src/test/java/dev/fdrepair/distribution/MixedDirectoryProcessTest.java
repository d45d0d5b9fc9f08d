package dev.fdrepair.distribution;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  private static final String NO_REFUSAL = "Expecting code to raise a throwable";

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
    writeEarlierFormatVersion(dataDirectory);

    assertRefusal();
  }

  @Test
  void backupThatWasCopiedOverAnEarlierBackupStarts() throws IOException {
    copyTopLevelFiles(dataDirectory, backupDirectory);
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  @Test
  void corruptHistoryDoesNotPreventAStart() throws IOException {
    Files.writeString(dataDirectory.resolve("start-history"), "corrupt");

    assertThatCode(this::runNode).doesNotThrowAnyException();
    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  @Test
  void backupOverAReplacedDiskIsRefused() throws IOException {
    clearDataDirectory();
    runNode();
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertRefusal();
  }

  @Test
  void backupThatWasRefreshedAfterADiskReplacementStarts() throws IOException {
    copyTopLevelFiles(dataDirectory, backupDirectory);
    clearDataDirectory();
    runNode();
    copyTopLevelFiles(dataDirectory, backupDirectory);
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mixOfTwoHistoriesOfOneBackupIsRefused(
      boolean isSecondHistoryCopiedLast, @TempDir Path firstHistoryDirectory) throws IOException {
    copyTopLevelFiles(dataDirectory, firstHistoryDirectory);
    Files.delete(findMarkerFile(dataDirectory));
    copyTopLevelFiles(backupDirectory, dataDirectory);
    runNode();
    if (isSecondHistoryCopiedLast) {
      copyTopLevelFiles(dataDirectory, firstHistoryDirectory);
    }
    copyTopLevelFiles(firstHistoryDirectory, dataDirectory);

    assertRefusal();
  }

  /** A directory at the path of the history makes its write fail, as a full disk does. */
  @Test
  void startIsRecordedOnceTheHistoryIsWritable() throws IOException, InterruptedException {
    copyTopLevelFiles(dataDirectory, backupDirectory);
    Path markerFile = findMarkerFile(dataDirectory);
    Path historyFile = dataDirectory.resolve("start-history");
    Files.delete(historyFile);
    Files.createDirectory(historyFile);

    try (var _ = NodeProcess.start(cluster.getDirectory(), 0, dataDirectory, false)) {
      assertThat(markerFile).exists();
      Files.delete(historyFile);
      while (Files.exists(markerFile)) {
        Thread.sleep(10);
      }
    }
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertRefusal();
  }

  @Test
  void backupOverAReplacedDiskWhoseClockWasResetIsRefused() throws IOException {
    clearDataDirectory();
    runNode();
    Files.move(findMarkerFile(dataDirectory), dataDirectory.resolve("started-1"));
    copyTopLevelFiles(backupDirectory, dataDirectory);

    expectFailure(NO_REFUSAL, this::assertRefusal);
  }

  @Test
  void backupOverALaterStateOfAnEarlierReleaseIsRefused() throws IOException {
    for (Path stateDirectory : List.of(backupDirectory, dataDirectory)) {
      Files.delete(findMarkerFile(stateDirectory));
      Files.delete(stateDirectory.resolve("start-history"));
      Files.delete(stateDirectory.resolve("start-history.copy"));
      writeEarlierFormatVersion(stateDirectory);
    }
    copyTopLevelFiles(backupDirectory, dataDirectory);

    expectFailure(NO_REFUSAL, this::assertRefusal);
  }

  @Test
  void backupWithACorruptHistoryOverALaterStateIsRefused() throws IOException {
    Files.writeString(backupDirectory.resolve("start-history"), "corrupt");
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertRefusal();
  }

  @ParameterizedTest
  @ValueSource(strings = {"start-history", "start-history.copy", "start-history*"})
  void refreshedBackupWithACorruptHistoryStarts(String fileGlob) throws IOException {
    copyTopLevelFiles(dataDirectory, backupDirectory);
    try (var files = Files.newDirectoryStream(backupDirectory, fileGlob)) {
      for (Path file : files) {
        Files.writeString(file, "corrupt");
      }
    }
    copyTopLevelFiles(backupDirectory, dataDirectory);

    assertThatCode(this::runNode).doesNotThrowAnyException();
  }

  @Test
  void temporaryMarkerOfACrashedStartIsDeleted() throws IOException {
    Path temporaryFile = Files.createFile(dataDirectory.resolve("started-1.tmp"));

    runNode();

    assertThat(temporaryFile).doesNotExist();
  }

  @Test
  void backupOverARunThatCouldNeverWriteItsMarkerIsRefused() throws IOException {
    copyTopLevelFiles(dataDirectory, backupDirectory);
    Files.delete(dataDirectory.resolve("start-history"));
    Files.createDirectory(dataDirectory.resolve("start-history"));
    runNode();
    copyTopLevelFiles(backupDirectory, dataDirectory);

    expectFailure(NO_REFUSAL, this::assertRefusal);
  }

  @Test
  void upgradeAfterARollbackInPlaceStartsOnceTheMarkerIsDeleted() throws IOException {
    writeEarlierFormatVersion(dataDirectory);
    assertThatThrownBy(this::runNode).hasMessageContaining("delete the files started-*");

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
    NodeProcess.start(cluster.getDirectory(), 0, dataDirectory, false).close();
  }

  private static void writeEarlierFormatVersion(Path stateDirectory) throws IOException {
    Path identityFile = stateDirectory.resolve("identity");
    Files.writeString(identityFile, Files.readString(identityFile).replaceFirst("\\d+", "6"));
  }

  private static Path findMarkerFile(Path stateDirectory) throws IOException {
    try (var markerFiles = Files.newDirectoryStream(stateDirectory, "started-*")) {
      return markerFiles.iterator().next();
    }
  }

  private static void copyTopLevelFiles(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, target.resolve(source.relativize(file)), REPLACE_EXISTING);
      }
    }
  }
}
