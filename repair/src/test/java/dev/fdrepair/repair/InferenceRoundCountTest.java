package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Progress.Phase;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every round waits for the slowest worker, so no small reduction may take one of its own. */
class InferenceRoundCountTest {
  /**
   * The sample, the errors, the empty lookups of both phases and the rewrite limit take one round
   * each, and the counts before and after the vote two each. The support and the votes take one
   * each if they are gathered, and otherwise two.
   */
  @ParameterizedTest
  @CsvSource({"5, 11", "5000, 13"})
  void oneVoteTakesFewRounds(int tieCount, int expectedRoundCount) {
    var table =
        new TextTable("k v", "k -> v")
            .addRows(2 * tieCount, row -> "K%d value%d".formatted(row / 2, row));
    table.setWorkerCount(3);

    assertThat(table.runJob(InferenceRoundCountTest::countInferenceRounds))
        .containsOnly(expectedRoundCount);
  }

  private static int countInferenceRounds(WorkerContext context) {
    Map<Phase, Integer> firstRoundsByPhase = new EnumMap<>(Phase.class);
    var _ =
        RepairPass.runFullPass(
            new WorkerContext(
                context.schema(),
                context.rules(),
                context.batches(),
                context.exchange(),
                context.scheduler(),
                context.memoryBudgetBytes(),
                context.scratchSpace(),
                phase -> firstRoundsByPhase.put(phase, context.exchange().getRoundCount())),
            new RepairOptions(RepairPolicy.GUARDED, 1, 1));
    return firstRoundsByPhase.get(Phase.RECHECK) - firstRoundsByPhase.get(Phase.INFERENCE);
  }
}
