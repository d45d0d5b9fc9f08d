package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowScanTest {
  private static final Duration MERGE_DURATION = Duration.ofSeconds(100);

  @Test
  void scanAndCountWaitForOneLongMerge() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(10);
      PassOptions options = PassOptions.newBuilder().setMaxRewriteShare(1).build();
      int pass = fixture.passes.repairTable(TABLE, options).getNumber();
      setMergeDuration(fixture, MERGE_DURATION);
      long startNanos = fixture.simulation.getNanoTime();

      try (TableView view = fixture.client.openTable(TABLE).openAfterPass(pass)) {
        assertThat(view.scan(Scan.ALL).toList())
            .hasSize(50)
            .noneMatch(row -> row.getText("city").equals("wrong"));
        assertThat(view.count(Filter.ALL)).isEqualTo(50);
      }

      assertThat(Duration.ofNanos(fixture.simulation.getNanoTime() - startNanos))
          .isBetween(MERGE_DURATION.multipliedBy(2), MERGE_DURATION.multipliedBy(2).plusSeconds(5));
    }
  }

  @Test
  void scanOfANodeThatNeverFinishesFails() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(10);
      setMergeDuration(fixture, Duration.ofDays(1));
      Table table = fixture.client.openTable(TABLE);

      assertThatThrownBy(() -> table.count(Filter.ALL))
          .hasMessageContaining("has not computed the first page of a scan in 900 s");
    }
  }

  private static void setMergeDuration(ClusterFixture fixture, Duration duration) {
    fixture.cluster.getProcess(0).getScheduler().setNamedTaskDuration("shard-read", duration);
  }
}
