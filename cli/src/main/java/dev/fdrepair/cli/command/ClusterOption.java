package dev.fdrepair.cli.command;

import com.google.common.base.Strings;
import dev.fdrepair.cli.cluster.Clients;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.rpc.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects a cluster directory. */
public final class ClusterOption {
  private static final String VARIABLE = "FDREPAIR_CLUSTER";

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      order = 99,
      description = "The directory with the addresses and credentials. Default: $" + VARIABLE + ".")
  @Nullable Path path;

  /** Connects, or for a stopped local cluster, fails without waiting for a request to time out. */
  public FdRepairClient connect() {
    if (isStopped()) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the cluster in " + getDirectory().path() + " is stopped; run `fdrepair cluster start`");
    }
    return Clients.connect(getDirectory());
  }

  boolean isStopped() {
    return LocalCluster.open(getDirectory().path()).isStopped();
  }

  public ClusterDirectory getDirectory() {
    Path directory = resolvePath();
    if (Files.isRegularFile(directory)) {
      throw FileErrors.createError(directory, "expected a cluster directory, but got a file");
    }
    var cluster = new ClusterDirectory(directory);
    cluster.migratePgpass();
    return cluster;
  }

  private Path resolvePath() {
    if (path != null) {
      return path;
    }
    String variable = Strings.nullToEmpty(System.getenv(VARIABLE));
    if (variable.isEmpty()) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "pass --cluster DIR or set " + VARIABLE);
    }
    return Path.of(variable);
  }
}
