package dev.fdrepair.testkit.scenario;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.server.backup.BackupRepository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A real directory as the location of the backups of simulated clusters. */
record BackupDirectory(Path path) {
  BackupLocation getLocation() {
    return BackupLocation.newBuilder().setUri(path.toString()).build();
  }

  @CanIgnoreReturnValue
  BackupSummary createBackup(ClusterFixture fixture, int keepCount) {
    BackupOptions options = BackupOptions.newBuilder().setKeepCount(keepCount).build();
    return fixture
        .client
        .getBackupClient()
        .createBackup(getLocation(), options, _ -> {})
        .getSummary();
  }

  void restoreBackup(ClusterFixture fixture, RestoreOptions.Builder options) {
    fixture.client.getBackupClient().restoreBackup(getLocation(), options.build(), _ -> {});
  }

  List<BackupSummary> verifyBackups() {
    try (var repository = new BackupRepository(getLocation())) {
      return repository.verifyBackups(_ -> {});
    }
  }

  Path getManifestFile(BackupSummary backup) {
    return path.resolve("backups").resolve(backup.getId() + ".backup");
  }

  List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(path)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
