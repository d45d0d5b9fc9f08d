package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SuccessorWarmUpTest {
  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @Test
  void stoppingNodeLeadsItsLargeShardsUntilTheirSuccessorsHaveReadThem() {
    fixture.loadDirtyTable(12_000);
    fixture.simulation.runFor(Duration.ofSeconds(10));
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(
            method -> method.equals("node.warmUpShard") ? Duration.ofSeconds(2) : Duration.ZERO);
    List<Integer> ledShards = listLedGroups();

    CompletableFuture<?> exit = fixture.cluster.stopNode(1);
    fixture.simulation.runFor(Duration.ofMillis(1_900));

    assertThat(listLedGroups()).isNotEmpty().isEqualTo(ledShards);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertThat(exit).isDone();
  }

  private List<Integer> listLedGroups() {
    return fixture.cluster.getNode(1).getStatus().getReplicasList().stream()
        .filter(ReplicaStatus::getLeader)
        .map(ReplicaStatus::getGroup)
        .toList();
  }
}
