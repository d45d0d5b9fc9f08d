package dev.fdrepair.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.PeerRequests;
import dev.fdrepair.core.exchange.WorkerResources;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.exchange.ExchangeService;
import dev.fdrepair.rpc.exchange.LogicalWorker;
import dev.fdrepair.rpc.exchange.Membership;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.rpc.exchange.WorkerPlan;
import dev.fdrepair.rpc.exchange.WorkerPlan.LogLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkExchangeTest {
  private static final WorkerResources RESOURCES = new WorkerResources(1 << 20, 1 << 20, 1);

  private static final int ROUND_COUNT = 4;

  @TempDir Path temporaryDirectory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 25, 27})
  void everyWorkerReceivesItsPayloadsAndTheOrderedReduction(int workerCount) throws IOException {
    try (var cluster = new LoopbackCluster(temporaryDirectory, "127.0.0.1", workerCount)) {
      Scheduler scheduler = cluster.environment.scheduler();
      openExchanges(cluster).stream()
          .map(exchange ->
              scheduler.startTask("worker", Executors.callable(() -> checkRounds(exchange))))
          .toList()
          .forEach(scheduler::await);
    }
  }

  /** The workers of a host are adjacent, interleaved, or of unequal number. */
  @ParameterizedTest
  @ValueSource(strings = {"00", "001122", "0120210", "2220001"})
  void logicalWorkersExchangeLikeNodes(String hosts) throws IOException {
    List<Integer> hostsByWorker = hosts.chars().mapToObj(digit -> digit - '0').toList();
    int hostCount = Collections.max(hostsByWorker) + 1;
    try (var cluster = new LoopbackCluster(temporaryDirectory, "127.0.0.1", hostCount)) {
      Scheduler scheduler = cluster.environment.scheduler();
      Function<LogicalWorker, byte[]> function =
          exchange -> {
            checkRounds(exchange);
            checkRequests(exchange);
            return new byte[] {(byte) exchange.getWorkerIndex()};
          };
      List<CompletableFuture<byte[]>> tasks =
          openExchanges(cluster).stream()
              .map(host ->
                  scheduler.startTask(
                      "host",
                      () ->
                          host.runLogicalWorkers(
                              createPlan(hostsByWorker), function, Bytes::concat)))
              .toList();

      for (CompletableFuture<byte[]> task : tasks) {
        assertThat(scheduler.await(task))
            .containsExactly(IntStream.range(0, hostsByWorker.size()).toArray());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, 2", "6000000, 3"})
  void callIsRepeatedAloneIfItsResponseDoesNotFitInTheMessageOfItsNode(
      int responseBytes, int expectedAnswerCount) throws IOException {
    try (var cluster = new LoopbackCluster(temporaryDirectory, "127.0.0.1", 2)) {
      Scheduler scheduler = cluster.environment.scheduler();
      byte[] response = new byte[responseBytes];
      new SplittableRandom(1).nextBytes(response);
      var answerCount = new AtomicInteger();
      Function<LogicalWorker, byte[]> function =
          exchange -> {
            PeerRequests requests = exchange.getRequests();
            requests.serveRequests(_ -> {
              answerCount.incrementAndGet();
              return response;
            });
            if (exchange.getWorkerIndex() == 0) {
              assertThat(requests.callWorkers(Map.of(1, new byte[1], 2, new byte[1])).values())
                  .hasSize(2)
                  .allMatch(bytes -> Arrays.equals(bytes, response));
            }
            var _ = exchange.sumLongs(1);
            return new byte[0];
          };
      WorkerPlan plan = createPlan(List.of(0, 1, 1));

      openExchanges(cluster).stream()
          .map(host ->
              scheduler.startTask(
                  "host", () -> host.runLogicalWorkers(plan, function, Bytes::concat)))
          .toList()
          .forEach(scheduler::await);

      assertThat(answerCount).hasValue(expectedAnswerCount);
    }
  }

  /** Node 1 is lost after a round and a call, in which its worker has sent {@code 7}. */
  @ParameterizedTest
  @CsvSource({"7, 7, ''", "8, 7, other bytes in round 0", "7, 8, another response"})
  void replayMustRepeatWhatTheLostWorkerHasSent(byte payload, byte response, String expectedError)
      throws IOException {
    try (var cluster = new LoopbackCluster(temporaryDirectory, "127.0.0.1", 2)) {
      Scheduler scheduler = cluster.environment.scheduler();
      List<NetworkExchange> hosts = openExchanges(cluster);
      var plan =
          new WorkerPlan(
              List.of(List.of(0), List.of(1, 0)),
              _ -> 1,
              RESOURCES,
              new LogLimits(1 << 10, ScratchSpace.HEAP),
              false);
      var isLost = new AtomicBoolean();
      Function<LogicalWorker, byte[]> function =
          exchange -> {
            boolean isReplay = isLost.get();
            byte[] received =
                exchange
                    .exchangeAndReduce(
                        new byte[2][200_000], new byte[] {isReplay ? payload : 7}, Bytes::concat)
                    .reduced();
            // These payloads exceed the heap of the log.
            checkRounds(exchange);
            PeerRequests requests = exchange.getRequests();
            requests.serveRequests(_ -> new byte[] {isReplay ? response : 7});
            if (exchange.getWorkerIndex() == 0) {
              var _ = requests.callWorkers(Map.of(1, new byte[1]));
              hosts.getLast().close();
              isLost.set(true);
              hosts.getFirst().setMembership(Membership.INITIAL.withChange(1));
            }
            var _ = exchange.sumLongs(1);
            return received;
          };
      var _ =
          scheduler.startTask(
              "host", () -> hosts.getLast().runLogicalWorkers(plan, function, Bytes::concat));
      Supplier<byte[]> job =
          () -> hosts.getFirst().runLogicalWorkers(plan, function, Bytes::concat);

      if (expectedError.isEmpty()) {
        assertThat(job.get()).containsExactly(7, 7, 7, 7);
      } else {
        assertThatThrownBy(job::get).hasMessageContaining(expectedError);
      }
    }
  }

  private static WorkerPlan createPlan(List<Integer> nodesByWorker) {
    return new WorkerPlan(
        Lists.transform(nodesByWorker, List::of), _ -> 1, RESOURCES, LogLimits.NONE, false);
  }

  @Test
  void corruptionIsReportedInsteadOfTheFailureThatItCausedInAnotherLogicalWorker()
      throws IOException {
    try (var cluster = new LoopbackCluster(temporaryDirectory, "127.0.0.1", 1)) {
      Function<LogicalWorker, byte[]> function =
          exchange -> {
            if (exchange.getWorkerIndex() == 0) {
              throw new IllegalStateException("malformed value");
            }
            assertThatThrownBy(() -> exchange.sumLongs(1)).isInstanceOf(FdRepairException.class);
            throw new FdRepairException(ErrorCode.CORRUPT_DATA, "checksum mismatch");
          };

      assertThatThrownBy(() ->
              openExchanges(cluster)
                  .getFirst()
                  .runLogicalWorkers(createPlan(List.of(0, 0)), function, Bytes::concat))
          .hasMessage("checksum mismatch");
    }
  }

  private static void checkRequests(Exchange exchange) {
    byte worker = (byte) exchange.getWorkerIndex();
    PeerRequests requests = exchange.getRequests();
    requests.serveRequests(request -> new byte[] {request[0], worker});
    List<Integer> workers = IntStream.range(0, exchange.getWorkerCount()).boxed().toList();

    assertThat(requests.callWorkers(Maps.toMap(workers, _ -> new byte[] {worker})))
        .hasSameSizeAs(workers)
        .allSatisfy((peer, response) -> assertThat(response).containsExactly(worker, peer));
    assertThat(exchange.sumLongs(1)).containsExactly(workers.size());
  }

  @Test
  void closeAbortsAWorkerThatWaitsForItsPeer() throws IOException {
    try (var cluster = new LoopbackCluster(temporaryDirectory, "127.0.0.1", 2)) {
      Scheduler scheduler = cluster.environment.scheduler();
      NetworkExchange exchange = openExchanges(cluster).getFirst();
      CompletableFuture<long[]> sums = scheduler.startTask("worker", () -> exchange.sumLongs(1));

      exchange.close();

      assertThatThrownBy(() -> scheduler.await(sums)).hasMessage("the exchange was closed");
    }
  }

  private static List<NetworkExchange> openExchanges(LoopbackCluster cluster) {
    List<Integer> nodeIds = IntStream.range(0, cluster.transports.size()).boxed().toList();
    return nodeIds.stream()
        .map(id ->
            new ExchangeService(
                    cluster.environment.scheduler(),
                    MemoryBudget.createForProcess(),
                    cluster.transports.get(id),
                    cluster.dispatchers.get(id),
                    /* compresses= */ id != 1)
                .openExchange(7, nodeIds, id))
        .toList();
  }

  private static void checkRounds(Exchange exchange) {
    int worker = exchange.getWorkerIndex();
    int workerCount = exchange.getWorkerCount();
    int initialRoundCount = exchange.getRoundCount();
    for (int round = 0; round < ROUND_COUNT; round++) {
      byte[][] outgoing = new byte[workerCount][];
      byte[][] expected = new byte[workerCount][];
      for (int peer = 0; peer < workerCount; peer++) {
        outgoing[peer] = createPayload(round, worker, peer);
        expected[peer] = createPayload(round, peer, worker);
      }
      assertThat(Arrays.deepEquals(exchange.exchangeAll(outgoing), expected)).isTrue();
      assertThat(exchange.reduceAll(new byte[] {(byte) worker}, Bytes::concat))
          .containsExactly(IntStream.range(0, workerCount).toArray());
      Exchange.RoundResult result =
          exchange.exchangeAndReduce(outgoing, new byte[] {(byte) worker}, Bytes::concat);
      assertThat(Arrays.deepEquals(result.incoming(), expected)).isTrue();
      assertThat(result.reduced()).containsExactly(IntStream.range(0, workerCount).toArray());
    }
    assertThat(exchange.getRoundCount() - initialRoundCount).isEqualTo(3 * ROUND_COUNT);
  }

  /**
   * In round 0 all payloads fit in the hubs' messages, and in round 1 all but those of sender 2.
   * Later ones are empty, small, direct or of several chunks, and compressible in round 3.
   */
  private static byte[] createPayload(int round, int sender, int receiver) {
    var random = new SplittableRandom(Objects.hash(round, sender, receiver));
    int[] maxLengths = {1, 100, 16_000, 16_000, 50_000, 700_000};
    int length =
        switch (round) {
          case 0 -> random.nextInt(3);
          case 1 -> sender == 2 ? 16_000 : random.nextInt(100);
          default -> random.nextInt(maxLengths[random.nextInt(maxLengths.length)]);
        };
    byte[] payload = new byte[length];
    random.nextBytes(payload);
    Arrays.fill(payload, 0, round == 3 ? length * 3 / 4 : 0, (byte) 1);
    return payload;
  }
}
