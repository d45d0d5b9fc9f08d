package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyLeaderChangeTest {
  private static final int NODE_COUNT = 5;
  private static final int GROUP_COUNT = 100;

  /** The node loses its shards before it has opened them, or afterwards. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void verifyStartsItsWorkersOnce(int delayMillis) {
    try (var fixture = new ClusterFixture(1, NODE_COUNT)) {
      fixture.loadDirtyTable(GROUP_COUNT);
      long violationCount = fixture.countViolations();
      SimulatedScheduler paused = fixture.cluster.getProcess(NODE_COUNT - 1).getScheduler();
      List<String> methods = new ArrayList<>();
      fixture
          .simulation
          .getNetwork()
          .setRequestListener(method -> {
            if (method.equals("job.getIncarnation") && !methods.contains(method)) {
              fixture.simulation.schedule(Duration.ofMillis(delayMillis), paused::pause);
              fixture.simulation.schedule(Duration.ofMillis(2_900), paused::resume);
            }
            methods.add(method);
          });

      ViolationReport report = fixture.passes.verifyTable(TABLE, 0, _ -> {});

      assertThat(report.getRows()).isEqualTo(5 * GROUP_COUNT);
      assertThat(report.getViolations()).isEqualTo(violationCount);
      assertThat(Collections.frequency(methods, "job.start")).isEqualTo(NODE_COUNT);
    }
  }
}
