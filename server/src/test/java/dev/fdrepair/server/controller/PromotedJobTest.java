package dev.fdrepair.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import org.junit.jupiter.api.Test;

class PromotedJobTest {
  @Test
  void restoreOfWhichTheSurvivorSawOnlyTheStartOpensNoTable() {
    var fixture = new CatalogFixture();
    CatalogCommand.Builder start = CatalogCommand.newBuilder();
    start.getBackupBuilder().getStartJobBuilder().getRestoreBuilder().setNewName("restored");
    long jobId = fixture.applyCommand(start);
    CatalogCommand.Builder begin = CatalogCommand.newBuilder();
    begin
        .getBackupBuilder()
        .setJobId(jobId)
        .getBeginRestoreBuilder()
        .getTableBuilder()
        .setName("restored");

    fixture.applyCommand(
        CatalogCommand.newBuilder().setResumeAfterPromotion(ShardMapChanges.getDefaultInstance()));

    assertThatThrownBy(() -> fixture.applyCommand(begin))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ABORTED);
  }

  @Test
  void backupThatTheLostReplicasMayHaveConfirmedIsNotRepeated() {
    var fixture = new CatalogFixture();
    CatalogCommand.Builder start = CatalogCommand.newBuilder();
    start.getBackupBuilder().getStartJobBuilder().getBackupBuilder().setKeepCount(1);
    fixture.applyCommand(start);

    fixture.applyCommand(
        CatalogCommand.newBuilder().setResumeAfterPromotion(ShardMapChanges.getDefaultInstance()));

    assertThat(fixture.getCatalog().state().getBackup().hasRunningJob()).isFalse();
  }
}
