package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.PassOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Small versions of what slows a cluster of hundreds of busy nodes. */
class BusyClusterTest {
  private static final PassOptions REPAIR = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  @Test
  void loadThatWaitsForTheLockWritesNothingToTheControllersLog() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(100);
      fixture.setStepMillis(_ -> 30_000);
      long firstId = fixture.awaitPass(startPassAndLoad(fixture)).getOperationId();
      fixture.setStepMillis(_ -> 0);

      long nextId = fixture.passes.repairTable(TABLE, REPAIR).getOperationId();

      // An operation's id is a position in that log, where a pass and a load need 16 entries.
      assertThat(nextId - firstId).as("entries").isLessThan(20);
    }
  }

  private static int startPassAndLoad(ClusterFixture fixture) {
    int number = fixture.passes.startRepair(TABLE, REPAIR);
    fixture.loadRows(List.of("id", "city"), List.of(List.of("1", "other")));
    return number;
  }
}
