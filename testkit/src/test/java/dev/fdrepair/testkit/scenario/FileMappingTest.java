package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FileMappingTest {
  /** The second table shows that the sweep is periodic. */
  @Test
  void idleNodeUnmapsTheFilesOfEachDroppedTable() {
    try (var fixture = new ClusterFixture(1, 1)) {
      SimulatedDisk disk = fixture.cluster.getDisk(0);
      for (int table = 0; table < 2; table++) {
        fixture.loadDirtyTable(10);
        assertThat(fixture.countViolations()).isEqualTo(10);
        assertThat(disk.countMappings()).isPositive();

        fixture.admin.dropTable(TABLE);
        fixture.simulation.runFor(Duration.ofSeconds(15));

        assertThat(disk.countMappings()).isZero();
      }
    }
  }
}
