package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.OptionalInt;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Starts one cluster of three processes for all test classes that register this extension. */
final class SharedCluster implements BeforeAllCallback {
  private ClusterDirectory directory;

  private record RunningCluster(LocalCluster cluster) implements AutoCloseable {
    static RunningCluster start() {
      try {
        return new RunningCluster(startCluster(Files.createTempDirectory("fdrepair-sql")));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    @Override
    public void close() throws IOException {
      cluster.kill();
      MoreFiles.deleteRecursively(cluster.getDirectory().path());
    }
  }

  static LocalCluster startCluster(Path path) {
    LocalCluster cluster = LocalCluster.create(path, 3, OptionalInt.empty());
    cluster.start(NodeOptions.TEMPORARY.withHeapBytes(256L << 20));
    return cluster;
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    directory =
        context
            .getRoot()
            .getStore(ExtensionContext.Namespace.GLOBAL)
            .computeIfAbsent(
                RunningCluster.class, _ -> RunningCluster.start(), RunningCluster.class)
            .cluster()
            .getDirectory();
  }

  ClusterDirectory getDirectory() {
    return directory;
  }

  SqlClient connect(int nodeId, Role role) throws SQLException {
    return SqlClient.connect(directory, nodeId, role);
  }

  /** Creates a table of three rows, in which a repair changes the city of row 3 to Boston. */
  void createDirtyTable(String table) throws SQLException, IOException {
    try (SqlClient sql = connect(0, Role.ADMIN);
        var client = FdRepairClient.connect(directory.path(), Role.ADMIN)) {
      sql.execute("CREATE TABLE " + table + " (id text PRIMARY KEY, zip text, city text)");
      sql.copyIn(
          "COPY " + table + " FROM STDIN CSV", "1,02134,Boston\n2,02134,Boston\n3,02134,Bostn\n");
      client.getAdminClient().setRules(table, "zip -> city\n");
    }
  }

  void undoLoad(String table, int load) {
    try (var client = FdRepairClient.connect(directory.path(), Role.ADMIN)) {
      int pass = client.getPassClient().startLoadUndo(table, load, "", /* isDryRun= */ false);
      assertThat(client.getPassClient().awaitPass(table, pass, _ -> {}).getState())
          .isEqualTo(Pass.State.COMMITTED);
    }
  }

  void repairTable(String table) {
    try (var client = FdRepairClient.connect(directory.path(), Role.ADMIN)) {
      assertThat(
              client
                  .getPassClient()
                  .repairTable(table, PassOptions.getDefaultInstance())
                  .getState())
          .isEqualTo(Pass.State.COMMITTED);
    }
  }
}
