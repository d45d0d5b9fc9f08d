package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.server.raft.RaftService;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One Raft group of {@link ListStateMachine}s on simulated nodes. It records what is applied. */
final class RaftCluster implements AutoCloseable {
  static final GroupId GROUP = GroupId.ofShard(0);
  static final int SNAPSHOT_INTERVAL = 50;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  final Simulation simulation;
  final Placement initialPlacement;
  final List<String> acknowledgedCommands = new ArrayList<>();
  final List<String> violations = new ArrayList<>();
  final SimulatedDisk[] disks;
  final SimulatedProcess[] processes;
  final ListStateMachine[] replicas;
  final StallingScheduler[] schedulers;

  /** By node, the number of moves of each node that it knows of. */
  final int[][] replacementCounts;

  final RaftService[] services;

  /** It applies to the nodes that start from now on. */
  boolean compressesFiles;

  private final int snapshotInterval;
  private final Map<Long, String> commandsByPosition = new HashMap<>();
  private int commandCount;

  RaftCluster(long seed, int nodeCount) {
    this(seed, nodeCount, SNAPSHOT_INTERVAL);
  }

  RaftCluster(long seed, int nodeCount, int snapshotInterval) {
    this(seed, nodeCount, snapshotInterval, Math.min(3, nodeCount));
  }

  /** Starts all nodes. The first {@code replicaCount} hold the replicas. */
  RaftCluster(long seed, int nodeCount, int snapshotInterval, int replicaCount) {
    this.simulation = new Simulation(seed);
    this.snapshotInterval = snapshotInterval;
    this.initialPlacement =
        Placement.ofInitialNodes(IntStream.range(0, replicaCount).boxed().toList());
    this.disks = new SimulatedDisk[nodeCount];
    this.processes = new SimulatedProcess[nodeCount];
    this.replicas = new ListStateMachine[nodeCount];
    this.schedulers = new StallingScheduler[nodeCount];
    this.replacementCounts = new int[nodeCount][nodeCount];
    this.services = new RaftService[nodeCount];
    Arrays.setAll(disks, _ -> simulation.createDisk());
    IntStream.range(0, nodeCount).forEach(this::startNode);
  }

  void startNode(int node) {
    startNode(node, false);
  }

  void startNode(int node, boolean trustDisk) {
    startNode(node, trustDisk, node);
  }

  /** Other nodes reach the process only if {@code endpointId} equals {@code node}. */
  void startNode(int node, boolean trustDisk, int endpointId) {
    processes[node] = simulation.startProcess(endpointId, disks[node]);
    replicas[node] = null;
    Environment simulated = processes[node].getEnvironment();
    schedulers[node] = new StallingScheduler(simulated.scheduler());
    var environment =
        new Environment(schedulers[node].asScheduler(), simulated.disk(), simulated.random());
    var options = new RaftOptions(node, Path.of("/groups"), trustDisk, snapshotInterval);
    services[node] =
        new RaftService(
            environment,
            processes[node].getTransport(),
            options,
            (_, _, excludedNodes) -> selectWitnesses(excludedNodes),
            peer -> replacementCounts[node][peer]);
    services[node].setFileCompression(compressesFiles);
    services[node].registerHandlers(processes[node].getDispatcher());
    services[node].<Integer>register(
        GROUP,
        initialPlacement.getNodes(),
        group ->
            replicas[node] = new ListStateMachine(group, environment.disk(), this::recordCommand));
  }

  /** Ends the process as SIGTERM does. */
  void stopNode(int node) {
    awaitResult(services[node].shutDown());
    processes[node].kill();
  }

  GroupStatus getStatus(int node) {
    return replicas[node].group.getStatus();
  }

  /** Returns the status of the node's replica, if the node runs and has one. */
  Optional<GroupStatus> findStatus(int node) {
    return processes[node].isAlive() && replicas[node] != null
        ? Optional.of(getStatus(node))
        : Optional.empty();
  }

