package dev.fdrepair.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowdownVerdictTest {
  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @ParameterizedTest
  @CsvSource({"2, false, false", "3, false, true", "3, true, false", "4.1, true, true"})
  void warmUpRaisesTheFactorOfASlowNode(double factor, boolean wasWarmingUp, boolean isSlow) {
    var slowdown = new Slowdown(scheduler);

    slowdown.recordFactor(factor, wasWarmingUp);

    assertThat(slowdown.isSlow()).isEqualTo(isSlow);
  }
}
