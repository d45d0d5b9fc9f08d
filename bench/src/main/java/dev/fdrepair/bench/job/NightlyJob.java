package dev.fdrepair.bench.job;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Continues {@link MainJob} under the same traffic: the repaired table takes writes, feeds are
 * loaded one after another, and a pass with the default options starts at once.
 */
final class NightlyJob {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  private final FdRepairClient client;
  private final Terminal terminal;
  private final JobOptions jobOptions;
  private final Duration writeTime;
  private final MainJob mainJob;
  private final List<NodeSource> feeds;
  private final NightlyWorkload truth;

  NightlyJob(
      FdRepairClient client,
      Terminal terminal,
      WorkloadOptions workload,
      JobOptions jobOptions,
      NightlyOptions options) {
    this.client = client;
    this.terminal = terminal;
    this.jobOptions = jobOptions;
    writeTime = options.writeTime;
    mainJob = new MainJob(client, terminal, workload, jobOptions);
    feeds = FeedRowProvider.createFeeds(workload.toArguments(), options.feedCount);
    truth =
        new NightlyWorkload(
            WorkloadOptions.createWorkload(workload.toArguments()), options.feedCount);
  }

  NightlyReport runJob(int coreCount) {
    JobReport.Setup setup = mainJob.prepareTable(coreCount);
    try (ClientGroup clients = mainJob.startClients()) {
      JobReport firstPass;
      NightlyReport.Night night;
      try {
        JobReport.Measurement measurement = mainJob.measureFirstPass(clients);
        clients.startPeriod("checks");
        firstPass = mainJob.checkFirstPass(setup, measurement);
        waitForNodes(AdminMethods.IS_COMPACTING, "compacting");
        clients.startPeriod("index");
        double indexSeconds = waitForIndex(setup.table());
        // After a short load, the warm-up would otherwise run during the idle period and the merge.
        clients.startPeriod("warm_up");
        waitForNodes(AdminMethods.IS_WARMING_UP, "warming up");
        clients.startPeriod(NightlyReport.IDLE_PERIOD);
        client.getEnvironment().scheduler().sleep(writeTime);
        night = measureNight(setup.table(), clients, indexSeconds);
      } finally {
        clients.stopRequests();
      }
      JobReport nightlyPass =
          mainJob.checkPass(setup, night.pass(), truth, ShardAudit.Baseline.SNAPSHOT);
      return new NightlyReport(
          firstPass.withLostWrites(clients), nightlyPass.withTraffic(clients), night);
    }
  }

  private NightlyReport.Night measureNight(String table, ClientGroup clients, double indexSeconds) {
    terminal.printNotice("Merging the feeds");
    clients.startPeriod("merge");
    var mergeTime = Stopwatch.createStarted();
    var request = LoadRequest.of(table, List.of(), List.of());
    long rowCount = 0;
    for (NodeSource feed : feeds) {
      rowCount += client.getLoader().loadRows(request, feed, _ -> {}).rowCount();
      terminal.printProgress("merged " + rowCount + " rows");
    }
    double mergeSeconds = MainJob.getSeconds(mergeTime);
    clients.startPeriod("nightly_pass");
    JobReport.Measurement pass =
        mainJob.measurePass(jobOptions.createPassOptions().setFull(false), List.of());
    clients.startPeriod("compaction");
    var compactionTime = Stopwatch.createStarted();
    waitForNodes(AdminMethods.IS_COMPACTING, "compacting");
    return new NightlyReport.Night(
        indexSeconds,
        feeds.size(),
        rowCount,
        mergeSeconds,
        pass,
        MainJob.getSeconds(compactionTime));
  }

  /** Waits until the nodes have indexed the repaired table, and returns the time of that build. */
  private double waitForIndex(String table) {
    while (true) {
      RetainedIndexStatus status = client.getPassClient().getRetainedIndexStatus(table);
      if (status.getState() != RetainedIndexStatus.State.PENDING) {
        return status.getBuildSeconds();
      }
      terminal.printProgress("indexing");
      client.getEnvironment().scheduler().sleep(POLL_INTERVAL);
    }
  }

  /** Waits until each node has been idle once, because live writes keep starting compactions. */
  private void waitForNodes(Method<Empty, BoolValue> isBusy, String activity) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    int nodeCount = client.getControllerClient().getShardMap().getNodeCount();
    List<Integer> busyNodes =
        selectBusyNodes(isBusy, IntStream.range(0, nodeCount).boxed().toList());
    while (!busyNodes.isEmpty()) {
      terminal.printProgress(activity + " on " + busyNodes.size() + " nodes");
      scheduler.sleep(POLL_INTERVAL);
      busyNodes = selectBusyNodes(isBusy, busyNodes);
    }
  }

  /** Omits a node that does not answer, with a notice. */
  private List<Integer> selectBusyNodes(Method<Empty, BoolValue> isBusy, List<Integer> nodeIds) {
    Map<Integer, CompletableFuture<BoolValue>> answers =
        Maps.toMap(
            nodeIds,
            nodeId ->
                client
                    .getTransport()
                    .call(nodeId, isBusy, Empty.getDefaultInstance(), STATUS_TIMEOUT));
    List<Integer> busyNodes = new ArrayList<>();
    answers.forEach((nodeId, answer) -> {
      try {
        if (client.getEnvironment().scheduler().await(answer).getValue()) {
          busyNodes.add(nodeId);
        }
      } catch (FdRepairException failure) {
        terminal.printNotice("Not waiting for node " + nodeId + ": " + failure.getMessage());
      }
    });
    return busyNodes;
  }
}
