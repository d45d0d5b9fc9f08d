package dev.fdrepair.server.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.shard.proto.StoredTransactions;
import dev.fdrepair.server.shard.proto.StoredTransactions.PreparedPart;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BlockedRequestsTest {
  private static final long TABLE_ID = 1;
  private static final Schema SCHEMA = Schema.of(List.of("id"), List.of("id"), List.of());
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final Scheduler scheduler = Environment.createReal().scheduler();
  private final BlockedRequests requests = new BlockedRequests(scheduler);
  private final ShardTransactions transactions =
      new ShardTransactions(StoredTransactions.getDefaultInstance(), _ -> SCHEMA);

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void readsAttachOneCallbackWhateverTheirNumberAndThatOfTheParts() {
    for (int sequence = 0; sequence < 100; sequence++) {
      addPart(sequence);
    }

    List<CompletableFuture<Boolean>> reads =
        Stream.generate(() -> startRead(Duration.ofMillis(1))).limit(100).toList();

    assertThat(reads).map(CompletableFuture::join).containsOnly(false);
    assertThat(
            transactions.listParts().stream()
                .mapToInt(part -> part.release().getNumberOfDependents())
                .sum())
        .isEqualTo(1);
  }

  @Test
  void readWaitsForAllEarlierPartsAndNoLaterOne() {
    addPart(0);
    addPart(1);
    CompletableFuture<Boolean> read = startRead(LONG_TIMEOUT);
    addPart(2);

    transactions.removeParts(transactions.listParts(createCommitId(1)));
    assertThat(read).isNotDone();
    transactions.removeParts(transactions.listParts(createCommitId(0)));
    assertThat(read).isCompletedWithValue(true);
  }

  @Test
  void readIsRefusedIfTheStateIsReplaced() {
    addPart(0);
    CompletableFuture<Boolean> read = startRead(LONG_TIMEOUT);

    transactions.failWaiters();

    assertThat(read).isCompletedWithValue(false);
  }

  private CompletableFuture<Boolean> startRead(Duration timeout) {
    return requests.awaitRelease(transactions.combineTableReleases(TABLE_ID), timeout);
  }

  private void addPart(long sequence) {
    PreparedPart.Builder part = PreparedPart.newBuilder();
    part.getCommandBuilder()
        .getRequestBuilder()
        .setTableId(TABLE_ID)
        .getPrepareBuilder()
        .setCommitId(createCommitId(sequence));
    transactions.addPart(part.build(), SCHEMA);
  }

  private static WriteId createCommitId(long sequence) {
    return WriteId.newBuilder().setSequence(sequence).build();
  }
}
