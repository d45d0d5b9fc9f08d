package dev.fdrepair.cli.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.OperationKind;
import org.junit.jupiter.api.Test;

/** The results of a pass whose commit a shard has yet to apply. */
class PendingCountsTest {
  private final Pass.Builder pass =
      Pass.newBuilder()
          .setState(Pass.State.COMMITTED)
          .setCountsPending(true)
          .setStatistics(PassStatistics.newBuilder().setRewrites(5));

  @Test
  void repairHasItsRewritesButNoSupersededCount() {
    assertThat(PassJson.toJson(pass.setKind(OperationKind.REPAIR).build()))
        .containsEntry("rewrites", 5L)
        .containsEntry("rewrites_superseded", null);
  }

  @Test
  void undoHasNoCounts() {
    Pass undo = pass.setKind(OperationKind.UNDO).build();

    assertThat(PassJson.toJson(undo))
        .containsEntry("cells_restored", null)
        .containsEntry("cells_skipped", null);
    assertThat(PassText.formatPass(undo)).contains("not yet known");
  }
}
