package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeLossDetectorTest {
  private static final int SLOW_NODE = 2;

  @Test
  void nodeWithoutLeadersIsLostOnlyOnceItsInteractiveThreadIsSilentToo() {
    try (var fixture = new ClusterFixture(1, 3)) {
      var membership = new MembershipClient(fixture.client.getControllerClient());
      CompletableFuture<?> maintenance =
          membership.startMaintenance(List.of(SLOW_NODE), Duration.ofHours(1));
      fixture.simulation.runFor(Duration.ofSeconds(10));
      assertThat(maintenance).isCompleted();
      SimulatedProcess process = fixture.cluster.startClientProcess();
      var controller =
          new ControllerClient(
              process.getEnvironment(),
              dropBulkCalls(process),
              fixture.cluster.getShardMap().toConfig());

      CompletableFuture<Boolean> call =
          controller.getLossDetector().failOnLoss(SLOW_NODE, new CompletableFuture<>());
      fixture.simulation.runFor(Duration.ofSeconds(30));
      assertThat(call).isNotDone();

      fixture.cluster.getProcess(SLOW_NODE).getScheduler().pause();
      fixture.simulation.runFor(Duration.ofSeconds(10));
      assertThat(call).isCompletedExceptionally();
    }
  }

  /** Returns a transport whose bulk calls to {@link #SLOW_NODE} time out. */
  private static Transport dropBulkCalls(SimulatedProcess process) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) ->
            method.getName().equals("call")
                    && arguments[0].equals(SLOW_NODE)
                    && ((Method<?, ?>) arguments[1]).trafficClass() == TrafficClass.BULK
                ? process
                    .getScheduler()
                    .withTimeout(new CompletableFuture<>(), (Duration) arguments[3], "the call")
                : method.invoke(process.getTransport(), arguments));
  }
}
