package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class KeyCheckOverloadTest {
  private static final List<String> COLUMNS = List.of("id");

  /** Suffices to build the index, but not to join the keys. */
  private static final long AVAILABLE_BYTES = 2 << 20;

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 1);

  @Test
  void joinThatIsRefusedMemoryIsRetriedWithTheSameIndex() {
    fixture.loadRows(COLUMNS, IntStream.range(0, 10_000).mapToObj(id -> List.of("" + id)).toList());
    MemoryAccount otherLoad =
        fixture.cluster.getProcess(0).getEnvironment().memory().openAccount(MemoryPool.LOADS);
    SimulatedDisk disk = fixture.cluster.getDisk(0);
    List<Integer> mappingCounts = new ArrayList<>();
    fixture.runOnNextRequest(
        "load.check_keys",
        () -> {
          otherLoad.reserveBytes(otherLoad.getAvailableBytes() - AVAILABLE_BYTES);
          mappingCounts.add(disk.getTotalMappingCount());
          for (int seconds : List.of(1, 4)) {
            fixture.simulation.schedule(
                Duration.ofSeconds(seconds), () -> mappingCounts.add(disk.getTotalMappingCount()));
          }
          fixture.simulation.schedule(Duration.ofSeconds(5), otherLoad::close);
        });

    assertThatThrownBy(() -> fixture.loadRows(COLUMNS, List.of(List.of("7.0"))))
        .hasMessageContaining("'7'");

    assertThat(mappingCounts).hasSize(3);
    assertThat(mappingCounts.get(1)).isGreaterThan(mappingCounts.getFirst());
    assertThat(mappingCounts.getLast())
        .as("each index maps new files")
        .isEqualTo(mappingCounts.get(1));
  }
}
