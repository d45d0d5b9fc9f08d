package dev.fdrepair.cli.cluster;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import java.util.stream.Stream;

/** Connects with the most privileged role whose password a cluster directory holds. */
public final class Clients {
  private Clients() {}

  public static FdRepairClient connect(ClusterDirectory directory) {
    return FdRepairClient.connect(directory.path(), selectRole(directory));
  }

  public static Role selectRole(ClusterDirectory directory) {
    return Stream.of(Role.ADMIN, Role.WRITER)
        .filter(directory::hasPassword)
        .findFirst()
        .orElse(Role.READER);
  }
}
