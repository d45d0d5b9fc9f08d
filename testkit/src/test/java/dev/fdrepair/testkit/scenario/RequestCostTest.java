package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages that requests cause. */
class RequestCostTest {
  private static final int WRITE_COUNT = 500;

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void writeGoesToOneFollowerAlsoOnASlowNetwork(int maxDelayMillis) {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(10);
      Table table = fixture.client.openTable(ClusterFixture.TABLE);
      fixture.simulation.runFor(Duration.ofSeconds(5));
      fixture.simulation.getNetwork().setMaxDelay(Duration.ofMillis(maxDelayMillis));

      long idleCount = countAppends(fixture, _ -> {});
      long busyCount =
          countAppends(
              fixture,
              index -> {
                var _ = table.writeAsync(Mutation.put(Key.of("1")).set("city", "city" + index));
              });

      assertThat(busyCount - idleCount).isBetween(WRITE_COUNT * 8L / 10, WRITE_COUNT * 12L / 10);
    }
  }

  /** Runs {@code step} at the rate of one shard's writes on 400 nodes. */
  private static long countAppends(ClusterFixture fixture, IntConsumer step) {
    List<String> methods = new ArrayList<>();
    fixture.simulation.getNetwork().setRequestListener(methods::add);
    for (int index = 0; index < WRITE_COUNT; index++) {
      step.accept(index);
      fixture.simulation.runFor(Duration.ofMillis(40));
    }

    return Collections.frequency(methods, "raft.append");
  }
}
