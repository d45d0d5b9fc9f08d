package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.testkit.sim.SimulatedDisk;
import org.junit.jupiter.api.Test;

class DiskReserveTest {
  @Test
  void loadLeavesTheReserveOfTheRaftLogsFree() {
    try (var fixture = new ClusterFixture(1, 1)) {
      SimulatedDisk disk = fixture.cluster.getDisk(0);
      disk.setCapacityBytes(disk.getUsedBytes() + (64 << 20));

      assertThatThrownBy(() -> fixture.loadDirtyTable(10))
          .hasMessageContaining("reserved for the Raft logs");

      assertThat(fixture.admin.getClusterStatus().getReady()).isTrue();
      disk.setCapacityBytes(disk.getUsedBytes() + (66 << 20));
      fixture.loadDirtyTable(10);
      assertThat(fixture.countViolations()).isEqualTo(10);
    }
  }
}
