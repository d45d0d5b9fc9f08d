package dev.fdrepair.distribution;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.server.NodeProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitialHostProcessTest {
  @Test
  void nodeRefusesHostsThatChangeThePlacement(@TempDir Path path) {
    ClusterDirectory cluster = LocalCluster.create(path, 6, OptionalInt.empty()).getDirectory();
    runNode(cluster, List.of("a", "a", "b", "b", "c", "c"));

    assertThatThrownBy(() -> runNode(cluster, List.of("a", "a", "b", "d", "c", "c")))
        .hasMessageContaining("initial_host")
        .hasMessageContaining("start the node with an empty one");

    runNode(cluster, List.of("x", "x", "y", "y", "z", "z"));
  }

  private static void runNode(ClusterDirectory cluster, List<String> initialHosts) {
    ClusterConfig config = cluster.readConfig();
    cluster.writeConfig(
        ClusterConfig.of(
            config.clusterId(),
            IntStream.range(0, config.getNodeCount())
                .mapToObj(
                    id -> new NodeConfig(config.getNode(id).address(), "", initialHosts.get(id), 0))
                .toList()));
    NodeProcess.start(cluster, 0, cluster.path().resolve("data"), false).close();
  }
}
