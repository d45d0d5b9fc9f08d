package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class DryRunViewTest {
  private static final Filter IS_DIRTY = Filter.equalTo("city", "wrong");

  @Test
  void rejectExpiresTheOpenViewAndLogOfADryRun() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(10);
      Table table = fixture.client.openTable(ClusterFixture.TABLE);
      Pass dryRun =
          fixture.passes.repairTable(
              ClusterFixture.TABLE, PassOptions.newBuilder().setDryRun(true).build());
      TableView view = table.openAfterPass(dryRun.getNumber());
      Iterable<RewriteEntry> log = table.getRewriteLog().readPass(dryRun.getNumber());
      RewriteEntry rejected = log.iterator().next();
      assertThat(view.count(IS_DIRTY)).isZero();

      fixture.awaitPass(
          fixture.passes.startReject(
              ClusterFixture.TABLE, dryRun.getNumber(), List.of(rejected.decisionId())));

      assertExpired(() -> view.count(IS_DIRTY));
      assertExpired(() -> view.get(rejected.key()));
      assertExpired(() -> log.iterator().next());
      TableView reopenedView = table.openAfterPass(dryRun.getNumber());
      assertThat(reopenedView.count(IS_DIRTY)).isOne();
      fixture.awaitPass(fixture.passes.startApply(ClusterFixture.TABLE, dryRun.getNumber()));
      assertThat(reopenedView.count(IS_DIRTY)).isOne();
    }
  }

  private static void assertExpired(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.VERSION_EXPIRED));
  }
}
