package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.testkit.sim.SimulatedScheduler;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallMonitorTest {
  @AutoClose private final Simulation simulation = new Simulation(1);
  private final SimulatedScheduler scheduler =
      simulation.startProcess(0, simulation.createDisk()).getScheduler();
  private final StallMonitor monitor =
      new StallMonitor(scheduler, scheduler.createSerialExecutor("network"), () -> 0);

  @BeforeEach
  void startMonitor() {
    monitor.start();
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void onePauseIsNoOverload() {
    pauseThread(Duration.ofSeconds(10));

    assertThat(monitor.isOverloaded()).isFalse();
  }

  @Test
  void repeatedDelaysAreAnOverloadForSomeSeconds() {
    for (int count = 0; count < 3; count++) {
      pauseThread(Duration.ofMillis(500));
    }
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(monitor.isOverloaded()).isTrue();

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(monitor.isOverloaded()).isFalse();
  }

  private void pauseThread(Duration duration) {
    scheduler.pause();
    simulation.runFor(duration);
    assertThat(monitor.isOverloaded()).isTrue();
    scheduler.resume();
    simulation.runFor(Duration.ofSeconds(1));
  }
}
