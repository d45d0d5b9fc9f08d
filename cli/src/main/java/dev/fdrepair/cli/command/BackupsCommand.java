package dev.fdrepair.cli.command;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.result.BackupView;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.server.backup.BackupRepository;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists the backups at a location. */
@Command(
    name = "backups",
    description = "List the backups at a location. Needs no cluster.",
    footer = BackupLocations.FOOTER)
final class BackupsCommand implements Callable<Integer> {
  @Option(
      names = "--input",
      paramLabel = "URI",
      required = true,
      description = "A directory, or s3://BUCKET/PREFIX.")
  String uri;

  @Option(
      names = "--verify",
      description =
          "Read all objects and verify their checksums. Exits with 2 if any is damaged, or if there is no backup.")
  boolean verifies;

  /** Accepted so that a script can pass it to every command. */
  @Option(names = "--cluster", hidden = true)
  @Nullable String unusedCluster;

  @Mixin Terminal terminal;

  private long verifiedBytes;

  @Override
  public Integer call() {
    try (var repository = new BackupRepository(BackupLocations.parseLocation(uri))) {
      List<BackupSummary> backups =
          verifies ? repository.verifyBackups(this::reportProgress) : repository.listBackups();
      terminal.printResult(
          Map.of("backups", Lists.transform(backups, BackupView::toJson)),
          backups.isEmpty() ? "No backups." : BackupView.formatList(backups));
      return verifies
              && (backups.isEmpty()
                  || backups.stream().anyMatch(backup -> !backup.getProblem().isEmpty()))
          ? ExitCodes.BAD_INPUT
          : ExitCodes.SUCCESS;
    }
  }

  private void reportProgress(long byteCount) {
    verifiedBytes += byteCount;
    terminal.printProgress("verified " + BackupView.formatBytes(verifiedBytes));
  }
}
