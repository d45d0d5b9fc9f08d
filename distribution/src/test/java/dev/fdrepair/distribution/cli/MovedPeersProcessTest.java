package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.server.NodeProcess;
import java.io.IOException;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MovedPeersProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @Test
  void emptyNodeJoinsAlthoughAllOfItsConfiguredPeersHaveMoved() throws IOException {
    ClusterConfig spare =
        LocalCluster.create(CLUSTER.resolvePath("spare"), 3, OptionalInt.empty())
            .getDirectory()
            .readConfig();
    CLUSTER.createTable("contacts", "id,zip,city\n1,2,3\n", "zip -> city\n");
    var directory = new ClusterDirectory(CLUSTER.resolvePath("cluster"));
    ClusterConfig outdatedConfig = directory.readConfig();
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      LocalCluster.open(directory.path()).getNode(nodeId).kill();
      CLUSTER.runJson(
          "cluster replace-node %d --address %s"
              .formatted(nodeId, spare.getNode(nodeId).address()));
    }
    var killedNode = LocalCluster.open(directory.path()).getNode(0);
    killedNode.kill();
    killedNode.checkPortsAreFree(outdatedConfig.getNode(0).address());
    ClusterConfig currentConfig = directory.readConfig();
    directory.writeConfig(outdatedConfig);

    try (var node = NodeProcess.start(directory, 0, CLUSTER.resolvePath("empty"), false)) {
      assertThat(node.getClient().getAdminClient().findTable("contacts")).isPresent();
    } finally {
      directory.writeConfig(currentConfig);
    }
  }
}
