package dev.fdrepair.cli.result;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.fdrepair.cli.terminal.Quantities;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.cli.terminal.TextTable;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.ClusterBackupStatus;
import dev.fdrepair.client.backup.proto.TableSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text and the JSON of backups and restores. */
public final class BackupView {
  private static final List<String> BYTE_UNITS = List.of("kB", "MB", "GB", "TB");

  private BackupView() {}

  public record TableJson(String name, long version, long bytes) {}

  public record BackupJson(
      String id,
      @Nullable String time,
      String clusterId,
      int shards,
      List<TableJson> tables,
      long bytes,
      long newBytes,
      @Nullable String problem) {}

  public record JobJson(
      String backup,
      @JsonUnwrapped BackupJson summary,
      long transferredBytes,
      int deletedBackups,
      double seconds) {}

  public record StatusJson(
      @Nullable String output,
      double everySeconds,
      int keep,
      @Nullable String lastBackupTime,
      @Nullable String lastError) {}

  public static BackupJson toJson(BackupSummary backup) {
    return new BackupJson(
        backup.getId(),
        formatOptionalTime(backup.getTimeMillis()),
        backup.getClusterId(),
        backup.getShardCount(),
        Lists.transform(
            backup.getTablesList(),
            table -> new TableJson(table.getName(), table.getVersion(), table.getByteCount())),
        countBytes(backup),
        backup.getNewBytes(),
        Strings.emptyToNull(backup.getProblem()));
  }

  public static JobJson toJobJson(BackupJobStatus status) {
    return new JobJson(
        status.getSummary().getId(),
        toJson(status.getSummary()),
        status.getTransferredBytes(),
        status.getDeletedBackupCount(),
        status.getSeconds());
  }

  public static StatusJson toStatusJson(ClusterBackupStatus status) {
    BackupSchedule schedule = status.getSchedule();
    return new StatusJson(
        Strings.emptyToNull(schedule.getLocation().getUri()),
        schedule.getIntervalMillis() / 1e3,
        schedule.getOptions().getKeepCount(),
        formatOptionalTime(status.getLastBackupTimeMillis()),
        Strings.emptyToNull(status.getLastError()));
  }

  public static String formatProgress(BackupJobStatus status) {
    return status.getPhase() + " (" + formatBytes(status.getTransferredBytes()) + " so far)";
  }

  public static String formatBackup(BackupJobStatus status) {
    BackupSummary backup = status.getSummary();
    String text =
        "Backup %s has %s with %s, of which %s are new. It took %s."
            .formatted(
                backup.getId(),
                TerminalText.formatCount(backup.getTablesCount(), "table"),
                formatBytes(countBytes(backup)),
                formatBytes(backup.getNewBytes()),
                TerminalText.formatSeconds(status.getSeconds()));
    return status.getDeletedBackupCount() == 0
        ? text
        : text
            + " Deleted "
            + TerminalText.formatCount(status.getDeletedBackupCount(), "old backup")
            + ".";
  }

  public static String formatRestore(BackupJobStatus status) {
    BackupSummary backup = status.getSummary();
    return TerminalText.escapeControls(
        "Restored %s as of %s from backup %s in %s."
            .formatted(
                backup.getTablesCount() == 0 ? "no table" : joinTableNames(backup),
                TerminalText.formatTime(backup.getTimeMillis()),
                backup.getId(),
                TerminalText.formatSeconds(status.getSeconds())));
  }

  public static String formatList(List<BackupSummary> backups) {
    var table = new TextTable("BACKUP", "TIME", "SHARDS", "SIZE", "NEW", "TABLES");
    for (BackupSummary backup : backups) {
      table.addRow(
          backup.getId(),
          Strings.nullToEmpty(formatOptionalTime(backup.getTimeMillis())),
          (long) backup.getShardCount(),
          formatBytes(countBytes(backup)),
          formatBytes(backup.getNewBytes()),
          backup.getProblem().isEmpty()
              ? joinTableNames(backup)
              : "UNUSABLE: " + backup.getProblem());
    }
    return table.toString();
  }

  public static String formatSchedule(BackupSchedule schedule) {
    if (schedule.getIntervalMillis() == 0) {
      return "Scheduled backups are off.";
    }
    int keepCount = schedule.getOptions().getKeepCount();
    return TerminalText.escapeControls(
        "The cluster writes a backup to %s every %s, and keeps %s."
            .formatted(
                schedule.getLocation().getUri(),
                Quantities.formatDuration(Duration.ofMillis(schedule.getIntervalMillis())),
                keepCount == 0 ? "all" : "the latest " + keepCount));
  }

  public static String formatStatus(ClusterBackupStatus status) {
    List<String> lines = new ArrayList<>(List.of(formatSchedule(status.getSchedule())));
    lines.add(
        status.getLastBackupTimeMillis() == 0
            ? "The cluster has written no backup."
            : "The last backup is of "
                + TerminalText.formatTime(status.getLastBackupTimeMillis())
                + ".");
    if (!status.getLastError().isEmpty()) {
      lines.add("The last attempt failed: " + status.getLastError());
    }
    return TerminalText.joinLines(lines);
  }

  /** Returns text such as "12.3 MB". The units are powers of 1,000. */
  public static String formatBytes(long byteCount) {
    double size = byteCount / 1e3;
    int unit = 0;
    while (size >= 1e3 && unit < BYTE_UNITS.size() - 1) {
      size /= 1e3;
      unit++;
    }
    return String.format(Locale.ROOT, "%.1f %s", size, BYTE_UNITS.get(unit));
  }

  private static long countBytes(BackupSummary backup) {
    return backup.getTablesList().stream().mapToLong(TableSummary::getByteCount).sum();
  }

  private static String joinTableNames(BackupSummary backup) {
    return String.join(", ", Lists.transform(backup.getTablesList(), TableSummary::getName));
  }

  private static @Nullable String formatOptionalTime(long timeMillis) {
    return timeMillis == 0 ? null : TerminalText.formatTime(timeMillis);
  }
}
