package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.PlantedBugTest.MAX_SEED_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Needs many seeds, so a class of its own gives it a separate JVM. */
class PlantedFenceBugTest {
  private static final int SEED_WITH_FOUR_NODES = 17;

  /** The replicas diverge so far that the scenario fails before its history is checked. */
  @Test
  void confirmingADroppedFenceFailsAScenarioThatOtherwisePasses()
      throws ReflectiveOperationException {
    var loader = new IsolatedClassLoader(PlantedBug.CONFIRM_DROPPED_FENCE::transformClass);
    List<SimulatedFault> faults = List.of(SimulatedFault.STALE_FENCE);

    int seed = SEED_WITH_FOUR_NODES;
    while (!loader.runSeed(seed, faults).contains("FAILED")) {
      seed++;
      assertThat(seed).isLessThan(SEED_WITH_FOUR_NODES + MAX_SEED_COUNT);
    }

    assertThat(FaultScenario.runSeed(seed, faults).failures()).isEmpty();
  }
}
