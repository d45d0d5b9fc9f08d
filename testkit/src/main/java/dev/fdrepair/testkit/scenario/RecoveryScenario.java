package dev.fdrepair.testkit.scenario;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupOptions;
import dev.fdrepair.client.backup.proto.BackupSummary;
import dev.fdrepair.client.backup.proto.RestoreOptions;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.server.backup.BackupRepository;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One seed: tables change, and are split, backed up and restored. One node misses some changes, and
 * two others are then lost. After the recovery, only the shards at risk may differ from the model,
 * only in the rows that have changed since that node stopped, and every kind of change must work
 * again.
 */
public final class RecoveryScenario {
  private static final List<Integer> NODE_COUNTS = List.of(3, 5, 5);
  private static final List<Integer> SNAPSHOT_INTERVALS = List.of(10, 40, 20_000);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(3);
  private static final int MAX_STEP_COUNT = 6;
  private static final int KEEP_COUNT = 2;
  private static final Set<String> SPLIT_METHODS =
      Set.of("shard.split", "shard.receiveSplit", "shard.appendCommand");
  private static final String INTERRUPTED_TABLE = "interrupted";

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final FdRepairClient client;
  private final TableChanges changes;
  private final BackupLocation location;
  private final SortedMap<String, SortedMap<String, TableModel>> modelsByBackupId = new TreeMap<>();
  private final List<String> events;
  private final SortedMap<String, Long> counts;
  private boolean hasSplit;

