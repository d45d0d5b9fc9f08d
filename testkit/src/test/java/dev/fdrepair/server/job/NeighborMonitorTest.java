package dev.fdrepair.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.Empty;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NeighborMonitorTest {
  private static final int NODE_COUNT = 16;
  private static final int NODES_PER_MACHINE = 4;
  private static final int LOST_MACHINE = 2;

  @Test
  void eachNodeOfALostMachineIsReportedByTwoOthers() {
    List<String> hosts =
        IntStream.range(0, NODE_COUNT).mapToObj(node -> "host" + node / NODES_PER_MACHINE).toList();
    StartJobRequest job =
        StartJobRequest.newBuilder()
            .setNodeCount(NODE_COUNT)
            .setNeighborDistance(NeighborMonitor.chooseDistance(hosts))
            .build();
    SetMultimap<Integer, Integer> reportersByNode = HashMultimap.create();
    try (var simulation = new Simulation(1)) {
      for (int node = 0; node < NODE_COUNT; node++) {
        SimulatedProcess process = simulation.startProcess(node, simulation.createDisk());
        process
            .getDispatcher()
            .register(
                JobMethods.REPORT_UNREACHABLE,
                report -> {
                  reportersByNode.put(report.getNode(), report.getReporterNode());
                  return CompletableFuture.completedFuture(Empty.getDefaultInstance());
                });
        new NeighborMonitor(process.getScheduler(), process.getTransport(), job, node).start();
      }

      simulation.getNetwork().setPartition((source, target) -> isLost(source) != isLost(target));
      simulation.runFor(Duration.ofMillis(1_800));
    }

    assertThat(Multimaps.asMap(reportersByNode))
        .containsOnlyKeys(8, 9, 10, 11)
        .allSatisfy((_, reporters) -> assertThat(reporters).hasSize(2));
  }

  private static boolean isLost(int node) {
    return node / NODES_PER_MACHINE == LOST_MACHINE;
  }
}
