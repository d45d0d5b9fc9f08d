package dev.fdrepair.bench.job;

import dev.fdrepair.cli.command.ClusterOption;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.Workload;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code fdrepair bench continuous}. It fails if a write fails or is lost, or a violation stays.
 */
@Command(
    name = "continuous",
    description = "Time scheduled repairs of new violations, in a table that bench has repaired.")
final class ContinuousCommand implements Callable<Integer> {
  private static final int WRITES_PER_VIOLATION = 100;
  private static final int MAX_DRAWS_PER_VIOLATION = 100;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();
  @Mixin Terminal terminal = new Terminal();
  @Mixin ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--write-rate",
      paramLabel = "N",
      description = "Writes per second, of which 1%% violate a rule. Default: 800.")
  int writeRate = 800;

  @Option(names = "--every", paramLabel = "D", description = "The schedule. Default: 1s.")
  Duration passInterval = Duration.ofSeconds(1);

  @Option(names = "--time", paramLabel = "D", description = "How long to write. Default: 60s.")
  Duration duration = Duration.ofMinutes(1);

  private final Map<PlannedViolation, Long> sendNanosByOpenViolation = new ConcurrentHashMap<>();
  private final LatencyWindow lifetimes = new LatencyWindow();

  /** A violation lasts from the start of its write until a read shows that it is gone. */
  record Report(
      LatencyWindow.Summary violations,
      LatencyWindow.Summary passes,
      LatencyWindow.Summary writes,
      long lostWrites,
      CpuMeter.Usage cpu) {
    String formatSummary() {
      return String.join(
          "\n",
          violations.formatSummary("violations"),
          passes.formatSummary("passes"),
          writes.formatSummary("writes") + "; " + lostWrites + " lost",
          cpu.formatSummary());
    }
  }

  @Override
  public Integer call() {
    if (writeRate <= 0 || !passInterval.isPositive()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "--write-rate and --every must be positive");
    }
    try (var client = cluster.connect()) {
      String tableName = workloadOptions.getTableName();
      Table table = client.openTable(tableName);
      Workload workload = WorkloadOptions.createWorkload(workloadOptions.toArguments());
      List<PlannedViolation> violations = planViolations(table, workload);
      PassClient passes = client.getPassClient();
      // The baseline of the first incremental pass.
      int firstPass =
          passes.repairTable(tableName, PassOptions.getDefaultInstance()).getNumber() + 1;
      passes.setSchedule(tableName, passInterval);
      try {
        Report report =
            measureRepairs(client, new LiveTraffic(table, workload), violations, firstPass);
        terminal.printResult(report, report.formatSummary());
        long failureCount =
            report.violations().failures() + report.writes().failures() + report.lostWrites();
        return failureCount == 0 ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
      } finally {
        passes.setSchedule(tableName, Duration.ZERO);
      }
    }
  }

  private List<PlannedViolation> planViolations(Table table, Workload workload) {
    List<Rule> rules =
        workload.parseRules().rules().stream().filter(rule -> rule.conditions().isEmpty()).toList();
    Supplier<Optional<PlannedViolation>> draw =
        () -> {
          RandomGenerator random = ThreadLocalRandom.current();
          Key key = Key.of(Long.toString(random.nextLong(workload.getRowCount())));
          return PlannedViolation.tryCreate(table, key, rules.get(random.nextInt(rules.size())));
        };
    return LongStream.range(0, writeRate * duration.toSeconds() / WRITES_PER_VIOLATION)
        .parallel()
        .mapToObj(_ ->
            Stream.generate(draw)
                .limit(MAX_DRAWS_PER_VIOLATION)
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow())
        .toList();
  }

  private Report measureRepairs(
      FdRepairClient client,
      LiveTraffic traffic,
      List<PlannedViolation> violations,
      int firstPass) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    Table table = client.openTable(workloadOptions.getTableName());
    var cpuMeter = new CpuMeter(client);
    var driver = new OpenLoopDriver(scheduler, writeRate, createSender(table, traffic, violations));
    LatencyWindow writes = driver.startWindow();
    pollViolations(scheduler, table, duration, () -> false);
    CpuMeter.Usage cpu = cpuMeter.measureUsage();
    driver.stopAndDrain();
    pollViolations(scheduler, table, REPAIR_TIMEOUT, sendNanosByOpenViolation::isEmpty);
    sendNanosByOpenViolation
        .values()
        .forEach(sendNanos -> lifetimes.recordRequest(System.nanoTime() - sendNanos, true));

    var passTimes = new LatencyWindow();
    for (Pass pass : client.getPassClient().readAllPasses(workloadOptions.getTableName())) {
      if (pass.getNumber() >= firstPass && pass.getState() != Pass.State.RUNNING) {
        passTimes.recordRequest(
            (long) (pass.getSeconds() * 1e9), pass.getState() != Pass.State.COMMITTED);
      }
    }
    return new Report(
        lifetimes.getSummary(),
        passTimes.getSummary(),
        writes.getSummary(),
        traffic.countLostWrites(),
        cpu);
  }

  /** The other writes avoid the rows of violations, so that only a pass can remove one. */
  private Supplier<CompletableFuture<?>> createSender(
      Table table, LiveTraffic traffic, List<PlannedViolation> violations) {
    Set<Key> reservedKeys = new HashSet<>(listKeys(violations));
    Queue<PlannedViolation> unsentViolations = new ConcurrentLinkedQueue<>(violations);
    var writeCount = new AtomicLong();
    return () -> {
      PlannedViolation violation =
          writeCount.incrementAndGet() % WRITES_PER_VIOLATION == 0 ? unsentViolations.poll() : null;
      if (violation == null) {
        return traffic.sendWrite(rowId -> !reservedKeys.contains(Key.of(Long.toString(rowId))));
      }
      long sendNanos = System.nanoTime();
      return table
          .writeAsync(violation.mutation())
          .thenRun(() -> sendNanosByOpenViolation.put(violation, sendNanos));
    };
  }

  private void pollViolations(
      Scheduler scheduler, Table table, Duration timeout, BooleanSupplier isDone) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < timeout.toNanos() && !isDone.getAsBoolean()) {
      scheduler.sleep(POLL_INTERVAL);
      Map<PlannedViolation, Long> openViolations = new HashMap<>(sendNanosByOpenViolation);
      Map<Key, Row> rows = table.getAll(listKeys(openViolations.keySet()));
      openViolations.forEach((violation, sendNanos) -> {
        if (!violation.isPresentIn(rows)) {
          sendNanosByOpenViolation.remove(violation);
          lifetimes.recordRequest(System.nanoTime() - sendNanos, false);
        }
      });
    }
  }

  private static List<Key> listKeys(Collection<PlannedViolation> violations) {
    return violations.stream()
        .flatMap(violation -> Stream.of(violation.key(), violation.witnessKey()))
        .distinct()
        .toList();
  }
}
