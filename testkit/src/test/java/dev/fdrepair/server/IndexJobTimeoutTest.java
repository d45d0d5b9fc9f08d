package dev.fdrepair.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexJobTimeoutTest {
  private static final JobType<Empty, Empty> BUILD_JOB =
      new JobType<>("index", Empty.parser(), Empty.parser(), JobType.Kind.BACKGROUND);

  @Test
  void buildThatHangsIsRepeatedAfterTwoHours() {
    try (var simulation = new Simulation(1)) {
      var cluster = new SimulatedCluster(simulation, 1, 1_000);
      cluster.awaitReady();
      var startCount = new AtomicInteger();
      cluster
          .getNode(0)
          .getWorkers()
          .registerFunction(
              BUILD_JOB,
              (context, _) -> {
                startCount.incrementAndGet();
                return context.cancellation().await(new CompletableFuture<Optional<Empty>>());
              });
      FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
      var rows =
          new ListRowSource(
              List.of("id", "zip", "city"),
              IntStream.range(0, 100)
                  .mapToObj(id -> List.of(Integer.toString(id), "02134", "Boston"))
                  .toList());
      var _ =
          client
              .getLoader()
              .loadRows(LoadRequest.of("contacts", List.of("id"), List.of()), rows, _ -> {});
      client.getAdminClient().setRules("contacts", "zip -> city");

      simulation.runFor(Duration.ofMinutes(119));
      assertThat(startCount).hasValue(1);
      simulation.runFor(Duration.ofMinutes(3));
      assertThat(startCount).hasValue(2);
    }
  }
}
