package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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

  @Test
  void passWhoseEndCannotBeReadHasAnUnknownOutcome() {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(20);
      var network = fixture.simulation.getNetwork();
      fixture.runOnNextRequest(
          AdminMethods.AWAIT_PASS.name(),
          () -> network.setPartition((_, target) -> target >= NODE_COUNT));

      assertFails(
          ErrorCode.OUTCOME_UNKNOWN,
          () -> fixture.passes.repairTable(ClusterFixture.TABLE, PassOptions.getDefaultInstance()));
      assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> fixture.awaitPass(1));

      network.healPartition();
      assertThat(fixture.awaitPass(1).getState()).isEqualTo(Pass.State.COMMITTED);
      assertFails(ErrorCode.NOT_FOUND, () -> fixture.awaitPass(2));
    }
  }

  @Test
  void refusalOfAnApplyIsDefinite() {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(201);
      Pass dryRun =
          fixture.passes.repairTable(
              ClusterFixture.TABLE, PassOptions.newBuilder().setDryRun(true).build());

      assertFails(
          ErrorCode.FAILED_PRECONDITION,
          () -> fixture.passes.startApply(ClusterFixture.TABLE, dryRun.getNumber()));
    }
  }

  @Test
  void handleOfADroppedTableReadsNoPassOfItsReplacement() {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(1);
      Table dropped = fixture.client.openTable(ClusterFixture.TABLE);
      fixture.admin.dropTable(ClusterFixture.TABLE);
      fixture.loadDirtyTable(1);
      var _ = fixture.passes.repairTable(ClusterFixture.TABLE, PassOptions.getDefaultInstance());

      assertFails(ErrorCode.TABLE_NOT_FOUND, () -> PassLog.openLog(fixture.client, dropped, 1));
      assertFails(ErrorCode.TABLE_NOT_FOUND, () -> dropped.openAfterPass(1));
    }
  }

  private static void assertFails(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
