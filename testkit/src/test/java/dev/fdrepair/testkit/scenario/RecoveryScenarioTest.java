package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryScenarioTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void onlyShardsAtRiskDifferFromTheModel(long seed) {
    ScenarioResult result = RecoveryScenario.runSeed(seed);

    assertThat(result.failures()).as(result::toString).isEmpty();
  }
}
