package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.Node;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status describes the running processes, whatever they have reported before. */
class NodeStatusTest {
  private static final int NODE_COUNT = 3;
  private static final ClusterConfig CONFIG =
      ClusterConfig.of(
          "simulated",
          IntStream.range(0, NODE_COUNT)
              .mapToObj(id -> new ClusterConfig.NodeConfig(new NodeAddress("host" + id, 1), ""))
              .toList());

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess[] processes = new SimulatedProcess[NODE_COUNT];
  private final StallingScheduler[] schedulers = new StallingScheduler[NODE_COUNT];
  private final SimulatedProcess clientProcess =
      simulation.startProcess(NODE_COUNT, simulation.createDisk());
  private final FdRepairClient client =
      FdRepairClient.create(clientProcess.getEnvironment(), clientProcess.getTransport(), CONFIG);

  @BeforeEach
  void startCluster() {
    IntStream.range(0, NODE_COUNT).forEach(this::startWithEmptyDisk);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getStatus().getReady()).isTrue();
    assertThat(getStatus().getControllerLeader()).isZero();
  }

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void nodeThatHasJustLostItsDiskIsNeitherReadyNorRebuilt() {
    simulation
        .getNetwork()
        .setRequestDelays(method ->
            Duration.ofSeconds(method.matches("raft.probe|controller.heartbeat") ? 1 : 0));
    processes[1].kill();
    startWithEmptyDisk(1);

    assertThat(getStatus().getReady()).isFalse();
    var membership = new MembershipClient(client.getControllerClient());
    assertThat(clientProcess.getScheduler().await(membership.getRebuildProgress(1)).getIsComplete())
        .isFalse();

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getStatus().getReady()).isTrue();
  }

  @Test
  void nodeThatHasJustEndedIsDown() {
    processes[1].kill();

    assertThat(getStatus().getNodes(1).getState()).isEqualTo(NodeStatus.State.DOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onlyTheNodeWithBlockedReplicasIsNotUp(int blockedNode) {
    schedulers[blockedNode].stallExecutors(Duration.ofSeconds(30));
    simulation.runFor(Duration.ofSeconds(20));

    for (NodeStatus node : getStatus().getNodesList()) {
      assertThat(node.getState())
          .isEqualTo(
              node.getId() == blockedNode ? NodeStatus.State.RECOVERING : NodeStatus.State.UP);
    }

    simulation.runFor(Duration.ofSeconds(25));
    assertThat(getStatus().getReady()).isTrue();
  }

  @Test
  void followerThatIsCutOffFromItsLeaderIsNotUp() {
    simulation.getNetwork().setPartition((source, target) -> source * target == 2);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(getStatus().getReady()).isFalse();
    assertThat(getStatus().getNodes(0).getState()).isEqualTo(NodeStatus.State.UP);

    simulation.getNetwork().healPartition();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(getStatus().getReady()).isTrue();
  }

  private ClusterStatus getStatus() {
    return client.getAdminClient().getClusterStatus();
  }

  private void startWithEmptyDisk(int nodeId) {
    SimulatedProcess process = simulation.startProcess(nodeId, simulation.createDisk());
    Environment simulated = process.getEnvironment();
    processes[nodeId] = process;
    schedulers[nodeId] = new StallingScheduler(simulated.scheduler());
    var raft = new RaftOptions(nodeId, Path.of("/data/groups"), false);
    var _ =
        Node.start(
            new Environment(schedulers[nodeId].asScheduler(), simulated.disk(), simulated.random()),
            process.getTransport(),
            process.getDispatcher(),
            new NodeOptions(
                CONFIG,
                Path.of("/data"),
                raft,
                64 << 20,
                nodeId,
                NodeOptions.DEFAULT_RECENT_PASS_COUNT));
  }
}
