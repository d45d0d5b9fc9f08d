package dev.fdrepair.testkit.raft;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs writes and reads under random faults and placement changes. The system properties {@code
 * raft.firstSeed} and {@code raft.seedCount} select other seeds.
 */
class RandomFaultTest {
  private static final int NODE_COUNT = 5;
  private static final int FAULT_COUNT = 30;

  private RaftCluster cluster;
  private SplittableRandom random;
  private Placement placement;
  private final SimulatedDisk[] oldDisks = new SimulatedDisk[NODE_COUNT];

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 20));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noAcknowledgedCommandIsLostAndNoReadIsStale(long seed) {
    cluster = new RaftCluster(seed, NODE_COUNT);
    random = cluster.simulation.splitRandom();
    placement = cluster.initialPlacement;
    Arrays.setAll(oldDisks, _ -> cluster.simulation.createDisk());
    cluster.assertConvergence();
    cluster.commitCommands(1);
    for (int fault = 0; fault < FAULT_COUNT; fault++) {
      injectFault(random.nextInt(NODE_COUNT));
      if (fault % 10 == 5) {
        restoreOldDisk(random.nextInt(NODE_COUNT));
      }
      runClients(random.nextInt(150));
      // Only one disk at a time may be stale, so the group recovers before the next is.
      if (fault % 10 == 9) {
        removeFaults();
        cluster.assertConvergence(placement);
      }
    }
  }

  private void injectFault(int node) {
    SimulatedProcess process = cluster.processes[node];
    SimulatedNetwork network = cluster.simulation.getNetwork();
    switch (random.nextInt(15)) {
      case 0 -> process.kill();
      case 1 -> process.losePower();
      case 2 -> process.losePowerAfterDiskWrites(random.nextInt(100));
      case 3 -> process.getScheduler().pause();
      case 4 -> network.isolateEndpoint(node);
      case 5 -> {
        List<Integer> blockedLinks = random.ints(7, 0, NODE_COUNT * NODE_COUNT).boxed().toList();
        network.setPartition(
            (source, target) -> blockedLinks.contains(source * NODE_COUNT + target));
      }
      case 6 -> network.setLossRate(random.nextDouble(0.2));
      case 7 -> network.setMaxDelay(Duration.ofMillis(random.nextInt(500)));
      case 8 ->
          cluster.disks[node].setCapacityBytes(
              cluster.disks[node].getUsedBytes() + random.nextInt(2000));
      case 9 -> oldDisks[node] = cluster.disks[node].copy();
      case 10 -> moveReplicaTo(node);
      case 11 -> cluster.schedulers[node].stallExecutors(Duration.ofMillis(random.nextInt(10_000)));
      default -> removeFaults();
    }
  }

  private void moveReplicaTo(int node) {
    if (!placement.getNodes().contains(node)) {
      placement = placement.replaceReplica(random.nextInt(3), node);
      var _ = cluster.announcePlacement(node, placement);
    }
  }

  private void restoreOldDisk(int node) {
    cluster.processes[node].kill();
    cluster.disks[node] = oldDisks[node].copy();
    cluster.startNode(node);
  }

  private void removeFaults() {
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.healPartition();
    network.setLossRate(0);
    network.setMaxDelay(Duration.ofMillis(1));
    for (int node = 0; node < NODE_COUNT; node++) {
      cluster.disks[node].setCapacityBytes(Long.MAX_VALUE);
      cluster.processes[node].losePowerAfterDiskWrites(Integer.MAX_VALUE);
      cluster.processes[node].getScheduler().resume();
      if (!cluster.processes[node].isAlive()) {
        cluster.startNode(node);
      }
    }
  }

  /** Sends requests to every node that believes that it leads, deposed leaders included. */
  private void runClients(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      cluster
          .streamLeaders()
          .forEach(
              node -> cluster.replicas[node].group.getExecutor().execute(() -> sendRequests(node)));
      cluster.simulation.runFor(Duration.ofNanos(random.nextInt(50_000_000)));
    }
  }

  private void sendRequests(int node) {
    ListStateMachine replica = cluster.replicas[node];
    boolean hasSpace = cluster.disks[node].mount().getUsableBytes(Path.of("/")) > Integer.MAX_VALUE;
    var _ =
        hasSpace && replica.group.getStatus().isLeader() && random.nextInt(30) == 0
            ? cluster.proposeFile(node, replica.writeFile("data", new byte[100]))
            : cluster.proposeCommand(node);
    String lastAcknowledged = cluster.acknowledgedCommands.getLast();
    Futures.onCompletion(
        replica.group.readLinearizably(
            () -> replica.commands.reversed().contains(lastAcknowledged)),
        (isFound, failure) -> {
          if (failure == null && !isFound) {
            cluster.violations.add("a read on node " + node + " missed " + lastAcknowledged);
          }
        });
  }
}
