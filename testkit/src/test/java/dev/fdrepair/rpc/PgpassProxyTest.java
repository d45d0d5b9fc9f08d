package dev.fdrepair.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves a node in a directory whose {@code pgpass} also lists a proxy for every role. */
class PgpassProxyTest {
  private ClusterDirectory cluster;
  private Path pgpassFile;
  private String expectedText;

  @BeforeEach
  void createCluster(@TempDir Path path) throws IOException {
    cluster =
        ClusterDirectory.create(path, List.of(new NodeConfig(NodeAddress.parse("db1:7400"), "")));
    pgpassFile = path.resolve("pgpass");
    String nodeLines = Files.readString(pgpassFile);
    String text = nodeLines + nodeLines.replace("db1:", "proxy:");
    Files.writeString(pgpassFile, text);
    expectedText = text.replace("db1:", "db2:");
  }

  @Test
  void replacedNodeKeepsTheProxyLines() {
    cluster.writeConfig(cluster.readConfig().withAddress(0, NodeAddress.parse("db2:7400")));

    assertThat(pgpassFile).hasContent(expectedText);
  }

  @Test
  void editedAddressKeepsTheProxyLines() throws IOException {
    Path configFile = cluster.path().resolve("cluster.properties");
    Files.writeString(configFile, Files.readString(configFile).replace("node.0=db1", "node.0=db2"));

    cluster.migratePgpass();

    assertThat(pgpassFile).hasContent(expectedText);
  }
}
