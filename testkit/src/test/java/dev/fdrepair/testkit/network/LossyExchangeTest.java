package dev.fdrepair.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.exchange.ConnectionKeepAlive;
import dev.fdrepair.rpc.exchange.ExchangeService;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The exchange on a simulated network that loses and reorders messages. */
class LossyExchangeTest {
  /** The worker counts need one, two and three hops. */
  @ParameterizedTest
  @ValueSource(ints = {5, 31, 577})
  void everyPayloadArrivesAlthoughMessagesAreLost(int workerCount) {
    try (var simulation = new Simulation(workerCount)) {
      simulation.getNetwork().setLossRate(0.1);
      List<Integer> nodeIds = IntStream.range(0, workerCount).boxed().toList();

      CompletableFuture<?> workers =
          Futures.collectResults(
              nodeIds.stream().map(id -> startWorker(simulation, nodeIds, id)).toList());
      simulation.runUntil(workers::isDone, Duration.ofMinutes(10));

      assertThat(workers).isCompleted();
    }
  }

  /** In each round another third of the workers is slow, so the hubs keep changing. */
  @Test
  void everyPayloadArrivesWhileTheHubsChange() {
    try (var simulation = new Simulation(3)) {
      simulation.getNetwork().setLossRate(0.1);
      List<Integer> nodeIds = IntStream.range(0, 31).boxed().toList();
      BiConsumer<Exchange, Scheduler> job =
          (exchange, scheduler) -> {
            for (int step = 0; step < 6; step++) {
              scheduler.sleep(Duration.ofSeconds((exchange.getWorkerIndex() + step) % 3));
              checkRounds(exchange);
            }
          };

      CompletableFuture<?> workers =
          Futures.collectResults(
              nodeIds.stream().map(id -> startWorker(simulation, nodeIds, id, job)).toList());
      simulation.runUntil(workers::isDone, Duration.ofMinutes(10));

      assertThat(workers).isCompleted();
    }
  }

  /** Each sender draws its own number of receivers and size of payloads, so all routes mix. */
  @ParameterizedTest
  @CsvSource({"31, 0", "31, 0.1", "40, 0.02"})
  void everyPayloadArrivesOnMixedRoutes(int workerCount, double lossRate) {
    try (var simulation = new Simulation(workerCount)) {
      simulation.getNetwork().setLossRate(lossRate);
      List<Integer> nodeIds = IntStream.range(0, workerCount).boxed().toList();
      BiConsumer<Exchange, Scheduler> job =
          (exchange, _) -> {
            int worker = exchange.getWorkerIndex();
            for (int round = 0; round < 12; round++) {
              byte[][] outgoing = new byte[workerCount][];
              byte[][] expected = new byte[workerCount][];
              for (int peer = 0; peer < workerCount; peer++) {
                outgoing[peer] = drawPayload(round, worker, peer);
                expected[peer] = drawPayload(round, peer, worker);
              }
              assertThat(Arrays.deepEquals(exchange.exchangeAll(outgoing), expected)).isTrue();
            }
          };

      CompletableFuture<?> workers =
          Futures.collectResults(
              nodeIds.stream().map(id -> startWorker(simulation, nodeIds, id, job)).toList());
      simulation.runUntil(workers::isDone, Duration.ofMinutes(10));

      assertThat(workers).isCompleted();
    }
  }

  /** Round 0 sends everything directly, which opens all connections. */
  private static byte[] drawPayload(int round, int sender, int receiver) {
    var senderRandom = new SplittableRandom(1_000L * round + sender);
    boolean isLarge = senderRandom.nextInt(12) < round;
    int length = isLarge ? senderRandom.nextInt(8_000, 20_000) : senderRandom.nextInt(1, 100);
    int receiverPeriod = 1 << senderRandom.nextInt(4);
    boolean isBroadcast = senderRandom.nextBoolean();
    if (round > 0 && (sender + receiver / 2) % receiverPeriod != 0) {
      return new byte[0];
    }
    byte[] payload = new byte[round == 0 ? 70_000 : length];
    Arrays.fill(payload, (byte) (31 * sender + round + (isBroadcast ? 0 : receiver)));
    return payload;
  }

