package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.proto.Hello;
import dev.fdrepair.server.membership.ClusterIdentity;
import dev.fdrepair.server.raft.RaftOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
}
