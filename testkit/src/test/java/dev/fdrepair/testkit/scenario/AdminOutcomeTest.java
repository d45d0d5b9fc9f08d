package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdminOutcomeTest {
  private static final int NODE_COUNT = 3;

  @Test
  void waitForALockOutlastsAControllerFailover() {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(20);
      int leader = fixture.cluster.getStatus().getControllerLeader();
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(
              method -> Duration.ofMillis(method.equals("exchange.deliver") ? 500 : 0));
      var _ = fixture.passes.startRepair(ClusterFixture.TABLE, PassOptions.getDefaultInstance());
      fixture.simulation.schedule(
          Duration.ofMillis(200), fixture.cluster.getProcess(leader)::losePower);

      fixture.admin.setRules(ClusterFixture.TABLE, "city -> zip");

      assertThat(fixture.admin.getRules(ClusterFixture.TABLE).getText()).isEqualTo("city -> zip");
    }
  }

  @Test
  void changeWhoseResponsesAreLostHasAnUnknownOutcome() {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(1);
      var network = fixture.simulation.getNetwork();
      network.setRequestListener(methodName -> {
        if (methodName.equals(AdminMethods.SET_RULES.name())) {
          network.setPartition((_, target) -> target >= NODE_COUNT);
        }
      });

      assertThatThrownBy(() -> fixture.admin.setRules(ClusterFixture.TABLE, "city -> zip"))
          .isInstanceOfSatisfying(
              FdRepairException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));

      network.healPartition();
      assertThat(fixture.admin.getRules(ClusterFixture.TABLE).getText()).isEqualTo("city -> zip");
    }
  }
}
