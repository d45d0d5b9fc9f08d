package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every round waits for the slowest worker, so no small reduction may take one of its own. */
class InferenceRoundCountTest {
  /**
   * The sample, the errors, the empty retraction check and the empty lookups of both phases take
   * one round each, and the counts before and after the vote two each. The support takes one if it
   * is gathered, and otherwise two. The votes share the round of the lookups, and take one more
   * unless they are gathered.
   */
  @ParameterizedTest
  @CsvSource({"5, 10", "5000, 12"})
  void oneVoteTakesFewRounds(int tieCount, int expectedRoundCount) {
    var table =
        new TextTable("k v", "k -> v")
            .addRows(2 * tieCount, row -> "K%d value%d".formatted(row / 2, row));
    table.setWorkerCount(3);

    assertThat(table.runJob(context -> countInferenceRounds(context, InferenceParameters.DEFAULT)))
        .containsOnly(expectedRoundCount);
  }

  @Test
  void fallbackRoundCountDoesNotGrowWithTheLengthOfARuleChain() {
    assertThat(countFallbackRounds("a -> b", "b -> c", "c -> d", "d -> e", "e -> v"))
        .isEqualTo(countFallbackRounds("d -> e", "e -> v"))
        .isGreaterThan(countFallbackRounds("e -> v"));
  }

  /** One row in ten has another {@code v}, and must leave the group of every rule. */
  private static int countFallbackRounds(String... rules) {
    var table =
        new TextTable("a b c d e v", rules)
            .addRows(
                1000,
                row ->
                    "A%1$d B%1$d C%1$d D%1$d E%1$d V%2$d"
                        .formatted(row / 10, row % 10 == 0 ? 1000 + row : row / 10));
    table.setWorkerCount(3);
    InferenceParameters parameters =
        InferenceParameters.DEFAULT
            .withValue(Parameter.MAX_ITERATIONS, 0)
            .withValue(Parameter.DECISIVE_MARGIN, 1000);
    return table.runJob(context -> countInferenceRounds(context, parameters)).getFirst();
  }

  private static int countInferenceRounds(WorkerContext context, InferenceParameters parameters) {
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
            new RepairOptions(RepairPolicy.GUARDED, 1, 1).withParameters(parameters));
    return firstRoundsByPhase.get(Phase.STAGE) - firstRoundsByPhase.get(Phase.INFERENCE);
  }
}
