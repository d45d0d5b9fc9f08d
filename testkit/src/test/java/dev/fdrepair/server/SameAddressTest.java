package dev.fdrepair.server;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SameAddressTest {
  private static final String NO_EXIT = "the former process exits";

  /** The former process can call other nodes, but their calls reach its replacement. */
  @Test
  void formerProcessExitsAfterAnotherMachineHasTakenItsAddress() {
    try (var simulation = new Simulation(1)) {
      var cluster = new SimulatedCluster(simulation, 3, 3);
      cluster.awaitReady();

      Node formerNode = cluster.startNode(2, cluster.startClientProcess());
      simulation.runFor(Duration.ofSeconds(90));

      cluster.awaitReady();
      expectFailure(
          NO_EXIT, () -> assertThat(formerNode.getReplacementError()).as(NO_EXIT).isDone());
    }
  }
}
