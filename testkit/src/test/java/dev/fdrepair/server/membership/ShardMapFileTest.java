package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.raft.log.FrameFile;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An earlier release has moved node 1 from host b, and recorded no count and no local address. */
class ShardMapFileTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final ClusterConfig CONFIG =
      ClusterConfig.of(
          "test",
          Stream.of("a", "b")
              .map(host -> new ClusterConfig.NodeConfig(new NodeAddress(host, 1), ""))
              .toList());

  @Test
  void upgradedNodeFollowsTheMove() {
    assertThat(startNode(CONFIG).getAddress(1)).hasToString("moved:1");
  }

  @Test
  void upgradedNodeOfARestoredClusterFollowsTheMove() {
    ClusterConfig restored = CONFIG.withAddress(0, new NodeAddress("restored", 1));
    ClusterConfig updated = restored.withAddress(1, new NodeAddress("moved", 1));

    assertThat(startNode(updated).getAddress(1)).hasToString("moved:1");
    assertThat(startNode(restored).getAddress(1)).hasToString("moved:1");
  }

  private static ShardMap startNode(ClusterConfig config) {
    try (var simulation = new Simulation(1)) {
      SimulatedProcess process = simulation.startProcess(0, simulation.createDisk());
      ShardMapChanges.Builder changes = ShardMapChanges.newBuilder().setEpoch(1);
      changes.addAddressesBuilder().setNodeId(1).setAddress("moved:1").addFormerAddresses("b:1");
      process.getEnvironment().disk().createDirectories(DIRECTORY);
      new FrameFile(process.getEnvironment().disk(), DIRECTORY.resolve("shard-map"))
          .writeMessage(changes.build());
      var controller =
          new ControllerClient(process.getEnvironment(), process.getTransport(), config);
      var _ = new ShardMapFile(process.getEnvironment(), controller, DIRECTORY);

      return controller.getShardMap();
    }
  }
}
