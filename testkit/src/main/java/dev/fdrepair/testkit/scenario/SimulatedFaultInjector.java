package dev.fdrepair.testkit.scenario;

import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Starts faults and schedules their ends. Faults may overlap. */
final class SimulatedFaultInjector {
  /** The method that carries an operation's steps to the shards. */
  static final String COORDINATION_METHOD = "shard.appendCommand";

  private static final int REPLICA_COUNT = 3;
  private static final int MAX_WRITES_BEFORE_POWER_LOSS = 12;
  private static final int MAX_SYNCS_BEFORE_FAILURE = 40;
  private static final double MAX_LOSS_RATE = 0.3;
  private static final double ONE_WAY_LINK_SHARE = 0.3;
  private static final int MAX_MESSAGE_DELAY_MILLIS = 300;
  private static final int MAX_CLOCK_SKEW_MILLIS = 600_000;
  private static final Duration NORMAL_MESSAGE_DELAY = Duration.ofMillis(1);

  /** Long enough for an unprotected majority to elect a leader and serve requests. */
  private static final Duration STALE_MAJORITY_DURATION = Duration.ofSeconds(8);

  /** Long enough for a silent node to be fenced. */
  private static final Duration FENCE_DELAY = Duration.ofSeconds(4);

  /** Long enough for a replica move without faults. */
  private static final Duration MOVE_DURATION = Duration.ofSeconds(8);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<SimulatedNetwork.LinkFilter> partitions = new ArrayList<>();
  private int pendingStepCount;

  SimulatedFaultInjector(Simulation simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.random = simulation.splitRandom();
    simulation.getNetwork().setPartition(this::isLinkBlocked);
  }

  boolean hasActiveFault() {
    return pendingStepCount > 0;
  }

  void startFault(SimulatedFault fault, int nodeId, Duration duration) {
    Runnable endAction =
        switch (fault) {
          case KILL -> killNode(nodeId);
          case POWER_LOSS -> cutPower(nodeId);
          case CLUSTER_POWER_LOSS -> cutClusterPower();
          case PAUSE -> pauseNode(nodeId);
          case ISOLATION -> isolateNode(nodeId);
          case ONE_WAY_PARTITIONS -> blockRandomLinks();
          case PARTITIONS_DURING_MOVE -> partitionDuringMove(nodeId);
          case MESSAGE_LOSS -> loseMessages();
          case MESSAGE_DELAY -> delayMessages();
          case SLOW_COORDINATION -> delayCoordination();
          case CLOCK_SKEW -> skewClock(nodeId);
          case FULL_DISK -> fillDisk(nodeId);
          case FAILED_FSYNC -> failSyncs();
          case EMPTY_DISK -> replaceDiskAtEnd(nodeId, simulation.createDisk());
          case OLD_DISK -> replaceDiskAtEnd(nodeId, cluster.getDisk(nodeId).copy());
          case STALE_MAJORITY -> createStaleMajority(nodeId);
          case RESTART_BESIDE_DEAD_NODE -> restartBesideDeadNode(nodeId);
          case DESTRUCTION_DURING_PAUSE -> destroyNeighborDuringPause(nodeId);
          case STALE_FENCE -> createStaleFence(nodeId);
          case CORRUPT_SEGMENTS -> corruptSegments(nodeId);
        };
    scheduleStep(duration, endAction);
  }

  // Each of the following methods starts a fault and returns the action that ends it.

  private Runnable killNode(int nodeId) {
    cluster.getProcess(nodeId).kill();
    return () -> restartIfDown(nodeId);
  }

  private Runnable cutPower(int nodeId) {
    SimulatedProcess process = cluster.getProcess(nodeId);
    process.losePowerAfterDiskWrites(random.nextInt(MAX_WRITES_BEFORE_POWER_LOSS));
    return () -> {
      if (process.isAlive()) {
        process.losePower();
      }
      restartIfDown(nodeId);
    };
  }

