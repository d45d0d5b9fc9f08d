package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionOverloadTest {
  private static final int TRANSACTION_COUNT = 4_000;

  @Test
  void transactionsBeyondTheCapacityWaitInTheClientAndAreThenRefused() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(1);
      Table table = fixture.client.openTable(TABLE);
      Table limitedTable = table.withTimeout(Duration.ofSeconds(2));
      var writeCount = new AtomicInteger();
      fixture
          .simulation
          .getNetwork()
          .setRequestListener(method -> writeCount.addAndGet(method.equals("rows.write") ? 1 : 0));
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(method -> Duration.ofMillis(method.equals("rows.write") ? 200 : 0));

      List<CompletableFuture<WriteResult>> results =
          IntStream.range(0, TRANSACTION_COUNT)
              .mapToObj(number -> limitedTable.writeAllAsync(createMutations(table, number)))
              .toList();
      fixture.simulation.runFor(Duration.ofSeconds(3));

      List<CompletableFuture<WriteResult>> failures =
          results.stream().filter(result -> result.state() != Future.State.SUCCESS).toList();
      int commitCount = TRANSACTION_COUNT - failures.size();
      assertThat(commitCount).isBetween(500, TRANSACTION_COUNT / 2);
      assertThat(failures)
          .map(result -> FdRepairException.from(result.exceptionNow()).getCode())
          .containsOnly(ErrorCode.OVERLOADED);
      assertThat(writeCount.get()).isLessThan(3 * commitCount);
      assertThat(table.count(Filter.equalTo("city", "new"))).isEqualTo(2L * commitCount);
    }
  }

  /** Returns puts of two new rows in different shards. */
  private static List<Mutation> createMutations(Table table, int number) {
    Key firstKey = Key.of("first" + number);
    Key secondKey =
        IntStream.iterate(0, suffix -> suffix + 1)
            .mapToObj(suffix -> Key.of("second" + number + "-" + suffix))
            .filter(key -> table.getShard(key) != table.getShard(firstKey))
            .findFirst()
            .orElseThrow();
    return List.of(
        Mutation.put(firstKey).set("city", "new"), Mutation.put(secondKey).set("city", "new"));
  }
}