  /** Returns the live nodes that believe that they lead. */
  IntStream streamLeaders() {
    return IntStream.range(0, replicas.length)
        .filter(node ->
            processes[node].isAlive() && replicas[node] != null && getStatus(node).isLeader());
  }

  int awaitLeader() {
    waitUntil(() -> streamLeaders().count() == 1);
    return streamLeaders().findFirst().orElseThrow();
  }

  void waitUntil(BooleanSupplier condition) {
    simulation.runUntil(condition, TIMEOUT);
  }

  void runForSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  ErrorCode awaitFailure(CompletableFuture<?> future) {
    waitUntil(future::isDone);
    return FdRepairException.from(future.exceptionNow()).getCode();
  }

  CompletableFuture<Void> proposeCommand(int node) {
    return propose(node, "command-" + commandCount++, List.of());
  }

  CompletableFuture<Void> proposeFile(int node, String name) {
    return propose(node, name, List.of(name));
  }

  /** Commits {@code count} concurrent commands through the leader. */
  void commitCommands(int count) {
    int leader = awaitLeader();
    Stream.generate(() -> proposeCommand(leader)).limit(count).toList().forEach(this::awaitResult);
  }

  /** Commits a command that names a new file, and returns the file's name. */
  String commitFile(byte[] content) {
    int leader = awaitLeader();
    String name = replicas[leader].writeFile("data", content);
    awaitResult(proposeFile(leader, name));
    return name;
  }

  CompletableFuture<Boolean> announcePlacement(int node, Placement placement) {
    return services[node].announcePlacement(GROUP, placement);
  }

  /** Returns once all of the placement's replicas are active and the group has no others. */
  void awaitPlacement(Placement placement) {
    for (int second = 0;
        !awaitResult(announcePlacement(placement.getNodes().getFirst(), placement));
        second++) {
      assertThat(Duration.ofSeconds(second))
          .as(() -> placement + ", " + describeReplicas())
          .isLessThan(TIMEOUT);
      runForSeconds(1);
    }
  }

  /** Asserts that all replicas of {@code placement} get every acknowledged command, once. */
  void assertConvergence(Placement placement) {
    awaitPlacement(placement);
    for (int node : placement.getNodes()) {
      waitUntil(() -> new HashSet<>(replicas[node].commands).containsAll(acknowledgedCommands));
      assertThat(replicas[node].commands).doesNotHaveDuplicates();
    }
    assertThat(violations).isEmpty();
  }

  void assertConvergence() {
    assertConvergence(initialPlacement);
  }

  List<Path> listFiles(int node, String suffix) {
    return disks[node].listFiles().stream()
        .filter(path -> path.toString().endsWith(suffix))
        .toList();
  }

  /** Inverts the byte in the middle of a file. */
  void corruptFile(int node, Path file) {
    byte[] content = disks[node].mount().readFile(file);
    content[content.length / 2] = (byte) ~content[content.length / 2];
    disks[node].mount().writeFileAtomically(file, content);
  }

  @Override
  public void close() {
    simulation.close();
  }

  private CompletableFuture<Void> propose(int node, String command, List<String> files) {
    return replicas[node]
        .group
        .propose(ByteString.copyFromUtf8(command), files)
        .thenRun(() -> acknowledgedCommands.add(command));
  }

  /** Returns the last two nodes that are not excluded. */
  private List<Integer> selectWitnesses(Set<Integer> excludedNodes) {
    return IntStream.iterate(disks.length - 1, node -> node >= 0, node -> node - 1)
        .boxed()
        .filter(node -> !excludedNodes.contains(node))
        .limit(2)
        .toList();
  }

  private void recordCommand(long position, String command) {
    String expected = commandsByPosition.computeIfAbsent(position, _ -> command);
    if (!expected.equals(command) || command.startsWith("missing")) {
      violations.add("position %d: expected %s, but got %s".formatted(position, expected, command));
    }
  }

  private String describeReplicas() {
    return Arrays.stream(services)
        .map(service -> service.getStatuses().toString())
        .collect(Collectors.joining("\n"));
  }
}
