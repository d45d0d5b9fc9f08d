package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has been slow in one job gets no share of the following ones. */
class SlowdownTest {
  private static final int NODE_COUNT = 6;
  private static final PassOptions DRY_RUN =
      PassOptions.newBuilder().setDryRun(true).putTuning("balance", "true").build();

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(150);
    fixture.awaitRetainedIndex();
  }

  /** With moves, the slow nodes end the pass without a worker, and so without a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowNodesLeadNoShardUntilTheVerdictExpires(boolean allowsMoves) {
    Pass slowPass = runPass(Map.of(1, 800, 4, 800), allowsMoves);

    assertThat(listNodesWithoutLeaders()).containsExactly(1, 4);
    Pass nextPass = runPass(Map.of(), allowsMoves);
    assertThat(nextPass.getStatistics().getPlan()).isEqualTo("indexed");
    assertThat(nextPass.getStatistics().getWorkerCount()).isEqualTo(NODE_COUNT - 2);
    assertThat(nextPass.getStatistics().getRewrites())
        .isEqualTo(slowPass.getStatistics().getRewrites());
    assertThat(listNodesWithoutLeaders()).containsExactly(1, 4);

    fixture.simulation.runFor(Duration.ofMinutes(15));
    assertThat(listNodesWithoutLeaders()).isEmpty();
  }

  /** The simulator runs a node's workers side by side, so only the time per shard shows that. */
  @Test
  void nodeThatIsAsLateWithOneWorkerAsOthersWithTwoHandsOverItsLeaders() {
    fixture.setCpuShares(node -> node == 4 ? 0.4 : 0.8);

    var _ = runPass(Map.of(4, 400), false);

    assertThat(listNodesWithoutLeaders()).containsExactly(4);
  }

  @Test
  void nodeAtHalfOfTheSpeedKeepsItsLeaders() {
    var _ = runPass(Map.of(4, 400), false);

    assertThat(listNodesWithoutLeaders()).isEmpty();
  }

  @Test
  void slowNodeKeepsItsLeadersIfASuccessorIsNotMuchFaster() {
    var _ = runPass(Map.of(3, 600, 4, 400), false);

    assertThat(listNodesWithoutLeaders()).isEmpty();
  }

  @Test
  void slowCoordinatorStaysUntilItHasRecordedThePass() {
    int coordinator = fixture.cluster.getStatus().getControllerLeader();

    var _ = runPass(Map.of(coordinator, 800), false);

    assertThat(fixture.cluster.getStatus().getControllerLeader()).isEqualTo(coordinator);
  }

  @Test
  void onlyAFewNodesAreSlowAtATime() {
    var _ = runPass(Map.of(1, 800, 4, 800), false);
    var _ = runPass(Map.of(2, 800), false);

    assertThat(listNodesWithoutLeaders()).containsExactly(1, 4);
  }

  @Test
  void resizeDoesNotWaitForTheLeadersOfSlowNodes() {
    var _ = runPass(Map.of(1, 800, 4, 800), false);

    assertThat(listNodesWithoutLeaders()).containsExactly(1, 4);
    assertThat(fixture.getRebalanceProgress().getIsComplete()).isTrue();
  }

  /** A step takes 200 ms on the other nodes. */
  private Pass runPass(Map<Integer, Integer> stepMillisByNode, boolean allowsMoves) {
    fixture.setStepMillis(node -> stepMillisByNode.getOrDefault(node, 200));
    Pass pass =
        fixture.passes.repairTable(
            TABLE, DRY_RUN.toBuilder().putTuning("move", Boolean.toString(allowsMoves)).build());
    fixture.setStepMillis(_ -> 0);
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertThat(pass.getAttemptCount()).isOne();
    return pass;
  }

  private List<Integer> listNodesWithoutLeaders() {
    return fixture.admin.getClusterStatus().getNodesList().stream()
        .filter(node -> node.getReplicasList().stream().noneMatch(ReplicaStatus::getLeader))
        .map(NodeStatus::getId)
        .toList();
  }
}