  private Runnable cutClusterPower() {
    streamNodeIds().forEach(nodeId -> cluster.getProcess(nodeId).losePower());
    return () -> streamNodeIds().forEach(this::restartIfDown);
  }

  private Runnable pauseNode(int nodeId) {
    SimulatedScheduler scheduler = cluster.getProcess(nodeId).getScheduler();
    scheduler.pause();
    return scheduler::resume;
  }

  private Runnable isolateNode(int nodeId) {
    return addPartition((source, target) ->
        (source == nodeId || target == nodeId)
            && Math.max(source, target) < cluster.getNodeCount());
  }

  private Runnable blockRandomLinks() {
    long salt = random.nextLong();
    return addPartition((source, target) ->
        new SplittableRandom(salt + ((long) source << Integer.SIZE) + target).nextDouble()
            < ONE_WAY_LINK_SHARE);
  }

  private Runnable partitionDuringMove(int nodeId) {
    List<GroupId> groups = cluster.listGroups(nodeId);
    Runnable restart = killNode(nodeId);
    if (groups.isEmpty()
        || cluster.getNodeCount() <= REPLICA_COUNT
        || cluster.getRebuildDelay().compareTo(MOVE_DURATION) > 0) {
      return restart;
    }
    GroupId group = groups.get(random.nextInt(groups.size()));
    var partitioner =
        new MovePartitioner(
            simulation, cluster.getNodeCount(), node -> cluster.findGroupStatus(node, group));
    return () ->
        scheduleStep(
            cluster.getRebuildDelay().plus(MOVE_DURATION),
            () -> {
              restart.run();
              Runnable heal = addPartition(partitioner);
              scheduleStep(MOVE_DURATION.multipliedBy(2), heal);
            });
  }

  private Runnable loseMessages() {
    simulation.getNetwork().setLossRate(random.nextDouble(MAX_LOSS_RATE));
    return () -> simulation.getNetwork().setLossRate(0);
  }

  private Runnable delayMessages() {
    simulation
        .getNetwork()
        .setMaxDelay(Duration.ofMillis(random.nextInt(MAX_MESSAGE_DELAY_MILLIS)));
    return () -> simulation.getNetwork().setMaxDelay(NORMAL_MESSAGE_DELAY);
  }

  private Runnable delayCoordination() {
    simulation
        .getNetwork()
        .setRequestDelays(method ->
            method.equals(COORDINATION_METHOD)
                ? Duration.ofMillis(random.nextInt(MAX_MESSAGE_DELAY_MILLIS))
                : Duration.ZERO);
    return () -> simulation.getNetwork().setRequestDelays(_ -> Duration.ZERO);
  }

  private Runnable skewClock(int nodeId) {
    SimulatedScheduler scheduler = cluster.getProcess(nodeId).getScheduler();
    scheduler.setClockSkew(
        Duration.ofMillis(random.nextInt(-MAX_CLOCK_SKEW_MILLIS, MAX_CLOCK_SKEW_MILLIS)));
    return () -> scheduler.setClockSkew(Duration.ZERO);
  }

  private Runnable fillDisk(int nodeId) {
    SimulatedDisk disk = cluster.getDisk(nodeId);
    disk.setCapacityBytes(disk.getUsedBytes());
    return () -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
  }

  private Runnable failSyncs() {
    List<SimulatedDisk> disks = streamNodeIds().mapToObj(cluster::getDisk).toList();
    for (SimulatedDisk disk : disks) {
      if (random.nextInt(3) == 0) {
        disk.failConcurrentSyncAfter(random.nextInt(MAX_SYNCS_BEFORE_FAILURE));
      } else {
        disk.failSyncAfter(random.nextInt(MAX_SYNCS_BEFORE_FAILURE));
      }
    }
    return () -> {
      disks.forEach(disk -> disk.failSyncAfter(Long.MAX_VALUE));
      disks.forEach(disk -> disk.failConcurrentSyncAfter(Long.MAX_VALUE));
      cutClusterPower().run();
    };
  }