  /** Worker 0 serves each interval later than a call's timeout, and calls nobody. */
  @Test
  void requestsAreAnsweredInTheirIntervalAlthoughMessagesAreLost() {
    try (var simulation = new Simulation(7)) {
      simulation.getNetwork().setLossRate(0.2);
      List<Integer> nodeIds = List.of(0, 1, 2, 3);
      CompletableFuture<?> workers =
          Futures.collectResults(
              nodeIds.stream()
                  .map(id -> startWorker(simulation, nodeIds, id, LossyExchangeTest::checkRequests))
                  .toList());

      simulation.runUntil(workers::isDone, Duration.ofMinutes(10));

      assertThat(workers).isCompleted();
    }
  }

  @Test
  void responseThatTakesLongerThanTheFirstTimeoutArrives() {
    try (var simulation = new Simulation(1)) {
      simulation
          .getNetwork()
          .setRequestDelays(
              method -> Duration.ofSeconds(method.equals("exchange.request") ? 5 : 0));

      assertThat(countHandlerCalls(simulation, Duration.ZERO)).isEqualTo(3);
    }
  }

  @Test
  void lateWorkerAnswersARepeatedRequestOnce() {
    try (var simulation = new Simulation(1)) {
      assertThat(countHandlerCalls(simulation, Duration.ofSeconds(20))).isOne();
    }
  }

  @Test
  void requestsForALateMessageBecomeRare() {
    try (var simulation = new Simulation(1)) {
      List<String> methods = new ArrayList<>();
      simulation.getNetwork().setRequestListener(methods::add);
      var _ = startWorker(simulation, List.of(0, 1), 0);
      var _ = startWorker(simulation, List.of(0, 1), 1, (_, _) -> {});

      simulation.runFor(Duration.ofSeconds(20));

      assertThat(Collections.frequency(methods, "exchange.repeat")).isBetween(5, 10);
    }
  }

  @Test
  void failedHandlerFailsItsOwnWorker() {
    try (var simulation = new Simulation(7)) {
      var failure = new FdRepairException(ErrorCode.CORRUPT_DATA, "a damaged block");
      CompletableFuture<?> server =
          startWorker(
              simulation,
              List.of(0, 1),
              0,
              (exchange, _) -> {
                exchange
                    .getRequests()
                    .serveRequests(_ -> {
                      throw failure;
                    });
                var _ = exchange.sumLongs(1);
              });
      var _ =
          startWorker(
              simulation,
              List.of(0, 1),
              1,
              (exchange, _) -> exchange.getRequests().callWorkers(Map.of(0, new byte[1])));

      simulation.runUntil(server::isDone, Duration.ofSeconds(1));

      assertThat(server.exceptionNow()).isSameAs(failure);
    }
  }

  @Test
  void messagesThatHaveArrivedAreNotRepeated() {
    try (var simulation = new Simulation(1)) {
      List<String> methods = new ArrayList<>();
      simulation.getNetwork().setRequestListener(methods::add);
      List<Integer> nodeIds = List.of(0, 1);
      CompletableFuture<?> workers =
          Futures.collectResults(
              nodeIds.stream().map(id -> startWorker(simulation, nodeIds, id)).toList());

      simulation.runFor(Duration.ofSeconds(10));

      assertThat(workers).isCompleted();
      assertThat(methods).containsOnly("exchange.deliver").hasSize(4);
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "40000000, 399"})
  void onlyANodeWithALargeTablePingsItsPeers(long roundBytes, int expectedPingCount) {
    try (var simulation = new Simulation(1)) {
      List<String> methods = new ArrayList<>();
      simulation.getNetwork().setRequestListener(methods::add);
      SimulatedProcess process = simulation.startProcess(0, simulation.createDisk());
      new ConnectionKeepAlive(
              process.getScheduler(),
              process.getTransport(),
              0,
              () -> IntStream.range(0, 400).boxed().toList(),
              () -> roundBytes)
          .start(process.getDispatcher());

      simulation.runFor(Duration.ofSeconds(48));

      assertThat(methods).hasSize(expectedPingCount);
    }
  }

