package dev.fdrepair.testkit.raft;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.testkit.scenario.MovePartitioner;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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

  /**
   * The silent node changes slowly enough for fences to be created and lifted. One node per round
   * returns to old disks, and so does the last node, which is only ever a witness.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noAcknowledgedCommandIsLostInRestartsBesideASilentNode(long seed) {
    int replicaCount = seed % 4 == 3 ? 5 : 3;
    int witnessNode = replicaCount + (int) (seed % 3);
    cluster = new RaftCluster(seed, witnessNode + 1, RaftCluster.SNAPSHOT_INTERVAL, replicaCount);
    random = cluster.simulation.splitRandom();
    placement = cluster.initialPlacement;
    cluster.assertConvergence();
    cluster.commitCommands(1);

    for (int round = 0; round < 4; round++) {
      int staleNode = chooseMemberNode();
      List<SimulatedDisk> staleDisks = new ArrayList<>(List.of(cluster.simulation.createDisk()));
      for (int step = 0; step < 10; step++) {
        staleDisks.add(cluster.disks[staleNode].copy());
        SimulatedDisk oldWitnessDisk = cluster.disks[witnessNode].copy();
        for (int second = random.nextInt(3) == 0 ? 0 : random.nextInt(8); second > 0; second--) {
          runClients(2);
          cluster.runForSeconds(1);
        }
        runClients(random.nextInt(4));
        switch (random.nextInt(10)) {
          case 0, 1, 2, 3 ->
              restartNode(staleNode, staleDisks.get(random.nextInt(staleDisks.size())).copy());
          case 4 -> restartNode(witnessNode, oldWitnessDisk);
          case 5 -> {
            int node = chooseMemberNode();
            restartNode(node, cluster.disks[node]);
          }
          case 6 -> moveReplicaTo(random.nextInt(witnessNode));
          case 7 -> delayFenceRequests();
          default -> removeFaults();
        }
        if (seed % 5 == 0 && random.nextInt(3) == 0) {
          moveReplicaTo(random.nextInt(witnessNode));
        }
        if (random.nextInt(4) == 0) {
          blockRandomLinks();
        } else if (random.nextInt(4) > 0) {
          int silentNode = chooseMemberNode();
          List<Integer> isolatedNodes =
              List.of(silentNode, random.nextInt(2) == 0 ? witnessNode : silentNode);
          cluster
              .simulation
              .getNetwork()
              .setPartition((source, target) ->
                  isolatedNodes.contains(source) || isolatedNodes.contains(target));
        }
      }
      removeFaults();
      cluster.assertConvergence(placement);
    }
  }

  /** A move passes through 4 or 6 voters, and one away from a dead node through 2 or 4. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noAcknowledgedCommandIsLostInPartitionsDuringMoves(long seed) {
    int replicaCount = seed % 2 == 0 ? 3 : 5;
    int nodeCount = replicaCount + 2;
    cluster = new RaftCluster(seed, nodeCount, RaftCluster.SNAPSHOT_INTERVAL, replicaCount);
    random = cluster.simulation.splitRandom();
    placement = cluster.initialPlacement;
    cluster.assertConvergence();
    cluster.commitCommands(1);

    for (int round = 0; round < 3; round++) {
      cluster
          .simulation
          .getNetwork()
          .setPartition(new MovePartitioner(cluster.simulation, nodeCount, cluster::findStatus));
      int index = random.nextInt(replicaCount);
      if (random.nextInt(3) == 0) {
        cluster.processes[placement.getNodes().get(index)].kill();
      }
      int target =
          IntStream.range(0, nodeCount)
              .filter(node -> !placement.getNodes().contains(node))
              .skip(random.nextInt(2))
              .findFirst()
              .orElseThrow();
      placement = placement.replaceReplica(index, target);
      var _ = cluster.announcePlacement(target, placement);
      for (int second = 0; second < 30; second++) {
        runClients(2);
        cluster.runForSeconds(1);
      }
      removeFaults();
      cluster.assertConvergence(placement);
    }
  }

  private void blockRandomLinks() {
    int nodeCount = cluster.disks.length;
    boolean isSymmetric = random.nextBoolean();
    List<Integer> links = random.ints(nodeCount + 1L, 0, nodeCount * nodeCount).boxed().toList();
    cluster
        .simulation
        .getNetwork()
        .setPartition((source, target) ->
            links.contains(source * nodeCount + target)
                || (isSymmetric && links.contains(target * nodeCount + source)));
  }

  private int chooseMemberNode() {
    return placement.getNodes().get(random.nextInt(placement.replicas().size()));
  }

  private void restartNode(int node, SimulatedDisk disk) {
    if (random.nextInt(2) == 0) {
      cluster.stopNode(node);
    } else {
      cluster.processes[node].losePower();
    }
    cluster.disks[node] = disk;
    cluster.startNode(node);
  }

  private void delayFenceRequests() {
    cluster
        .simulation
        .getNetwork()
        .setRequestDelays(method ->
            method.contains("Fence") && random.nextInt(8) == 0
                ? Duration.ofMillis(random.nextInt(10_000))
                : Duration.ZERO);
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
    network.setRequestDelays(_ -> Duration.ZERO);
    network.setMaxDelay(Duration.ofMillis(1));
    for (int node = 0; node < cluster.disks.length; node++) {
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
