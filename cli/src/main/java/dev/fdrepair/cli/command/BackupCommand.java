package dev.fdrepair.cli.command;

import com.google.common.primitives.Booleans;
import dev.fdrepair.cli.result.BackupView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.ClusterBackupStatus;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Backs up all tables, once or on a schedule. */
@Command(
    name = "backup",
    description = {
      "Back up all tables while the cluster runs.",
      "Only the files that no earlier backup at URI has stored are written."
    },
    footer = BackupLocations.FOOTER)
final class BackupCommand extends ClientCommand {
  @Option(names = "--output", paramLabel = "URI", description = BackupLocations.DESCRIPTION)
  @Nullable String uri;

  @Option(
      names = "--every",
      paramLabel = "D",
      description =
          "Have the cluster repeat the backup at this interval, with the nodes' S3 credentials.")
  Duration interval = Duration.ZERO;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Afterwards, delete all but this cluster's latest N backups at URI.")
  @Nullable Integer keepCount;

  @Option(names = "--off", description = "Turn the schedule off.")
  boolean isOff;

  @Option(names = "--status", description = "Show the schedule and the last backup.")
  boolean showsStatus;

  @Option(names = "--abort", description = "Abort the running backup or restore.")
  boolean aborts;

  @Override
  int runCommand(FdRepairClient client) {
    if (Booleans.countTrue(uri != null, isOff, showsStatus, aborts) != 1
        || (uri == null && (keepCount != null || !interval.isZero()))) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "pass one of --output URI [--every D] [--keep N], --off, --status and --abort");
    }
    BackupClient backups = client.getBackupClient();
    if (uri != null) {
      createBackup(backups, BackupLocations.parseLocation(uri));
    } else if (aborts) {
      boolean wasRunning = backups.abortJob();
      terminal.printResult(
          Map.of("aborted", wasRunning),
          wasRunning ? "Aborted." : "No backup or restore is running.");
    } else {
      if (isOff) {
        backups.setSchedule(BackupSchedule.getDefaultInstance());
      }
      ClusterBackupStatus status = backups.getStatus();
      terminal.printResult(BackupView.toStatusJson(status), BackupView.formatStatus(status));
    }
    return ExitCodes.SUCCESS;
  }

  /** The schedule starts only after one backup has shown that the nodes can write it. */
  private void createBackup(BackupClient backups, BackupLocation location) {
    if (keepCount != null && keepCount < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected --keep of at least 1, but got " + keepCount);
    }
    BackupSchedule schedule =
        BackupSchedule.newBuilder()
            .setLocation(location.toBuilder().clearS3Credentials())
            .setOptions(BackupOptions.newBuilder().setKeepCount(keepCount == null ? 0 : keepCount))
            .setIntervalMillis(interval.toMillis())
            .build();
    BackupJobStatus status =
        backups.createBackup(
            interval.isZero() ? location : schedule.getLocation(),
            schedule.getOptions(),
            progress -> terminal.printProgress(BackupView.formatProgress(progress)));
    String text = BackupView.formatBackup(status);
    if (!interval.isZero()) {
      backups.setSchedule(schedule);
      text += "\n" + BackupView.formatSchedule(schedule);
    }
    terminal.printResult(BackupView.toJobJson(status), text);
  }
}
