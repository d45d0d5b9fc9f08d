package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskReserveTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passOrUndoOnAFullDiskAbortsAndReleasesItsTable(boolean isUndo) {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(10);
      PassOptions options = PassOptions.newBuilder().setMaxRewriteShare(1).build();
      if (isUndo) {
        assertThat(fixture.passes.repairTable(TABLE, options).getAbortReason()).isEmpty();
      }
      SimulatedDisk disk = fixture.cluster.getDisk(0);
      disk.setCapacityBytes(disk.getUsedBytes() + (60 << 20));

      int number =
          isUndo ? fixture.passes.startUndo(TABLE, 1) : fixture.passes.startRepair(TABLE, options);
      fixture.simulation.runFor(Duration.ofMinutes(1));

      assertThat(fixture.passes.getPass(TABLE, number).getAbortReason()).contains("is full");
      fixture.admin.dropTable(TABLE);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,1", "false,2", "true,0", "true,1", "true,2"})
  void passOrUndoCommitsIfOneOfThreeDisksHasJustFilled(boolean isUndo, int nodeId) {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(10);
      fixture.simulation.runFor(Duration.ofSeconds(10));
      PassOptions options = PassOptions.newBuilder().setMaxRewriteShare(1).build();
      if (isUndo) {
        assertThat(fixture.passes.repairTable(TABLE, options).getAbortReason()).isEmpty();
      }
      SimulatedDisk disk = fixture.cluster.getDisk(nodeId);
      disk.setCapacityBytes(disk.getUsedBytes() + (20 << 20));

      int number =
          isUndo ? fixture.passes.startUndo(TABLE, 1) : fixture.passes.startRepair(TABLE, options);

      assertThat(fixture.awaitPass(number).getAbortReason()).isEmpty();
      fixture.simulation.runFor(Duration.ofSeconds(20));
      assertThat(fixture.countViolations()).isEqualTo(isUndo ? 10 : 0);
    }
  }

  /** With two small disks, the leader's own free space does not show the majority's. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rowWritesLeaveSpaceForReadsAndADrop(int smallDiskCount) {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(10);
      Table table = fixture.client.openTable(TABLE);
      for (int node = 0; node < smallDiskCount; node++) {
        SimulatedDisk disk = fixture.cluster.getDisk(node);
        disk.setCapacityBytes(disk.getUsedBytes() + (28 << 20));
      }
      fixture.simulation.runFor(Duration.ofSeconds(10));
      var random = new Random(1);
      var bytes = new byte[200_000];

      assertThatThrownBy(
              () -> {
                for (int row = 0; row < 300; row++) {
                  random.nextBytes(bytes);
                  table.put(Key.of("new" + row), Map.of("city", HexFormat.of().formatHex(bytes)));
                }
              })
          .hasMessageContaining("are full")
          .isInstanceOfSatisfying(
              FdRepairException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));

      assertThat(table.get(Key.of("new0"))).isPresent();
      fixture.admin.dropTable(TABLE);
    }
  }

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
