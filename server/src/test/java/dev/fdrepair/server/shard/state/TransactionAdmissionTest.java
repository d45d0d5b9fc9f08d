package dev.fdrepair.server.shard.state;

import static dev.fdrepair.server.shard.state.TransactionAdmission.MAX_LIMIT;
import static dev.fdrepair.server.shard.state.TransactionAdmission.MAX_PART_DURATION;
import static dev.fdrepair.server.shard.state.TransactionAdmission.MIN_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.server.shard.state.TransactionAdmission.Permit;
import dev.fdrepair.server.shard.state.TransactionAdmission.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransactionAdmissionTest {
  private long nowNanos;
  private long nextSequence;
  private final MemoryBudget memory = new MemoryBudget(1 << 30);
  private final TransactionAdmission admission = new TransactionAdmission(() -> nowNanos, memory);

  @Test
  void partsBeyondTheLimitAreRefusedUnlessTheyRepeatAPreparedStep() {
    List<Permit> permits = fillLimit(0);

    assertThat(permits).hasSize(MAX_LIMIT);
    assertThat(admission.admitPart(createPrepare(1, false), false)).isEqualTo(Refusal.OVERLOADED);
    assertThat(admission.admitPart(createPrepare(1, true), false)).isEqualTo(Refusal.OVERLOADED);
    assertThat(admission.admitPart(createPrepare(1, true), true)).isInstanceOf(Permit.class);
  }

  @Test
  void overduePartsLowerTheLimitButBlockOnlyTheirPrimary() {
    List<Permit> overduePermits = fillLimit(0);
    nowNanos += MAX_PART_DURATION.toNanos() + 1;

    assertThat(admission.admitPart(createPrepare(0, false), false))
        .isEqualTo(Refusal.PRIMARY_OVERDUE);
    List<Permit> permits = fillLimit(1);
    assertThat(permits).hasSize(MIN_LIMIT);

    Stream.concat(overduePermits.stream(), permits.stream()).forEach(Permit::release);
    assertThat(fillLimit(0)).hasSize(2 * MIN_LIMIT);
  }

  @Test
  void largePartsCountByTheirMutations() {
    assertThat(Stream.generate(() -> admission.admitPart(createLargePrepare(), false)).limit(100))
        .filteredOn(Permit.class::isInstance)
        .hasSize(3);
  }

  @Test
  void fullPoolRefusesLargePartsBeforeSmallOnes() {
    MemoryAccount otherReplicas = memory.openAccount(MemoryPool.TRANSACTIONS);
    otherReplicas.forceReserveBytes(memory.getLimitBytes(MemoryPool.TRANSACTIONS));

    assertThat(admission.admitPart(createLargePrepare(), false)).isEqualTo(Refusal.OVERLOADED);
    assertThat(admission.admitPart(createPrepare(0, false), false)).isInstanceOf(Permit.class);
    otherReplicas.forceReserveBytes(memory.getGuaranteedBytes(MemoryPool.TRANSACTIONS));
    assertThat(admission.admitPart(createPrepare(0, false), false)).isEqualTo(Refusal.OVERLOADED);
  }

  @Test
  void abortWaitsForAPendingStep() {
    WriteRequest request = createPrepare(0, false);
    var permit = (Permit) admission.admitPart(request, false);
    CompletableFuture<Void> stepEnd = admission.awaitSteps(request.getPrepare().getCommitId());

    assertThat(stepEnd).isNotDone();
    permit.endStep();
    assertThat(stepEnd).isCompleted();
    assertThat(memory.getReservedBytes(MemoryPool.TRANSACTIONS)).isZero();
  }

  private WriteRequest createLargePrepare() {
    return createPrepare(0, false).toBuilder()
        .addAllMutations(Collections.nCopies(9_000, RowMutation.getDefaultInstance()))
        .build();
  }

  private List<Permit> fillLimit(int primaryShard) {
    return Stream.generate(() -> admission.admitPart(createPrepare(primaryShard, false), false))
        .limit(50_000)
        .filter(Permit.class::isInstance)
        .map(Permit.class::cast)
        .toList();
  }

  private WriteRequest createPrepare(int primaryShard, boolean isRetry) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request.getIdBuilder().setRetry(isRetry);
    request
        .getPrepareBuilder()
        .setPrimaryShard(primaryShard)
        .getCommitIdBuilder()
        .setSequence(nextSequence++);
    return request.build();
  }
}
