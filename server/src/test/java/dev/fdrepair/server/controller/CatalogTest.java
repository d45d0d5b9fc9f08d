package dev.fdrepair.server.controller;

import static dev.fdrepair.server.controller.CatalogFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.admin.proto.DropTableRequest;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassRequest;
import dev.fdrepair.client.admin.proto.ScheduleRequest;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.TableRecord;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private final CatalogFixture fixture = new CatalogFixture();

  @Test
  void abortedFirstLoadLeavesNoTable() {
    long load = fixture.beginLoad();
    assertThat(fixture.getCatalog().listTables()).isEmpty();

    fixture.endOperation(load, Outcome.ABORTED);

    assertThat(fixture.getCatalog().findTable(TABLE)).isEmpty();
  }

  @Test
  void closingAnOperationOfARemovedTableKeepsTheLockOfItsSuccessor() {
    long abortedLoad = fixture.beginLoad();
    fixture.decideOperation(abortedLoad, Outcome.ABORTED, 0);
    long load = fixture.beginLoad();

    fixture.closeOperation(abortedLoad);

    assertThat(fixture.getCatalog().findTable(TABLE))
        .map(TableRecord::getLockOperationId)
        .contains(load);
  }

  @Test
  void lockIsHeldUntilTheOperationCloses() {
    fixture.createTableWithRules();
    long repair = fixture.startRepair();
    fixture.decideOperation(repair, Outcome.ABORTED, 0);

    assertThatThrownBy(fixture::beginLoad).hasMessageContaining("locked by pass 1");
    assertThatThrownBy(fixture::setRules).hasMessageContaining("locked by pass 1");
    fixture.closeOperation(repair);
    assertThat(fixture.getCatalog().isLocked(TABLE)).isFalse();
  }

  @Test
  void firstDecisionIsFinal() {
    fixture.createTableWithRules();
    long repair = fixture.startRepair();
    fixture.startAttempt(repair);

    fixture.decideOperation(repair, Outcome.ABORTED, 0);
    fixture.decideOperation(repair, Outcome.COMMITTED, 1);

    assertThat(fixture.getHistory().getPass(1).getState()).isEqualTo(Pass.State.ABORTED);
    assertThat(fixture.getHistory().table().getTable().getVersion()).isEqualTo(1);
  }

  @Test
  void replacedAttemptCannotCommit() {
    fixture.createTableWithRules();
    long repair = fixture.startRepair();
    fixture.startAttempt(repair);
    fixture.startAttempt(repair);

    assertThatThrownBy(() -> fixture.decideOperation(repair, Outcome.COMMITTED, 1))
        .hasMessageContaining("replaced by attempt 2");
  }

  @Test
  void retriedRequestStartsOnePass() {
    fixture.createTableWithRules();
    var request = StartPassRequest.newBuilder().setRepair(PassOptions.getDefaultInstance());
    fixture.endOperation(fixture.startPass(request), Outcome.COMMITTED);

    fixture.applyCommand(CatalogCommand.newBuilder().setStartPass(request));

    assertThat(fixture.getHistory().table().getPassesList()).hasSize(1);
  }

  @Test
  void applyIsRefusedAfterALoadOrARuleChange() {
    fixture.createTableWithRules();
    fixture.endOperation(fixture.startRepair(), Outcome.DRY_RUN);
    var apply = StartPassRequest.newBuilder().setApplyPass(1);

    fixture.endOperation(fixture.beginLoad(), Outcome.COMMITTED);
    assertThatThrownBy(() -> fixture.startPass(apply)).hasMessageContaining("has committed since");
    fixture.setRules();
    assertThatThrownBy(() -> fixture.startPass(apply)).hasMessageContaining("rules have changed");
  }

  @Test
  void dryRunSurvivesAnAbortedApplyAndBecomesTheBaselineOnceApplied() {
    fixture.createTableWithRules();
    long dryRun = fixture.startRepair();
    fixture.endOperation(dryRun, Outcome.DRY_RUN);
    var apply = StartPassRequest.newBuilder().setApplyPass(1);

    fixture.endOperation(fixture.startPass(apply), Outcome.ABORTED);
    assertThat(fixture.getHistory().findBaseline()).isEmpty();
    fixture.endOperation(fixture.startPass(apply), Outcome.COMMITTED);
    assertThat(fixture.getHistory().findBaseline()).map(Pass::getOperationId).contains(dryRun);
  }

  @Test
  void baselineIsTheLastCommittedRepairUnderTheCurrentRules() {
    fixture.createTableWithRules();
    fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);
    fixture.endOperation(fixture.startRepair(), Outcome.ABORTED);
    fixture.endOperation(fixture.startRepair(), Outcome.DRY_RUN);
    fixture.endOperation(
        fixture.startPass(StartPassRequest.newBuilder().setUndoPass(1)), Outcome.COMMITTED);

    assertThat(fixture.getHistory().findBaseline()).map(Pass::getNumber).contains(1);
    fixture.setRules();
    assertThat(fixture.getHistory().findBaseline()).isEmpty();
  }

  @Test
  void undoNeedsNoSnapshotExceptInTheReplayOfAnOldCommand() {
    fixture.createTableWithRules();
    for (int count = 0; count < 6; count++) {
      fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);
    }

    assertThat(fixture.getHistory().listRetainedOperationIds()).hasSize(5);
    var request = StartPassRequest.newBuilder().setRequestId(-1).setTable(TABLE).setUndoPass(1);
    CatalogCommand.Builder command = CatalogCommand.newBuilder().setStartPass(request);
    assertThatThrownBy(() -> fixture.applyCommand(command))
        .hasMessageContaining("pass 1 has no snapshot");
    long undo = fixture.applyCommand(command.setReferencedPass(fixture.getHistory().getPass(1)));
    assertThat(fixture.getCatalog().getOperation(undo).getSourceOperationId())
        .isEqualTo(fixture.getHistory().getPass(1).getOperationId());
  }

  @Test
  void deletingPassesKeepsTheNumbersOfTheOthers() {
    fixture.createTableWithRules();
    fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);
    long second = fixture.startRepair();
    fixture.endOperation(second, Outcome.COMMITTED);

    fixture.applyCommand(
        CatalogCommand.newBuilder()
            .setDeletePasses(PassRequest.newBuilder().setTable(TABLE).setPass(2)));

    assertThatThrownBy(() -> fixture.getHistory().getPass(1)).hasMessageContaining("no pass 1");
    assertThat(fixture.getHistory().getPass(2).getOperationId()).isEqualTo(second);
    assertThat(fixture.getHistory().table().getOldestLoggedOperationId()).isEqualTo(second);
  }

  @Test
  void ruleChangeTurnsTheScheduleOff() {
    fixture.createTableWithRules();
    fixture.applyCommand(
        CatalogCommand.newBuilder()
            .setSetSchedule(ScheduleRequest.newBuilder().setTable(TABLE).setIntervalMillis(1_000)));

    fixture.setRules();

    var scheduledPass =
        CatalogCommand.newBuilder()
            .setStartScheduledPass(StartPassRequest.newBuilder().setTable(TABLE));
    assertThat(fixture.getHistory().table().getRules(1).getScheduleDisabled()).isTrue();
    assertThatThrownBy(() -> fixture.applyCommand(scheduledPass))
        .hasMessageContaining("schedule is off");
  }

  @Test
  void undoDoesNotReviveAPassThatWasDeletedAfterItsProposerReadIt() {
    fixture.createTableWithRules();
    fixture.endOperation(fixture.startRepair(), Outcome.COMMITTED);
    fixture.endOperation(fixture.startRepair(), Outcome.ABORTED);
    var undo =
        CatalogCommand.newBuilder()
            .setStartPass(
                StartPassRequest.newBuilder().setRequestId(-1).setTable(TABLE).setUndoPass(1))
            .setReferencedPass(fixture.getHistory().getPass(1));

    fixture.applyCommand(
        CatalogCommand.newBuilder()
            .setDeletePasses(PassRequest.newBuilder().setTable(TABLE).setPass(2)));

    assertThatThrownBy(() -> fixture.applyCommand(undo)).hasMessageContaining("no pass 1");
    assertThat(fixture.getHistory().listRepairedRules()).hasSize(1);
  }

  @Test
  void delayedDeletionsDoNotAffectARecreatedTable() {
    fixture.createTableWithRules();
    long tableId = fixture.getHistory().table().getTable().getTableId();
    var drop = DropTableRequest.newBuilder().setTable(TABLE).setTableId(tableId);
    fixture.applyCommand(CatalogCommand.newBuilder().setDropTable(drop.setRequestId(-1)));
    fixture.createTableWithRules();
    var deletion = PassRequest.newBuilder().setTable(TABLE).setTableId(tableId).setPass(1);

    assertThatThrownBy(() ->
            fixture.applyCommand(CatalogCommand.newBuilder().setBeginDrop(drop.setRequestId(-2))))
        .hasMessageContaining("created again");
    assertThatThrownBy(
            () -> fixture.applyCommand(CatalogCommand.newBuilder().setDeletePasses(deletion)))
        .hasMessageContaining("created again");
  }

  @Test
  void dropRemovesTheTableOnlyWhenItCommits() {
    fixture.createTableWithRules();
    var drop = DropTableRequest.newBuilder().setTable(TABLE);

    fixture.endOperation(
        fixture.applyCommand(CatalogCommand.newBuilder().setBeginDrop(drop.setRequestId(-1))),
        Outcome.ABORTED);
    long operationId =
        fixture.applyCommand(CatalogCommand.newBuilder().setBeginDrop(drop.setRequestId(-2)));

    assertThat(fixture.getCatalog().findTable(TABLE)).isPresent();
    fixture.endOperation(operationId, Outcome.COMMITTED);
    assertThat(fixture.getCatalog().findTable(TABLE)).isEmpty();
  }

  @Test
  void delayedDuplicateDoesNotTurnAScheduleOnAgain() {
    fixture.createTableWithRules();
    setSchedule(-1, 1_000);
    setSchedule(-2, 0);

    setSchedule(-1, 1_000);

    assertThat(fixture.getHistory().table().getScheduleIntervalMillis()).isZero();
  }

  @Test
  void scheduledPassesDoNotEvictTheRequestsOfClients() {
    fixture.createTableWithRules();
    var request = StartPassRequest.newBuilder().setRepair(PassOptions.getDefaultInstance());
    fixture.endOperation(fixture.startPass(request), Outcome.COMMITTED);
    setSchedule(-1, 1);

    for (int count = 1; count <= 300; count++) {
      var scheduled = StartPassRequest.newBuilder().setTable(TABLE).setRequestId(-count);
      fixture.endOperation(
          fixture.applyCommand(CatalogCommand.newBuilder().setStartScheduledPass(scheduled)),
          Outcome.COMMITTED);
    }

    assertThat(fixture.getCatalog().findOperationByRequest(request.getRequestId())).isPresent();
    assertThat(fixture.getCatalog().state().getOperationsCount()).isLessThan(50);
  }

  private void setSchedule(long requestId, long intervalMillis) {
    var request = ScheduleRequest.newBuilder().setRequestId(requestId).setTable(TABLE);
    fixture.applyCommand(
        CatalogCommand.newBuilder().setSetSchedule(request.setIntervalMillis(intervalMillis)));
  }
}
