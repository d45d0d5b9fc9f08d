package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import java.util.List;
import org.junit.jupiter.api.Test;

class DetachFallbackTest {
  /** The second row of a pair leaves its first group by a NULL in the dependent of its second. */
  @Test
  void memoryBudgetDoesNotChangeTheDetachedCells() {
    var table =
        new TextTable("k v p w", "k -> v where w is not null", "p -> w")
            .addRows(
                2000,
                row -> (row % 2 == 0 ? "K%1$d a P%1$d y" : "K%1$d b P%1$d x").formatted(row / 2));
    table.setWorkerCount(1);
    List<Rewrite> expected = runFallback(table);

    table.setMemoryBudget(1 << 20);
    List<Rewrite> actual = runFallback(table);

    assertThat(actual.size()).isPositive().isEqualTo(expected.size());
    assertThat(actual).isEqualTo(expected);
  }

  private static List<Rewrite> runFallback(TextTable table) {
    RepairOptions options =
        new RepairOptions(RepairPolicy.GUARDED, 1, 1)
            .withParameters(InferenceParameters.DEFAULT.withValue(Parameter.MAX_ITERATIONS, 0));
    RepairResult result =
        table.runJob(context -> RepairPass.runFullPass(context, options)).getFirst();
    return List.copyOf(result.rewritesByBatch().getFirst());
  }
}
