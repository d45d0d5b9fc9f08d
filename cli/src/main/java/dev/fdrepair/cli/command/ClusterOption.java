package dev.fdrepair.cli.command;

import com.google.common.base.Strings;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects a cluster directory. */
final class ClusterOption {
  private static final String VARIABLE = "FDREPAIR_CLUSTER";

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      order = 99,
      description = "The directory with the addresses and credentials. Default: $" + VARIABLE + ".")
  @Nullable Path path;

  ClusterDirectory getDirectory() {
    if (path != null) {
      return new ClusterDirectory(path);
    }
    String variable = Strings.nullToEmpty(System.getenv(VARIABLE));
    if (variable.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "pass --cluster DIR or set " + VARIABLE);
    }
    return new ClusterDirectory(Path.of(variable));
  }
}
