package dev.fdrepair.server.shard.state;

import static dev.fdrepair.server.shard.state.TransactionAdmission.MAX_LIMIT;
import static dev.fdrepair.server.shard.state.TransactionAdmission.MAX_PART_DURATION;
import static dev.fdrepair.server.shard.state.TransactionAdmission.MIN_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.server.shard.state.TransactionAdmission.Permit;
import dev.fdrepair.server.shard.state.TransactionAdmission.Refusal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransactionAdmissionTest {
  private long nowNanos;
  private long nextSequence;
  private final TransactionAdmission admission = new TransactionAdmission(() -> nowNanos);

  @Test
  void partsBeyondTheLimitAreRefusedUnlessTheyAreRetries() {
    List<Permit> permits = fillLimit(0);

    assertThat(permits).hasSize(MAX_LIMIT);
    assertThat(admission.admitPart(createPrepare(1, false))).isEqualTo(Refusal.OVERLOADED);
    assertThat(admission.admitPart(createPrepare(1, true))).isInstanceOf(Permit.class);
  }

  @Test
  void overduePartsLowerTheLimitButBlockOnlyTheirPrimary() {
    List<Permit> overduePermits = fillLimit(0);
    nowNanos += MAX_PART_DURATION.toNanos() + 1;

    assertThat(admission.admitPart(createPrepare(0, false))).isEqualTo(Refusal.PRIMARY_OVERDUE);
    List<Permit> permits = fillLimit(1);
    assertThat(permits).hasSize(MIN_LIMIT);

    Stream.concat(overduePermits.stream(), permits.stream()).forEach(Permit::release);
    assertThat(fillLimit(0)).hasSize(2 * MIN_LIMIT);
  }

  private List<Permit> fillLimit(int primaryShard) {
    return Stream.generate(() -> admission.admitPart(createPrepare(primaryShard, false)))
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
