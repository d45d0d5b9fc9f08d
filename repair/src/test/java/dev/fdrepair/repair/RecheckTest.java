package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.table.RowBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Makes the counts wrong by hiding rows from them, and expects the pass to abort. */
class RecheckTest {
  @ParameterizedTest
  @EnumSource
  void passAbortsIfTheCountsMissAGroup(RepairPolicy policy) {
    var table = new TextTable("zip city", "zip -> city").addRows("1 Rome", "1 Oslo", "1 Oslo");

    assertThatThrownBy(() -> runPassWithoutFirstWorkersRows(table, policy))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ABORTED)
        .hasMessageContainingAll("recheck", "zip -> city");
  }

  @Test
  void passAbortsIfTheCountsMissAViolationThatARewriteCauses() {
    var table =
        new TextTable("phone zip city", "phone -> zip", "zip -> city")
            .addRows("- 1 Rome", "555 1 Oslo", "555 1 Oslo", "- - -", "555 2 Oslo");

    assertThatThrownBy(() -> runPassWithoutFirstWorkersRows(table, RepairPolicy.MERGE))
        .hasMessageContainingAll("recheck", "zip -> city");
  }

  private static void runPassWithoutFirstWorkersRows(TextTable table, RepairPolicy policy) {
    table.runJob(context -> {
      RowBatch batch = context.batches().getFirst();
      batch.getDeletedRows().set(0, batch.getRowCount(), context.exchange().getWorkerIndex() == 0);
      var faultyContext =
          new WorkerContext(
              context.schema(),
              context.rules(),
              context.batches(),
              context.exchange(),
              context.scheduler(),
              context.memoryBudgetBytes(),
              context.scratchSpace(),
              phase -> {
                if (phase.equals("recheck")) {
                  batch.getDeletedRows().clear();
                }
              });
      return RepairPass.runFullPass(faultyContext, new RepairOptions(policy, 1, 1));
    });
  }
}