  private static CompletableFuture<Object> startWorker(
      Simulation simulation, List<Integer> nodeIds, int nodeId) {
    return startWorker(simulation, nodeIds, nodeId, (exchange, _) -> checkRounds(exchange));
  }

  private static CompletableFuture<Object> startWorker(
      Simulation simulation,
      List<Integer> nodeIds,
      int nodeId,
      BiConsumer<Exchange, Scheduler> job) {
    SimulatedProcess process = simulation.startProcess(nodeId, simulation.createDisk());
    Exchange exchange =
        new ExchangeService(
                process.getScheduler(),
                MemoryBudget.createForProcess(),
                process.getTransport(),
                process.getDispatcher(),
                /* compresses= */ true)
            .openExchange(1, nodeIds, nodeId);
    return process
        .getScheduler()
        .startTask(
            "worker", Executors.callable(() -> job.accept(exchange, process.getScheduler())));
  }

  /** Completes one call to a worker that starts to serve after {@code delay}. */
  private static int countHandlerCalls(Simulation simulation, Duration delay) {
    var callCount = new AtomicInteger();
    var _ =
        startWorker(
            simulation,
            List.of(0, 1),
            0,
            (exchange, scheduler) -> {
              scheduler.sleep(delay);
              exchange
                  .getRequests()
                  .serveRequests(request -> {
                    callCount.incrementAndGet();
                    return request;
                  });
            });
    CompletableFuture<?> caller =
        startWorker(
            simulation,
            List.of(0, 1),
            1,
            (exchange, _) -> exchange.getRequests().callWorkers(Map.of(0, new byte[1])));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(caller).isCompleted();
    return callCount.get();
  }

  private static void checkRequests(Exchange exchange, Scheduler scheduler) {
    int worker = exchange.getWorkerIndex();
    for (int interval = 0; interval < 5; interval++) {
      byte[] suffix = {(byte) worker, (byte) interval};
      scheduler.sleep(Duration.ofSeconds(worker == 0 ? 5 : 0));
      exchange.getRequests().serveRequests(request -> Bytes.concat(request, suffix));
      Map<Integer, byte[]> requests = new TreeMap<>();
      for (int peer = 0; worker > 0 && peer < exchange.getWorkerCount(); peer++) {
        requests.put(peer, new byte[2000 + peer]);
      }
      Map<Integer, byte[]> responses = exchange.getRequests().callWorkers(requests);
      assertThat(responses.keySet()).isEqualTo(requests.keySet());
      responses.forEach((peer, response) ->
          assertThat(response).hasSize(2002 + peer).endsWith(peer.byteValue(), suffix[1]));
      assertThat(exchange.sumLongs(1)).containsExactly(exchange.getWorkerCount());
    }
  }

  private static void checkRounds(Exchange exchange) {
    int worker = exchange.getWorkerIndex();
    byte[][] outgoing = new byte[exchange.getWorkerCount()][];
    byte[][] expected = new byte[outgoing.length][];
    for (int peer = 0; peer < outgoing.length; peer++) {
      outgoing[peer] = createPayload(worker, peer);
      expected[peer] = createPayload(peer, worker);
    }
    assertThat(exchange.sumLongs(1)).containsExactly(outgoing.length);
    Exchange.RoundResult result = exchange.exchangeAndReduce(outgoing, new byte[1], Bytes::concat);
    assertThat(Arrays.deepEquals(result.incoming(), expected)).isTrue();
    assertThat(result.reduced()).hasSize(outgoing.length);
  }

  /** The payloads of sender 3 are too large for the hubs of 577 workers. */
  private static byte[] createPayload(int sender, int receiver) {
    return ByteBuffer.allocate(sender == 3 ? 1_000 : 2 * Integer.BYTES)
        .putInt(sender)
        .putInt(receiver)
        .array();
  }
}
