package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.proto.Hello;
import dev.fdrepair.server.membership.ClusterIdentity;
import dev.fdrepair.server.raft.RaftOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that have founded a second cluster end once a node of the first one calls them. */
class SecondClusterTest {
  private static final int CALLER = 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnUnknownCallerWithoutACommonTimelineEndsTheNode(boolean hasCommonTimeline) {
    try (var fixture = ClusterFixture.createResizable(1, 1, 2)) {
      ControllerClient controller = fixture.cluster.getNode(0).getControllerClient();
      ShardMap shardMap = controller.getShardMap();
      ShardMapChanges callerMap =
          Timelines.advanceEpoch(
              hasCommonTimeline ? shardMap.getChanges() : ShardMapChanges.getDefaultInstance(), 7);
      fixture
          .simulation
          .startProcess(CALLER, fixture.simulation.createDisk())
          .getDispatcher()
          .register(
              ControllerMethods.GET_SHARD_MAP, _ -> CompletableFuture.completedFuture(callerMap));
      Path directory = SimulatedCluster.DATA_DIRECTORY;
      var identity =
          new ClusterIdentity(
              fixture.cluster.getProcess(0).getEnvironment().disk(),
              directory,
              shardMap.toConfig(),
              new RaftOptions(0, directory.resolve("groups"), false));
      identity.setControllerClient(controller);
      Hello.Builder hello = Hello.newBuilder().setRole(Role.NODE.name());
      hello.getCallerBuilder().setNodeId(CALLER).setAddress("host1:1");
      hello.getAddressesBuilder().addAddressHashes(shardMap.getAddress(0).computeHash());

      identity.checkCaller(hello.build());
      fixture.simulation.runFor(Duration.ofMillis(100));

      assertThat(identity.getSecondClusterError().isDone()).isEqualTo(!hasCommonTimeline);
    }
  }

  @Test
  void addedNodeKeepsTheMapThatEndsTheSecondCluster() {
    try (var fixture = ClusterFixture.createResizable(1, 1, 3)) {
      Scheduler scheduler = fixture.client.getEnvironment().scheduler();
      List<ClusterConfig.NodeConfig> added =
          Stream.of("host1", "host2")
              .map(host -> new ClusterConfig.NodeConfig(new NodeAddress(host, 1), ""))
              .toList();
      ControllerClient controller = fixture.client.getControllerClient();
      var _ = scheduler.await(new MembershipClient(controller).addNodes(added));
      fixture.cluster.startAddedNodes(scheduler.await(controller.readShardMap()).toConfig());
      fixture.awaitBalance();
      IntStream.range(0, 3).forEach(node -> fixture.cluster.getProcess(node).losePower());
      fixture.cluster.replaceDisk(0, fixture.simulation.createDisk());
      fixture.cluster.startNode(0);
      fixture.simulation.runFor(Duration.ofSeconds(5));

      fixture.cluster.startNode(CALLER);
      fixture.simulation.runFor(Duration.ofSeconds(10));

      assertThat(Timelines.haveSeparateOrigins(getChanges(fixture, 0), getChanges(fixture, CALLER)))
          .isTrue();
    }
  }

  private static ShardMapChanges getChanges(ClusterFixture fixture, int nodeId) {
    return fixture.cluster.getNode(nodeId).getControllerClient().getShardMap().getChanges();
  }
}