  private RecoveryScenario(
      Simulation simulation,
      Path backupDirectory,
      List<String> events,
      SortedMap<String, Long> counts) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    this.cluster =
        new SimulatedCluster(
            simulation, chooseElement(NODE_COUNTS), chooseElement(SNAPSHOT_INTERVALS));
    cluster.awaitReady();
    this.client = cluster.connectClient(cluster.startClientProcess());
    this.changes = new TableChanges(client, random);
    this.location = BackupLocation.newBuilder().setUri(backupDirectory.toString()).build();
    this.events = events;
    this.counts = counts;
  }

  /** Runs the scenario on a virtual thread, where task switches are cheapest. */
  public static ScenarioResult runSeed(long seed) {
    return CompletableFuture.supplyAsync(() -> simulateSeed(seed), Thread::startVirtualThread)
        .join();
  }

  private static ScenarioResult simulateSeed(long seed) {
    List<String> failures = new ArrayList<>();
    List<String> events = new ArrayList<>();
    SortedMap<String, Long> counts = new TreeMap<>();
    try (var simulation = new Simulation(seed);
        var _ = new ErrorLogCollector(failures)) {
      Path directory = Files.createTempDirectory("backups");
      try {
        new RecoveryScenario(simulation, directory, events, counts).runPhases();
      } catch (RuntimeException | AssertionError failure) {
        failures.add(Throwables.getStackTraceAsString(failure));
      } finally {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      return new ScenarioResult(seed, simulation.getTraceHash(), failures, events, counts);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void runPhases() {
    runSteps(/* areAllNodesUp= */ true);
    // Otherwise few seeds would promote the controller beside intact shards.
    List<Integer> nodes =
        new ArrayList<>(
            random.nextBoolean()
                ? cluster.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP)
                : cluster.getShardMap().listNodes());
    Collections.shuffle(nodes, random);
    int survivor = nodes.getLast();
    List<Integer> lostNodes = nodes.subList(0, 2);
    cluster.awaitReady();
    simulation.runFor(Duration.ofSeconds(1));
    SortedMap<String, TableModel> modelsAtStop = copyModels();
    if (!hasSplit && random.nextInt(3) == 0) {
      runSplitPartially(survivor);
    }
    cluster.getProcess(survivor).losePower();
    events.add("node %d stops".formatted(survivor));
    runSteps(/* areAllNodesUp= */ false);

    CompletableFuture<?> interruptedJob = startJob();
    lostNodes.forEach(node -> cluster.getProcess(node).losePower());
    cluster.startNode(survivor);
    RecoveryClient recovery = client.getRecoveryClient();
    RecoveryPlan plan = recovery.planForSilentNodes();
    events.add(
        "nodes %s are lost, with groups %s at risk".formatted(lostNodes, plan.listGroupsAtRisk()));
    checkEqual("groups without a leader", List.of(), recovery.executePlan(plan, RECOVERY_TIMEOUT));
    checkEqual("unrecovered tables", List.of(), recovery.listUnrecoveredTables());
    simulation.runUntil(interruptedJob::isDone, COMPLETION_TIMEOUT);
    if (client.getAdminClient().findTable(INTERRUPTED_TABLE).isPresent()) {
      var _ = TableModel.readTable(client.openTable(INTERRUPTED_TABLE));
      client.getAdminClient().dropTable(INTERRUPTED_TABLE);
    }
    adoptRecoveredTables(plan, modelsAtStop);

    for (int node : lostNodes) {
      cluster.replaceDisk(node, simulation.createDisk());
      cluster.startNode(node);
    }
    cluster.awaitReady();
    runSteps(/* areAllNodesUp= */ true);
    createBackup();
    restoreTable();
    changes.getModels().forEach(this::checkTable);
    cluster.awaitReady();
  }

  /** May start a backup or a restore, and returns at a random step of it. It is allowed to fail. */
  private CompletableFuture<?> startJob() {
    if (random.nextBoolean()) {
      return CompletableFuture.allOf();
    }
    SimulatedProcess process = cluster.startClientProcess();
    BackupClient operator = cluster.connectClient(process).getBackupClient();
    Optional<RestoreOptions> restore =
        Optional.ofNullable(modelsByBackupId.lastEntry())
            .filter(backup -> !backup.getValue().isEmpty() && random.nextBoolean())
            .map(backup ->
                RestoreOptions.newBuilder()
                    .setBackupId(backup.getKey())
                    .addTables(backup.getValue().firstKey())
                    .setNewName(INTERRUPTED_TABLE)
                    .build());
    recordEvent(restore.isPresent() ? "interrupted RESTORE" : "interrupted BACKUP");
    CompletableFuture<?> job =
        process
            .getScheduler()
            .startTask(
                "job",
                () ->
                    restore.isPresent()
                        ? operator.restoreBackup(location, restore.get(), _ -> {})
                        : operator.createBackup(
                            location, BackupOptions.getDefaultInstance(), _ -> {}));
    simulation.runFor(Duration.ofMillis(random.nextInt(100)));
    return job;
  }

  private void runSteps(boolean areAllNodesUp) {
    for (int count = 1 + random.nextInt(MAX_STEP_COUNT); count > 0; count--) {
      int choice = random.nextInt(12);
      if (choice == 0 && areAllNodesUp && !hasSplit) {
        startSplit("SPLIT");
        awaitBalance();
      } else if (choice <= 1 && !modelsByBackupId.isEmpty()) {
        runBesideFault(this::restoreTable, areAllNodesUp);
      } else if (choice <= 3) {
        runBesideFault(this::createBackup, areAllNodesUp);
      } else {
        recordEvent(changes.changeTable().name());
      }
    }
  }

  /** The controller's leader may restart at any step of {@code job}. */
  private void runBesideFault(Runnable job, boolean areAllNodesUp) {
    if (!areAllNodesUp || random.nextBoolean()) {
      job.run();
      return;
    }
    cluster.awaitReady();
    int leader = cluster.getStatus().getControllerLeader();
    Duration delay = Duration.ofMillis(random.nextInt(100));
    recordEvent("restart of the controller's leader");
    simulation.schedule(
        delay,
        () -> {
          cluster.getProcess(leader).losePower();
          cluster.startNode(leader);
        });
    job.run();
    simulation.runFor(delay);
    cluster.awaitReady();
  }

  /** Returns at a random request of a split, which commits without {@code survivor} if it can. */
  private void runSplitPartially(int survivor) {
    if (random.nextBoolean()) {
      // The loss of a leader would start another attempt, which waits for all replicas.
      var _ =
          client
              .getEnvironment()
              .scheduler()
              .await(
                  new MembershipClient(client.getControllerClient())
                      .startMaintenance(List.of(survivor), Duration.ofSeconds(15)));
      simulation.runFor(Duration.ofSeconds(7));
    }
    var remainingCount = new AtomicInteger(1 + random.nextInt(24 * cluster.getNodeCount()));
    simulation
        .getNetwork()
        .setRequestListener(method -> {
          if (SPLIT_METHODS.contains(method)) {
            remainingCount.decrementAndGet();
          }
        });
    startSplit("interrupted SPLIT");
    long deadlineNanos = simulation.getNanoTime() + Duration.ofSeconds(10).toNanos();
    simulation.runUntil(
        () -> remainingCount.get() <= 0 || simulation.getNanoTime() > deadlineNanos,
        COMPLETION_TIMEOUT);
  }

  private void startSplit(String eventName) {
    recordEvent(eventName);
    hasSplit = true;
    int shardCount = 2 * cluster.getShardMap().getShardCount();
    var _ =
        client
            .getEnvironment()
            .scheduler()
            .await(new MembershipClient(client.getControllerClient()).splitShards(shardCount));
  }

  private SortedMap<String, TableModel> copyModels() {
    return new TreeMap<>(
        Maps.transformValues(changes.getModels(), model -> model.withTableId(model.tableId())));
  }

  private void awaitBalance() {
    var membership = new MembershipClient(client.getControllerClient());
    long deadlineNanos = simulation.getNanoTime() + COMPLETION_TIMEOUT.toNanos();
    while (!client
        .getEnvironment()
        .scheduler()
        .await(membership.getRebalanceProgress())
        .getIsComplete()) {
      checkState(simulation.getNanoTime() < deadlineNanos, "the split is incomplete");
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  private void createBackup() {
    recordEvent("BACKUP");
    var options = BackupOptions.newBuilder().setKeepCount(KEEP_COUNT).build();
    String id =
        client.getBackupClient().createBackup(location, options, _ -> {}).getSummary().getId();
    modelsByBackupId.put(id, copyModels());
    try (var repository = new BackupRepository(location)) {
      List<BackupSummary> listed = repository.verifyBackups(_ -> {});
      listed.forEach(backup -> checkEqual("problem of " + backup.getId(), "", backup.getProblem()));
      checkEqual("latest backup", id, listed.getLast().getId());
      modelsByBackupId.keySet().retainAll(Lists.transform(listed, BackupSummary::getId));
    }
  }

  private void restoreTable() {
    String id = chooseElement(List.copyOf(modelsByBackupId.keySet()));
    SortedMap<String, TableModel> models = requireNonNull(modelsByBackupId.get(id));
    if (models.isEmpty()) {
      return;
    }
    recordEvent("RESTORE");
    String source = chooseElement(List.copyOf(models.keySet()));
    String name = changes.createName("copy");
    var options = RestoreOptions.newBuilder().setBackupId(id).addTables(source).setNewName(name);
    client.getBackupClient().restoreBackup(location, options.build(), _ -> {});
    TableModel model =
        requireNonNull(models.get(source))
            .withTableId(client.getAdminClient().getTable(name).getTableId());
    changes.getModels().put(name, model);
    checkTable(name, model);
  }

  /** Checks what the recovery has kept, and continues with that as the model. */
  private void adoptRecoveredTables(RecoveryPlan plan, Map<String, TableModel> modelsAtStop) {
    boolean isCatalogAtRisk = plan.listGroupsAtRisk().contains(ShardMap.CONTROLLER_GROUP);
    SortedMap<String, TableModel> expectedModels = new TreeMap<>(changes.getModels());
    changes.getModels().clear();
    for (TableDescriptor descriptor : client.getAdminClient().listTables()) {
      Table table = client.openTable(descriptor);
      TableModel actual = TableModel.readTable(table);
      changes.getModels().put(descriptor.getName(), actual);

      TableModel expected = expectedModels.remove(descriptor.getName());
      if (hasIntactShard(plan, table.getShardCount()) || !isCatalogAtRisk) {
        checkState(expected != null, "the dropped table %s exists", descriptor.getName());
        checkEqual("columns", expected.columns(), actual.columns());
        checkRecoveredRows(table, expected, actual, plan);
      }
      TableModel modelAtStop = modelsAtStop.get(descriptor.getName());
      if (expected != null && modelAtStop != null) {
        Maps.difference(modelAtStop.rowsByKey(), expected.rowsByKey())
            .entriesInCommon()
            .forEach(
                (key, row) -> checkEqual("unchanged row " + key, row, actual.rowsByKey().get(key)));
      }
    }
    if (!isCatalogAtRisk || hasIntactShard(plan, 2 * cluster.getNodeCount())) {
      checkEqual("missing tables", Set.of(), expectedModels.keySet());
    }
  }

  private static boolean hasIntactShard(RecoveryPlan plan, int shardCount) {
    return IntStream.range(0, shardCount)
        .anyMatch(shard -> !plan.listGroupsAtRisk().contains(shard));
  }

  private void checkRecoveredRows(
      Table table, TableModel expected, TableModel actual, RecoveryPlan plan) {
    for (String key : Sets.union(expected.rowsByKey().keySet(), actual.rowsByKey().keySet())) {
      checkState(!changes.isPurged(actual.tableId(), key), "the purged row %s is back", key);
      if (!plan.listGroupsAtRisk().contains(table.getShard(Key.of(key)))) {
        checkEqual("row " + key, expected.rowsByKey().get(key), actual.rowsByKey().get(key));
      }
    }
  }

  private void checkTable(String name, TableModel expected) {
    Table table = client.openTable(name);
    checkEqual("table " + name, expected, TableModel.readTable(table));
    for (Map<String, String> row : expected.rowsByKey().values()) {
      row.forEach((column, value) -> {
        checkState(
            column.equals(TableModel.KEY_COLUMN) || value.startsWith(column + "-"),
            "column %s has the value %s",
            column,
            value);
        if (table
            .getDescriptor()
            .getIndexesMap()
            .containsValue(expected.columns().indexOf(column))) {
          checkEqual("rows with " + value, 1L, table.count(Filter.equalTo(column, value)));
        }
      });
    }
  }

  private void recordEvent(String name) {
    events.add(name);
    counts.merge(name, 1L, Long::sum);
  }

  private static void checkEqual(
      String subject, @Nullable Object expected, @Nullable Object actual) {
    checkState(
        Objects.equals(expected, actual), "%s: expected %s, but got %s", subject, expected, actual);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
