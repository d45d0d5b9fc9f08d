package dev.fdrepair.server.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.OperationDecision;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.client.controller.proto.Retention;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.server.shard.proto.FinishStep;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.StagedFile;
import dev.fdrepair.server.shard.proto.StoredTable;
import dev.fdrepair.server.shard.state.CommandResult.Rejected;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.PatchWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperationParticipantTest {
  private static final Schema SCHEMA = Schema.of(List.of("id", "city"), List.of("id"), List.of());
  private static final long PASS_ID = 5;

  private final Environment environment = Environment.createReal();
  private final TableFiles files;
  private final TableStore store;
  private final OperationParticipant participant;
  private long position;

  OperationParticipantTest(@TempDir Path directory) {
    files = new TableFiles(environment, directory, SCHEMA);
    ShardTable table = ShardTable.open(files, new FollowerHost(), StoredTable.getDefaultInstance());
    store = table.store();
    participant = table.participant();
  }

  @AfterEach
  void closeStore() {
    store.close();
    environment.close();
  }

  @Test
  void commitsOnceIfEveryStepIsRepeated() {
    for (OperationCommand.Builder step :
        List.of(
            createBegin(1), createStage(1), createPrepare(1), createFinish(1, Outcome.COMMITTED))) {
      assertAccepted(step, step);
    }
    assertThat(store.getVersion()).isEqualTo(1);
    assertThat(participant.isOperationOpen()).isFalse();
  }

  @Test
  void isInDoubtOnlyBetweenPrepareAndFinish() {
    assertAccepted(createBegin(1), createStage(1));
    assertThat(participant.findInDoubtOperation(0)).isEmpty();
    assertAccepted(createPrepare(1));
    assertThat(participant.findInDoubtOperation(0)).isPresent();
    assertThat(participant.findInDoubtOperation(PASS_ID)).isEmpty();
    assertAccepted(createFinish(1, Outcome.ABORTED));
    assertThat(participant.findInDoubtOperation(0)).isEmpty();
    assertThat(store.getVersion()).isZero();
  }

  @Test
  void fencesAnEarlierAttemptAndRequiresTheLaterAttemptsPatch() {
    assertAccepted(createBegin(1), createStage(1), createPrepare(1), createBegin(2));
    assertRejected(createStage(1), ErrorCode.FENCED);
    assertRejected(createPrepare(2), ErrorCode.FAILED_PRECONDITION);
    assertRejected(createFinish(2, Outcome.COMMITTED), ErrorCode.FAILED_PRECONDITION);
    assertAccepted(createStage(2), createPrepare(2), createFinish(2, Outcome.COMMITTED));
  }

  @Test
  void fencesAMarkerThatArrivesAfterTheAbort() {
    assertAccepted(createFinish(1, Outcome.ABORTED));
    assertRejected(createBegin(1), ErrorCode.FENCED);
    assertRejected(createStage(1), ErrorCode.FENCED);
  }

  @Test
  void keepsTheSnapshotIfARetentionPredatesTheDecision() {
    assertAccepted(
        createBegin(1), createStage(1), createPrepare(1), createFinish(1, Outcome.COMMITTED));
    participant.applyRetention(Retention.newBuilder().setSequence(1).build());
    OperationCommand.Builder finish = createFinish(1, Outcome.COMMITTED);
    finish.getFinishBuilder().getRetentionBuilder().setSequence(2).addSnapshotOperationIds(PASS_ID);
    assertAccepted(finish);
    participant.applyRetention(Retention.newBuilder().setSequence(1).build());
    assertThat(store.openBeforePatch(PASS_ID).getRowCount()).isZero();

    participant.applyRetention(Retention.newBuilder().setSequence(3).build());
    assertThatThrownBy(() -> store.openBeforePatch(PASS_ID))
        .hasMessageContaining("no longer retained");
    assertThat(store.findRewriteLog(PASS_ID)).isPresent();
  }

  @Test
  void refusesToPrepareTheApplyOfADryRunWhoseLogIsFinal() {
    OperationCommand.Builder finish = createFinish(1, Outcome.DRY_RUN);
    finish.getFinishBuilder().getRetentionBuilder().setSequence(1);
    OperationAttempt apply =
        OperationAttempt.newBuilder()
            .setOperationId(PASS_ID + 1)
            .setKind(OperationKind.APPLY)
            .setSourceOperationId(PASS_ID)
            .build();
    assertAccepted(createBegin(1), createStage(1), finish, createBegin(1).setOperation(apply));

    assertRejected(createPrepare(1).setOperation(apply), ErrorCode.VERSION_EXPIRED);
  }

  private void assertAccepted(OperationCommand.Builder... steps) {
    for (OperationCommand.Builder step : steps) {
      assertThat(participant.applyStep(step.build(), ++position)).isEqualTo(CommandResult.ACCEPTED);
    }
  }

  private void assertRejected(OperationCommand.Builder step, ErrorCode expectedCode) {
    assertThat(participant.applyStep(step.build(), ++position))
        .isInstanceOfSatisfying(
            Rejected.class, rejected -> assertThat(rejected.code()).isEqualTo(expectedCode));
  }

  private OperationCommand.Builder createStage(int attempt) {
    try (var writer = new PatchWriter(files)) {
      return createStep(attempt).setStage(StagedFile.newBuilder().setName(writer.finish()));
    }
  }

  private static OperationCommand.Builder createBegin(int attempt) {
    return createStep(attempt).setBegin(Schemas.toMessage(SCHEMA));
  }

  private static OperationCommand.Builder createPrepare(int attempt) {
    return createStep(attempt).setPrepare(true);
  }

  private static OperationCommand.Builder createFinish(int attempt, Outcome outcome) {
    return createStep(attempt)
        .setFinish(
            FinishStep.newBuilder()
                .setDecision(
                    OperationDecision.newBuilder()
                        .setOutcome(outcome)
                        .setAttempt(attempt)
                        .setTableVersion(1)));
  }

  private static OperationCommand.Builder createStep(int attempt) {
    return OperationCommand.newBuilder()
        .setOperation(
            OperationAttempt.newBuilder()
                .setOperationId(PASS_ID)
                .setKind(OperationKind.REPAIR)
                .setAttempt(attempt));
  }

  private static final class FollowerHost implements StoreHost {
    @Override
    public void reportCorruptFile(String name) {}

    @Override
    public void releaseFiles(List<String> names) {}

    @Override
    public boolean isLeader() {
      return false;
    }

    @Override
    public CompletableFuture<?> proposeCompactionBegin() {
      throw new AssertionError("a follower compacts");
    }

    @Override
    public CompletableFuture<?> proposeCompactionFinish(
        long beginPosition, String baseFileName, List<String> fileNames) {
      throw new AssertionError("a follower compacts");
    }
  }
}
