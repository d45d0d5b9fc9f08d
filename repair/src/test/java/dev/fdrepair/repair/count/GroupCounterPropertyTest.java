package dev.fdrepair.repair.count;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.env.Environment;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pass {@code -Dfdrepair.count.seeds=N} for a longer run. */
@Execution(ExecutionMode.CONCURRENT)
final class GroupCounterPropertyTest {
  @AutoClose private static final Environment ENVIRONMENT = Environment.createReal();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("fdrepair.count.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fullCountEqualsTheReference(int seed) {
    compareWithReference(seed, CountPlan.FULL);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void incrementalCountEqualsTheReference(int seed) {
    compareWithReference(seed, CountPlan.BROADCAST);
  }

  /** The planner screens if that is cheaper, such as when every determinant has a preference. */
  @Test
  void countFromARetainedIndexEqualsTheReference() {
    long indexedCount =
        listSeeds()
            .mapToObj(seed -> compareWithReference(seed, CountPlan.INDEXED))
            .filter(Set.of(CountPlan.INDEXED)::equals)
            .count();
    assertThat(indexedCount).isGreaterThan(listSeeds().count() / 2);
  }

  /** One worker announces further values of a split group, and sends them before the same round. */
  @Test
  void searchWaitsForASplitGroupThatIsRewrittenBeforeTheFirstRound() {
    assertThat(compareWithReference(125, CountPlan.INDEXED)).containsExactly(CountPlan.INDEXED);
  }

  /**
   * A zero budget makes every slab spill, and gives each partition rounds of its own. With a small
   * one, the cell cache fills up during a call.
   */
  @CanIgnoreReturnValue
  private static Set<CountPlan> compareWithReference(int seed, CountPlan plan) {
    var random = new SplittableRandom(seed);
    CounterComparison comparison = RandomCountScenario.recordCalls(random, plan);
    comparison.replayCalls(
        ENVIRONMENT.scheduler(),
        new CountOptions(
            random.nextLong(),
            random.nextInt(4) > 0,
            List.of(0L, 1L << random.nextInt(14, 21), CountOptions.DEFAULT_MEMORY_BUDGET_BYTES)
                .get(random.nextInt(3))));
    return comparison.getPlans();
  }
}
