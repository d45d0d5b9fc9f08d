package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import org.junit.jupiter.api.Test;

class AdminOutcomeTest {
  private static final int NODE_COUNT = 3;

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
