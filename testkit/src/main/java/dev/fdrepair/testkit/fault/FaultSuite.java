package dev.fdrepair.testkit.fault;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.ClusterStatus;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.History;
import dev.fdrepair.testkit.history.HistoryOptions;
import dev.fdrepair.testkit.history.HistoryTable;
import dev.fdrepair.testkit.history.HistoryWorkload;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.JavaHistoryClient;
import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.lifecycle.LifecycleHistory;
import dev.fdrepair.testkit.lifecycle.LifecycleWorkload;
import dev.fdrepair.testkit.transaction.TransactionHistory;
import dev.fdrepair.testkit.transaction.TransactionWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Records a history on a new local cluster while it injects a sequence of faults. Each fault lasts
 * longer than a failover, and the cluster must become ready by itself before the next one.
 */
public final class FaultSuite {
  private static final HistoryTable TABLE = new HistoryTable("history", 500);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(5);
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration OPERATION_DELAY = Duration.ofMillis(100);

  /** One fault in this many targets the controller's leader, which coordinates all operations. */
  private static final int COORDINATOR_FAULT_PERIOD = 3;

  private final Options options;
  private final ProxiedCluster cluster;
  private final FdRepairClient client;
  private final RandomGenerator random;
  private final FaultInjector injector;

  /** The suite's cluster, in the empty directory {@code root}, and its load. */
  public record Options(Path root, int nodeCount, int writesPerSecond, long seed) {}

  /** One fault, with the phase in which it began and its interval on the history's clock. */
  public record InjectedFault(
      Fault fault, int nodeId, boolean isCoordinator, String phase, Interval interval) {}

  /** What the clients saw, and the faults. */
  public record Result(
      History history,
      LifecycleHistory lifecycle,
      TransactionHistory transactions,
      List<InjectedFault> faults) {}

  private FaultSuite(Options options, ProxiedCluster cluster, FdRepairClient client) {
    this.options = options;
    this.cluster = cluster;
    this.client = client;
    this.random = new SplittableRandom(options.seed());
    this.injector = new FaultInjector(cluster, random);
  }

  /** Injects {@code faults} in order, and passes each to {@code listener} when it ends. */
  public static Result runFaults(
      Options options, List<Fault> faults, Consumer<InjectedFault> listener)
      throws IOException, SQLException {
    try (var cluster = new ProxiedCluster(options.root(), options.nodeCount());
        var client = FdRepairClient.connect(cluster.getClientDirectory(), Role.ADMIN)) {
      cluster.startNodes();
      var suite = new FaultSuite(options, cluster, client);
      suite.awaitReady();
      var directory = new ClusterDirectory(cluster.getClientDirectory());
      try (var pool = new JdbcConnectionPool(directory, /* connectionsPerNode= */ 2)) {
        return suite.recordHistory(faults, pool, listener);
      }
    }
  }

  private Result recordHistory(
      List<Fault> faults, JdbcConnectionPool pool, Consumer<InjectedFault> listener)
      throws IOException {
    var historyOptions =
        new HistoryOptions(
            TABLE,
            options.seed(),
            options.writesPerSecond(),
            options.writesPerSecond(),
            OPERATION_DELAY);
    HistoryWorkload workload =
        HistoryWorkload.start(client, historyOptions, JavaHistoryClient::new);
    LifecycleWorkload lifecycle =
        LifecycleWorkload.start(client, "lifecycle", options.seed(), pool::commitTransaction);
    TransactionWorkload transactions =
        TransactionWorkload.start(client, "accounts", options.seed(), pool);
    for (LocalNode node : cluster.getNodes()) {
      injector.backUpDisk(node);
    }
    var phases = new PhaseSelector(client, workload, TABLE.name());
    List<InjectedFault> injectedFaults = new ArrayList<>();
    for (int index = 0; index < faults.size() && !workload.hasFailed(); index++) {
      InjectedFault injected = injectFault(faults.get(index), workload, phases);
      injectedFaults.add(injected);
      listener.accept(injected);
      awaitReady();
      injector.backUpDisk(cluster.getNodes().get(injected.nodeId()));
    }
    return new Result(workload.finish(), lifecycle.finish(), transactions.finish(), injectedFaults);
  }

  private InjectedFault injectFault(Fault fault, HistoryWorkload workload, PhaseSelector phases)
      throws IOException {
    int coordinatorId = awaitReady().getControllerLeader();
    int nodeId =
        random.nextInt(COORDINATOR_FAULT_PERIOD) == 0
            ? coordinatorId
            : random.nextInt(options.nodeCount());
    LocalNode node = cluster.getNodes().get(nodeId);
    String phase = phases.awaitPhase();
    long startNanos = workload.getElapsedNanos();
    injector.startFault(fault, node);
    Uninterruptibles.sleepUninterruptibly(FAULT_DURATION);
    var interval = new Interval(startNanos, workload.getElapsedNanos());
    injector.endFault(fault, node);
    return new InjectedFault(fault, nodeId, nodeId == coordinatorId, phase, interval);
  }

  @CanIgnoreReturnValue
  private ClusterStatus awaitReady() {
    long startNanos = System.nanoTime();
    while (true) {
      ClusterStatus status = client.getAdminClient().getClusterStatus();
      if (cluster.isReady(status)) {
        return status;
      }
      checkState(
          System.nanoTime() - startNanos < READY_TIMEOUT.toNanos(),
          "the cluster is not ready after %s: %s",
          READY_TIMEOUT,
          status);
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
