package dev.fdrepair.server.shard.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.proto.WriteResponse.Status;
import dev.fdrepair.server.shard.proto.StoredSession;
import dev.fdrepair.server.shard.proto.StoredSessions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteDeduplicatorTest {
  private static final long CLIENT = -1;

  private final WriteDeduplicator deduplicator =
      new WriteDeduplicator(StoredSessions.getDefaultInstance());
  private long position;

  @Test
  void answersARetryWithTheFirstResponseAlsoAfterARestore() {
    WriteResponse response = executeWrite(createId(CLIENT, 0));
    var restored = new WriteDeduplicator(deduplicator.toMessage());
    assertThat(restored.findResponse(createId(CLIENT, 0).setRetry(true).build()))
        .isEqualTo(response);
    assertThat(restored.findResponse(createId(CLIENT, 1).setRetry(true).build())).isNull();
  }

  @Test
  void refusesADelayedCopyOfACompletedWrite() {
    executeWrite(createId(CLIENT, 0));
    executeWrite(createId(CLIENT, 1).setFirstIncompleteSequence(1));
    assertIsEvicted(createId(CLIENT, 0));
    assertThat(deduplicator.toMessage().getSessions(0).getResponsesMap()).containsOnlyKeys(1L);
  }

  @Test
  void neverExecutesARetryWhoseSessionMayHaveBeenEvicted() {
    executeWrite(createId(CLIENT, 1));
    for (long client = 0; client < WriteDeduplicator.MAX_SESSIONS; client++) {
      executeWrite(createId(client, 0));
    }
    assertIsEvicted(createId(CLIENT, 1).setRetry(true));

    executeWrite(createId(CLIENT, 0));
    assertIsEvicted(createId(CLIENT, 1).setRetry(true));
    assertThat(
            deduplicator.findResponse(
                createId(CLIENT, 2).setRetry(true).setKnownPosition(position).build()))
        .isNull();
    assertThat(deduplicator.toMessage().getSessionsCount())
        .isEqualTo(WriteDeduplicator.MAX_SESSIONS);
  }

  @Test
  void boundsTheResponsesOfClientsThatEndAfterConcurrentWrites() {
    executeWrite(createId(CLIENT, 0));
    for (long client = 0; client < 100; client++) {
      for (long sequence = 0; sequence < 1_000; sequence++) {
        executeWrite(createId(client, sequence));
      }
    }

    assertThat(
            deduplicator.toMessage().getSessionsList().stream()
                .mapToInt(StoredSession::getResponsesCount)
                .sum())
        .isLessThanOrEqualTo(WriteDeduplicator.MAX_TOTAL_WEIGHT + 1_000);
    assertIsEvicted(createId(0, 0).setRetry(true));
    assertIsEvicted(createId(0, 0));
    assertThat(Stream.of(createId(CLIENT, 0), createId(0, 999), createId(90, 0)))
        .allMatch(id -> requireNonNull(deduplicator.findResponse(id.build())).getPosition() > 0);
  }

  @Test
  void firstAttemptBelowDiscardedResponsesIsSentAgainButNeverExecuted() {
    for (long client = 0; client < 40; client++) {
      for (long sequence = 1; sequence <= 1_000; sequence++) {
        executeWrite(createId(client, sequence));
      }
    }

    // Sequence 0 has never been executed. Sequence 1 has, so its first attempt is a delayed copy.
    for (long sequence = 0; sequence <= 1; sequence++) {
      WriteId.Builder id = createId(0, sequence).setChecksKnownPosition(true);
      assertThat(deduplicator.findResponse(id.build()))
          .isEqualTo(
              WriteResponse.newBuilder()
                  .setStatus(Status.KNOWN_POSITION_OUTDATED)
                  .setPosition(position)
                  .build());
      assertIsEvicted(id.setRetry(true));
    }
    executeWrite(createId(0, 1_001).setChecksKnownPosition(true).setKnownPosition(position));
  }

  @CanIgnoreReturnValue
  private WriteResponse executeWrite(WriteId.Builder id) {
    assertThat(deduplicator.findResponse(id.build())).isNull();
    WriteResponse response = WriteResponse.newBuilder().setPosition(++position).build();
    deduplicator.recordResponse(id.build(), response);
    deduplicator.limitResponses();
    return response;
  }

  private void assertIsEvicted(WriteId.Builder id) {
    assertThat(requireNonNull(deduplicator.findResponse(id.build())).getStatus())
        .isEqualTo(Status.RESULT_EVICTED);
  }

  private static WriteId.Builder createId(long clientId, long sequence) {
    return WriteId.newBuilder().setClientId(clientId).setSequence(sequence);
  }
}
