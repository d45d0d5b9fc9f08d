package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SupersededCountTest {
  @Test
  void writeOfARejectedCellSupersedesNoRewrite() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(4);
      Table table = fixture.client.openTable(TABLE);
      int number =
          fixture
              .passes
              .repairTable(TABLE, PassOptions.newBuilder().setDryRun(true).build())
              .getNumber();
      List<RewriteEntry> log = ImmutableList.copyOf(table.getRewriteLog().readPass(number));
      fixture.awaitPass(
          fixture.passes.startReject(TABLE, number, List.of(log.getFirst().decisionId())));
      for (RewriteEntry entry : log.subList(0, 2)) {
        table.put(entry.key(), Map.of("city", "edited"));
      }

      Pass applied = fixture.awaitPass(fixture.passes.startApply(TABLE, number));

      assertThat(applied.getStatistics().getRewritesSuperseded()).isEqualTo(1);
    }
  }
}
