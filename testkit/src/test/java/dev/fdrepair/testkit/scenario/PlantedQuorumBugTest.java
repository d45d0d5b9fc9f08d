package dev.fdrepair.testkit.scenario;

import dev.fdrepair.testkit.history.Promise;
import org.junit.jupiter.api.Test;

/** Needs many seeds, so a class of its own gives it a separate JVM. */
class PlantedQuorumBugTest {
  @Test
  void commitWithHalfOfTheVotersLosesAWrite() throws ReflectiveOperationException {
    PlantedBugTest.assertBrokenPromise(
        PlantedBug.COMMIT_WITH_HALF_OF_THE_VOTERS,
        SimulatedFault.PARTITIONS_DURING_MOVE,
        Promise.P1_WRITES_ARE_SAVED);
  }
}
