package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void preparedRowsStayWithinTheMemoryBudget() {
    var simulation = new Simulation(1);
    simulation.setHeapBytes(128 << 20);
    try (var fixture =
        new ClusterFixture(simulation, 3, 1_000, NodeOptions.DEFAULT_RECENT_PASS_COUNT)) {
      fixture.loadDirtyTable(1);
      List<Table> tables =
          Stream.generate(() -> connectTable(fixture).withTimeout(Duration.ofSeconds(1)))
              .limit(20)
              .toList();
      // No part is finished, so all rows of an applied transaction but the primary's stay prepared.
      simulation
          .getNetwork()
          .setRequestDelays(
              method -> Duration.ofHours(method.equals("shard.appendTransactionStep") ? 1 : 0));

      List<CompletableFuture<WriteResult>> results = new ArrayList<>();
      for (Table table : tables) {
        String prefix = results.size() + "-";
        results.add(
            table.writeAllAsync(
                IntStream.range(0, 5_000)
                    .mapToObj(row -> Mutation.put(Key.of(prefix + row)).set("city", "new"))
                    .toList()));
        simulation.runFor(Duration.ofMillis(20));
      }
      simulation.runFor(Duration.ofSeconds(2));

      // Each takes 1.8 MB of a pool of 13 MB.
      assertThat(results).filteredOn(TransactionOverloadTest::isSuccess).hasSizeBetween(5, 9);
      simulation.getNetwork().setRequestDelays(_ -> Duration.ZERO);
      simulation.runFor(Duration.ofSeconds(10));
      for (int node = 0; node < 3; node++) {
        MemoryBudget budget = fixture.cluster.getProcess(node).getEnvironment().memory();
        assertThat(budget.getReservedBytes(MemoryPool.TRANSACTIONS)).isZero();
      }
    }
  }

  @Test
  void transactionsOfAnUnavailableShardDelayNoOthers() {
    try (var fixture = new ClusterFixture(1, 5)) {
      fixture.loadDirtyTable(1);
      Table table = fixture.client.openTable(TABLE);
      fixture.cluster.getProcess(0).losePower();
      fixture.cluster.getProcess(1).losePower();
      fixture.simulation.runFor(Duration.ofSeconds(5));
      LeaderRouter router = fixture.client.getControllerClient().getRouter();
      Map<Boolean, List<Key>> keysByAvailability =
          IntStream.range(0, 20_000)
              .mapToObj(number -> Key.of("key" + number))
              .collect(
                  Collectors.partitioningBy(
                      key -> !router.getReplicas(table.getShard(key)).containsAll(List.of(0, 1))));
      Iterator<Key> availableKeys = keysByAvailability.get(true).iterator();
      Iterator<Key> unavailableKeys = keysByAvailability.get(false).iterator();

      List<CompletableFuture<WriteResult>> stalledResults = new ArrayList<>();
      for (int step = 0; step < 40; step++) {
        for (int index = 0; index < 40; index++) {
          stalledResults.add(putKeys(table, availableKeys.next(), unavailableKeys.next()));
        }
        CompletableFuture<WriteResult> result =
            putKeys(table, availableKeys.next(), availableKeys.next(), availableKeys.next());
        fixture.simulation.runFor(Duration.ofMillis(150));
        // The first attempts keep their permits for two seconds.
        assertThat(step < 25 || isSuccess(result)).as("the transaction of step %d", step).isTrue();
      }
      fixture.cluster.startNode(0);
      fixture.cluster.startNode(1);
      fixture.simulation.runFor(Duration.ofSeconds(9));

      assertThat(stalledResults).allMatch(TransactionOverloadTest::isSuccess);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countFindsItsCutBesideAbandonedParts(boolean losesAborts) {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadDirtyTable(1);
      Table reader = fixture.client.openTable(TABLE);
      Table writer = connectTable(fixture);
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(method ->
              Duration.ofHours(losesAborts && method.equals("rows.abortTransaction") ? 1 : 0));
      var random = new SplittableRandom(1);
      var sequence = new AtomicInteger();
      Runnable step =
          () -> {
            // The timeouts end at every step of a commit, and some transactions finish in time.
            Table table =
                writer.withTimeout(Duration.ofNanos(random.nextInt(1_000_000, 15_000_000)));
            var _ = table.writeAllAsync(createMutations(writer, sequence.getAndIncrement()));
          };
      for (int index = 0; index < 3_000; index++) {
        fixture.simulation.schedule(Duration.ofMillis(4L * index), step);
      }
      fixture.simulation.runFor(Duration.ofSeconds(2));

      CompletableFuture<Long> count = reader.countAsync(Filter.equalTo("city", "new"));
      fixture.simulation.runFor(Duration.ofMillis(losesAborts ? 9_000 : 500));

      assertThat(count).isCompletedWithValueMatching(rows -> rows > 0 && rows % 2 == 0);
    }
  }

  private static boolean isSuccess(CompletableFuture<?> result) {
    return result.state() == Future.State.SUCCESS;
  }

  private static Table connectTable(ClusterFixture fixture) {
    return fixture.cluster.connectClient(fixture.cluster.startClientProcess()).openTable(TABLE);
  }

  private static CompletableFuture<WriteResult> putKeys(Table table, Key... keys) {
    return table.writeAllAsync(
        Stream.of(keys).map(key -> Mutation.put(key).set("city", "new")).toList());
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