  private Runnable replaceDiskAtEnd(int nodeId, SimulatedDisk disk) {
    return () -> {
      cluster.getProcess(nodeId).kill();
      cluster.replaceDisk(nodeId, disk);
      cluster.startNode(nodeId);
    };
  }

  private Runnable createStaleMajority(int nodeId) {
    Runnable restoreOldDisk = replaceDiskAtEnd(nodeId, cluster.getDisk(nodeId).copy());
    Runnable reconnectLaggingNode = isolateNode((nodeId + 1) % cluster.getNodeCount());
    return () -> {
      scheduleStep(STALE_MAJORITY_DURATION, killNode((nodeId + 2) % cluster.getNodeCount()));
      restoreOldDisk.run();
      reconnectLaggingNode.run();
    };
  }

  private Runnable restartBesideDeadNode(int nodeId) {
    int deadNodeId = (nodeId + random.nextInt(1, 3)) % cluster.getNodeCount();
    boolean hasOldDisk = random.nextBoolean();
    Runnable restoreOldDisk = replaceDiskAtEnd(nodeId, cluster.getDisk(nodeId).copy());
    Runnable restartDeadNode = killNode(deadNodeId);
    Runnable replaceDeadNode = replaceDiskAtEnd(deadNodeId, simulation.createDisk());
    return () -> {
      scheduleStep(FENCE_DELAY.dividedBy(2), hasOldDisk ? restoreOldDisk : cutPower(nodeId));
      scheduleStep(STALE_MAJORITY_DURATION, hasOldDisk ? restartDeadNode : replaceDeadNode);
    };
  }

  private Runnable destroyNeighborDuringPause(int nodeId) {
    int neighborId = (nodeId + 1) % cluster.getNodeCount();
    Runnable resume = pauseNode(nodeId);
    return () ->
        scheduleStep(
            FENCE_DELAY,
            () -> {
              cluster.getProcess(neighborId).losePower();
              resume.run();
              scheduleStep(FENCE_DELAY, replaceDiskAtEnd(neighborId, simulation.createDisk()));
            });
  }

  private Runnable createStaleFence(int nodeId) {
    Runnable reconnectFencedNode = isolateNode((nodeId + 2) % cluster.getNodeCount());
    return () ->
        scheduleStep(
            FENCE_DELAY,
            () -> {
              reconnectFencedNode.run();
              scheduleStep(STALE_MAJORITY_DURATION, createStaleMajority(nodeId));
            });
  }

  private Runnable corruptSegments(int nodeId) {
    Runnable restart = killNode(nodeId);
    Disk disk = cluster.getDisk(nodeId).mount();
    for (Path file : cluster.getDisk(nodeId).listFiles()) {
      if (file.toString().endsWith(FileKind.SEGMENT.getSuffix()) && disk.getFileSize(file) > 0) {
        byte[] content = disk.readFile(file);
        int offset = random.nextInt(content.length);
        content[offset] = (byte) ~content[offset];
        disk.writeFileAtomically(file, content);
      }
    }
    return restart;
  }

  private Runnable addPartition(SimulatedNetwork.LinkFilter links) {
    partitions.add(links);
    return () -> partitions.remove(links);
  }

  private boolean isLinkBlocked(int source, int target) {
    return !partitions.isEmpty()
        && partitions.stream().anyMatch(links -> links.matches(source, target));
  }

  private void scheduleStep(Duration delay, Runnable step) {
    pendingStepCount++;
    simulation.schedule(
        delay,
        () -> {
          pendingStepCount--;
          step.run();
        });
  }

  private void restartIfDown(int nodeId) {
    if (!cluster.getProcess(nodeId).isAlive()) {
      cluster.startNode(nodeId);
    }
  }

  private IntStream streamNodeIds() {
    return IntStream.range(0, cluster.getNodeCount());
  }
}
