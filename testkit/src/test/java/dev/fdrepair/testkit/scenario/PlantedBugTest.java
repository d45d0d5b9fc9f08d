package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.history.Promise;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlantedBugTest {
  static final int MAX_SEED_COUNT = 40;

  /** Each bug runs with the kind of fault that exposes it, so that few seeds are needed. */
  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGE_BEFORE_FSYNC, CLUSTER_POWER_LOSS, P1_WRITES_ARE_SAVED",
    "VOTE_FROM_OLD_DISK, STALE_MAJORITY, P1_WRITES_ARE_SAVED",
    "ANSWER_WHILE_PREPARED, SLOW_COORDINATION, P2_COMMITS_ARE_ATOMIC",
    "SKIP_ONE_SHARDS_PATCH, KILL, P3_RULES_HOLD",
    "PATCH_OVERWRITES_LATER_WRITE, SLOW_COORDINATION, P4_LATER_WRITES_WIN",
    "COMMIT_WITHOUT_ONE_SHARD, KILL, P5_NO_PARTIAL_REPAIR"
  })
  void bugBreaksItsPromise(PlantedBug bug, SimulatedFault fault, Promise promise)
      throws ReflectiveOperationException {
    assertBrokenPromise(bug, fault, promise);
  }

  @ParameterizedTest
  @CsvSource({
    "MARKER_IGNORES_PREPARED_PARTS, the pass snapshot at",
    "COMMIT_ACROSS_MARKER, the pass snapshot at",
    "READ_AFTER_CUT, saw a part of",
    "FORGET_COMMIT, the final table has a part of"
  })
  void bugDividesATransaction(PlantedBug bug, String expectedFailure)
      throws ReflectiveOperationException {
    var loader = new IsolatedClassLoader(bug::transformClass);
    String result = "";
    for (int seed = 1; seed <= MAX_SEED_COUNT && !result.contains(expectedFailure); seed++) {
      result = loader.runTransactionSeed(seed, List.of(SimulatedFault.SLOW_COORDINATION));
    }

    assertThat(result).contains(Promise.WRITES_ARE_ATOMIC.name(), expectedFailure);
  }

  static void assertBrokenPromise(PlantedBug bug, SimulatedFault fault, Promise promise)
      throws ReflectiveOperationException {
    var loader = new IsolatedClassLoader(bug::transformClass);

    String result = "";
    for (int seed = 1; seed <= MAX_SEED_COUNT && !result.contains(promise.name()); seed++) {
      result = loader.runSeed(seed, List.of(fault));
    }

    assertThat(result).contains(promise.name());
  }
}
