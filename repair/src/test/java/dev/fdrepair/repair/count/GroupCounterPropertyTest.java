package dev.fdrepair.repair.count;

import dev.fdrepair.core.env.Environment;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pass {@code -Dfdrepair.count.seeds=N} for a longer run. */
final class GroupCounterPropertyTest {
  @AutoClose private static final Environment ENVIRONMENT = Environment.createReal();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("fdrepair.count.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fullCountEqualsTheReference(int seed) {
    compareWithReference(seed, false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void incrementalCountEqualsTheReference(int seed) {
    compareWithReference(seed, true);
  }

  /** A zero budget makes every slab spill, and gives each partition rounds of its own. */
  private static void compareWithReference(int seed, boolean isIncremental) {
    var random = new SplittableRandom(seed);
    CounterComparison comparison = RandomCountScenario.recordCalls(random, isIncremental);
    comparison.replayCalls(
        ENVIRONMENT.scheduler(),
        new CountOptions(
            random.nextLong(),
            random.nextInt(4) > 0,
            random.nextInt(4) > 0 ? CountOptions.DEFAULT_MEMORY_BUDGET_BYTES : 0));
  }
}
