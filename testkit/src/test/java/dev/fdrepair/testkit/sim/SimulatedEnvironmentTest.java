package dev.fdrepair.testkit.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int64Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.exchange.ExchangeService;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SimulatedEnvironmentTest {
  private static final Method<Int64Value, Int64Value> ECHO =
      Method.of("test.echo", Role.NODE, Int64Value.parser(), Int64Value.parser());
  private static final Path DIRECTORY = Path.of("/data");
  private static final Path FILE = DIRECTORY.resolve("file");

  @Test
  void exchangeSurvivesMessageLossAndOneSeedGivesOneTrace() {
    assertThat(runLossyExchange(1))
        .isEqualTo(runLossyExchange(1))
        .isNotEqualTo(runLossyExchange(2));
  }

  @Test
  void powerLossKeepsSyncedBytesAndCanTearTheRest() {
    Set<Long> observedSizes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      try (var simulation = new Simulation(seed)) {
        SimulatedDisk disk = simulation.createDisk();
        Disk mounted = disk.mount();
        mounted.createDirectories(DIRECTORY);
        mounted.writeFileAtomically(FILE, new byte[] {1, 2});
        mounted.openForAppend(FILE, 2).append(ByteBuffer.wrap(new byte[] {3, 4}));
        disk.losePower();
        observedSizes.add(mounted.getFileSize(FILE));
      }
    }
    assertThat(observedSizes).containsExactly(2L, 3L, 4L);
  }

  @Test
  void pausedNodeAnswersAfterItResumesAndAKilledNodeIsUnavailable() {
    try (var simulation = new Simulation(3)) {
      SimulatedProcess node = simulation.startProcess(0, simulation.createDisk());
      SimulatedProcess client = simulation.startProcess(-1, simulation.createDisk());
      node.getDispatcher().register(ECHO, CompletableFuture::completedFuture);
      Supplier<CompletableFuture<Int64Value>> call =
          () -> client.getTransport().call(0, ECHO, Int64Value.of(5), Duration.ofMinutes(1));

      node.getScheduler().pause();
      CompletableFuture<Int64Value> response = call.get();
      simulation.runFor(Duration.ofSeconds(10));
      assertThat(response).isNotDone();
      node.getScheduler().resume();
      assertThat(client.getScheduler().await(response).getValue()).isEqualTo(5);

      node.kill();
      assertThatThrownBy(() -> client.getScheduler().await(call.get()))
          .hasMessage("node 0 is down");
    }
  }

  private static long runLossyExchange(long seed) {
    try (var simulation = new Simulation(seed)) {
      simulation.getNetwork().setLossRate(0.2);
      List<Integer> nodeIds = List.of(0, 1, 2, 3);
      List<CompletableFuture<Long>> sums = new ArrayList<>();
      for (int nodeId : nodeIds) {
        SimulatedProcess node = simulation.startProcess(nodeId, simulation.createDisk());
        var service =
            new ExchangeService(
                node.getScheduler(),
                MemoryBudget.createForProcess(),
                node.getTransport(),
                node.getDispatcher(),
                /* compresses= */ true);
        sums.add(
            node.getScheduler()
                .startTask(
                    "worker", () -> service.openExchange(1, nodeIds, nodeId).sumLongs(nodeId)[0]));
      }
      simulation.runUntil(() -> sums.stream().allMatch(Future::isDone), Duration.ofMinutes(5));
      assertThat(sums).extracting(CompletableFuture::join).containsOnly(6L);
      return simulation.getTraceHash();
    }
  }
}
