package dev.fdrepair.bench.job;

import com.google.common.base.Stopwatch;
import dev.fdrepair.cli.result.PassText;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.cli.terminal.TerminalText;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Loads a generated table, repairs it under live traffic, and checks the result. */
final class MainJob {
  private final FdRepairClient client;
  private final Terminal terminal;
  private final WorkloadOptions workloadOptions;
  private final JobOptions options;
  private final Workload workload;
  private final String tableName;

  MainJob(
      FdRepairClient client,
      Terminal terminal,
      WorkloadOptions workloadOptions,
      JobOptions options) {
    this.client = client;
    this.terminal = terminal;
    this.workloadOptions = workloadOptions;
    this.options = options;
    this.workload = WorkloadOptions.createWorkload(workloadOptions.toArguments());
    this.tableName = workloadOptions.getTableName();
  }

  /** Runs the job on a cluster with {@code coreCount} cores, or throws ABORTED if a pass aborts. */
  JobReport runJob(ClusterDirectory cluster, int coreCount) {
    JobReport.Setup setup = prepareTable(coreCount);
    try (ClientGroup clients = startClients(cluster)) {
      JobReport.Measurement measurement;
      try {
        measurement = measureFirstPass(clients);
      } finally {
        clients.stopRequests();
      }
      return checkFirstPass(setup, measurement).withTraffic(clients);
    }
  }

  JobReport.Setup prepareTable(int coreCount) {
    if (options.clientCount < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --clients of at least 1, but got " + options.clientCount);
    }
    var loadTime = Stopwatch.createStarted();
    if (!options.skipsLoad) {
      loadTable();
    }
    return new JobReport.Setup(
        workloadOptions.toArguments(),
        tableName,
        client.getControllerClient().getShardMap().getNodeCount(),
        coreCount,
        getSeconds(loadTime));
  }

  ClientGroup startClients(ClusterDirectory cluster) {
    terminal.printNotice(
        "Sending %d reads/s and %d writes/s from %s"
            .formatted(
                options.readRate,
                options.writeRate,
                TerminalText.formatCount(options.clientCount, "client")));
    return new ClientGroup(
        client,
        cluster,
        new RequestPlan(
            tableName,
            workloadOptions.toArguments(),
            options.readRate,
            options.writeRate,
            options.clientCount,
            options.usesSql));
  }

  JobReport checkFirstPass(JobReport.Setup setup, JobReport.Measurement measurement) {
    return checkPass(setup, measurement, workload, ShardAudit.Baseline.GENERATOR);
  }

  /** Verifies a pass and audits it against {@code truth}, unless checks are skipped. */
  JobReport checkPass(
      JobReport.Setup setup,
      JobReport.Measurement measurement,
      Workload truth,
      ShardAudit.Baseline baseline) {
    terminal.printNotice(PassText.formatPass(measurement.pass()).lines().findFirst().orElseThrow());
    var uncheckedReport = new JobReport(setup, measurement, Map.of(), null);
    if (options.skipsChecks) {
      return uncheckedReport;
    }
    try {
      return new JobReport(
          setup, measurement, Map.of(), checkResult(measurement.pass(), truth, baseline));
    } catch (FdRepairException failure) {
      uncheckedReport.formatText().lines().forEach(terminal::printNotice);
      throw failure;
    }
  }

  void loadTable() {
    if (client.getAdminClient().findTable(tableName).isPresent()) {
      throw new FdRepairException(
          ErrorCode.TABLE_EXISTS,
          "the table " + tableName + " exists; drop it, or pass another --table or --skip-load");
    }
    terminal.printNotice(
        "Generating " + TerminalText.formatCount(workload.getRowCount(), "row") + " on the nodes");
    client
        .getLoader()
        .loadRows(
            LoadRequest.of(tableName, List.of(workload.getSchema().getColumnName(0)), List.of()),
            new NodeSource(GeneratedRowProvider.NAME, workloadOptions.toArguments(), true),
            rowCount ->
                terminal.printProgress("loaded " + TerminalText.formatCount(rowCount, "row")));
    client.getAdminClient().setRules(tableName, workload.getRulesText());
  }

  JobReport.Measurement measureFirstPass(ClientGroup clients) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    scheduler.sleep(options.warmupTime);
    clients.startPeriod("idle");
    scheduler.sleep(options.idleTime);
    List<Double> warmupSeconds = new ArrayList<>();
    while (warmupSeconds.size() < options.warmupPassCount) {
      clients.startPeriod("warmup");
      warmupSeconds.add(runPass(options.createPassOptions().setDryRun(true)).getSeconds());
    }
    clients.startPeriod("pass");
    return measurePass(options.createPassOptions(), warmupSeconds);
  }

  JobReport.Measurement measurePass(PassOptions.Builder passOptions, List<Double> warmupSeconds) {
    var passTime = Stopwatch.createStarted();
    Pass pass = runPass(passOptions);
    return new JobReport.Measurement(pass, getSeconds(passTime), warmupSeconds);
  }

  static double getSeconds(Stopwatch stopwatch) {
    return stopwatch.elapsed().toMillis() / 1e3;
  }

  private Pass runPass(PassOptions.Builder passOptions) {
    PassClient passes = client.getPassClient();
    int number = passes.startRepair(tableName, passOptions.build());
    Pass pass =
        passes.awaitPass(
            tableName, number, running -> terminal.printProgress(PassText.formatProgress(running)));
    if (pass.getState() == Pass.State.ABORTED) {
      throw new FdRepairException(
          ErrorCode.ABORTED, "pass " + number + " aborted: " + pass.getAbortReason());
    }
    return pass;
  }

  private JobReport.Checks checkResult(Pass pass, Workload truth, ShardAudit.Baseline baseline) {
    Table table = client.openTable(tableName);
    terminal.printNotice("Verifying the rules, the writes and the rewrite log");
    Scheduler scheduler = client.getEnvironment().scheduler();
    CompletableFuture<AuditCounts> audit =
        scheduler.startTask("audit", () -> auditPass(table, pass, truth, baseline));
    ViolationReport verification =
        client.getPassClient().verifyTable(tableName, pass.getNumber(), terminal::printProgress);
    return new JobReport.Checks(
        verification.getViolations(),
        verification.getSeconds(),
        truth.getRowCount() - verification.getRows(),
        /* lostWrites= */ 0,
        scheduler.await(audit));
  }

  private AuditCounts auditPass(
      Table table, Pass pass, Workload truth, ShardAudit.Baseline baseline) {
    int shardCount =
        Math.clamp(
            Math.ceilDiv(table.getShardCount() * options.auditRowCount, workload.getRowCount()),
            1,
            table.getShardCount());
    return ShardAudit.auditShards(table, truth, pass, baseline, IntStream.range(0, shardCount));
  }
}
