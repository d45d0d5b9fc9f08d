package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultScenarioTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void promisesHoldAndTheClusterRecovers(long seed) {
    ScenarioResult result = FaultScenario.runSeed(seed);

    assertThat(result.failures()).as("%s", result).isEmpty();
    assertThat(result.counts().get("acknowledged writes")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 8972, 35806})
  void promisesHoldWhileATableIsRecreated(long seed) {
    ScenarioResult result = FaultScenario.runLifecycleSeed(seed);

    assertThat(result.failures()).as("%s", result).isEmpty();
    assertThat(result.counts().get("committed SQL transactions")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void transactionsAreAtomic(long seed) {
    ScenarioResult result = FaultScenario.runTransactionSeed(seed);

    assertThat(result.failures()).as("%s", result).isEmpty();
    assertThat(result.counts().get("committed transactions of several shards")).isPositive();
  }

  @Test
  void readsOfSeveralRequestsHaveOneState() {
    ScenarioResult result = FaultScenario.runReadSeed(1);

    assertThat(result.failures()).as("%s", result).isEmpty();
    assertThat(result.counts().get("reads of several requests")).isGreaterThan(10);
    assertThat(result.counts().get("runs of verify")).isPositive();
  }

  /** The second run has other identity hash codes, even for enum constants and classes. */
  @Test
  void seedDeterminesTheTrace() throws ReflectiveOperationException {
    var loader = new IsolatedClassLoader((_, bytes) -> bytes);

    for (long seed = 21; seed <= 22; seed++) {
      assertThat(loader.runSeed(seed, List.of(SimulatedFault.values())))
          .isEqualTo(FaultScenario.runSeed(seed).toString());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void historyWithResolvesKeepsEveryPromise(long seed) {
    ScenarioResult result = FaultScenario.runResolveSeed(seed);

    assertThat(result.failures()).as("%s", result).isEmpty();
    assertThat(result.counts().get("committed resolves")).isPositive();
  }
}
