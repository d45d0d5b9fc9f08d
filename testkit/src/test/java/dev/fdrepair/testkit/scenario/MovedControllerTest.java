package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MovedControllerTest {
  private static final int NODE_COUNT = 4;

  @Test
  void nodesFindTheSubstituteLeaderIfNoneHasSavedTheShardMap() {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(40);
      long violationCount = fixture.countViolations();
      fixture.cluster.getProcess(0).kill();
      fixture.simulation.runFor(Duration.ofSeconds(90));
      assertThat(fixture.cluster.getStatus().getControllerLeader()).isEqualTo(3);

      for (int nodeId = 1; nodeId < NODE_COUNT; nodeId++) {
        var process = fixture.cluster.getProcess(nodeId);
        process
            .getEnvironment()
            .disk()
            .deleteRecursively(SimulatedCluster.DATA_DIRECTORY.resolve("shard-map"));
        process.kill();
      }
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        fixture.cluster.startNode(nodeId);
      }

      fixture.cluster.awaitReady();
      assertThat(fixture.countViolations()).isEqualTo(violationCount);
    }
  }
}
