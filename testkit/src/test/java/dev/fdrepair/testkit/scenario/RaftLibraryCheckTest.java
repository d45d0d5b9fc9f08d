package dev.fdrepair.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.server.Node;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftLibraryCheckTest {
  @Test
  void refusedStartLeavesTheDataDirectoryUnchanged() throws ReflectiveOperationException {
    var loader = new IsolatedClassLoader(PlantedBug.UNPATCHED_RAFT_LIBRARY::transformClass);

    loader.loadClass(EntryPoint.class.getName()).getMethod("assertStartIsRefused").invoke(null);
  }

  /** Runs on the classes with the planted bug. */
  public static final class EntryPoint {
    private EntryPoint() {}

    public static void assertStartIsRefused() {
      try (var simulation = new Simulation(1)) {
        SimulatedDisk disk = simulation.createDisk();
        SimulatedProcess process = simulation.startProcess(0, disk);
        var config =
            ClusterConfig.of(
                "simulated", List.of(new ClusterConfig.NodeConfig(new NodeAddress("host", 1), "")));
        var options =
            new NodeOptions(
                config,
                Path.of("/data"),
                new RaftOptions(0, Path.of("/data/groups"), false),
                1,
                0,
                1);

        assertThatThrownBy(() ->
                Node.start(
                    process.getEnvironment(),
                    process.getTransport(),
                    process.getDispatcher(),
                    options))
            .hasMessageContaining("commits with 2 of 4 voters");
        assertThat(disk.listFiles()).isEmpty();
      }
    }
  }
}
