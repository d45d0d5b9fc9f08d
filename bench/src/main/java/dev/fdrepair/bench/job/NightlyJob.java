package dev.fdrepair.bench.job;

import com.google.common.base.Stopwatch;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Continues {@link MainJob} under the same traffic: the repaired table takes writes, feeds are
 * loaded, and a pass with the default options starts at once. The last night's pass is checked, and
 * the latencies are those of the last night.
 */
final class NightlyJob {
  /** A node deletes an obsolete file within this time, in which a small table has many nights. */
  private static final Duration FILE_DELETION_DELAY = Duration.ofSeconds(100);

  /** Until then, retained snapshots keep most of the files that the nights replace. */
  private static final int MIN_SETTLED_NIGHT_COUNT = 7;

  private final FdRepairClient client;
  private final Terminal terminal;
  private final JobOptions jobOptions;
  private final Duration writeTime;
  private final int concurrentFeedCount;
  private final MainJob mainJob;
  private final List<List<NodeSource>> feedsByNight;
  private final NodePoller nodes;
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
    concurrentFeedCount =
        Math.clamp(options.concurrentFeedCount, 1, Math.max(1, options.feedCount));
    mainJob = new MainJob(client, terminal, workload, jobOptions);
    nodes = new NodePoller(client, terminal);
    feedsByNight =
        FeedRowProvider.createFeeds(workload.toArguments(), options.feedCount, options.nightCount);
    truth =
        new NightlyWorkload(
            WorkloadOptions.createWorkload(workload.toArguments()),
            options.feedCount,
            options.nightCount);
  }

  NightlyReport runJob(ClusterDirectory cluster, int coreCount) {
    try (var disk = new DiskMeter(nodes)) {
      JobReport.Setup setup = mainJob.prepareTable(coreCount);
      try (ClientGroup clients = mainJob.startClients(cluster)) {
        return runSteps(setup, clients, disk);
      }
    }
  }

  private NightlyReport runSteps(JobReport.Setup setup, ClientGroup clients, DiskMeter disk) {
    JobReport firstPass;
    List<NightlyReport.Night> nights = new ArrayList<>();
    try {
      JobReport.Measurement measurement = mainJob.measureFirstPass(clients);
      clients.startPeriod("checks");
      firstPass = mainJob.checkFirstPass(setup, measurement);
      nodes.waitUntilIdle(AdminMethods.IS_COMPACTING, "compacting");
      for (List<NodeSource> feeds : feedsByNight) {
        boolean isLast = nights.size() == feedsByNight.size() - 1;
        nights.add(
            measureNight(
                setup.table(),
                feeds,
                period -> clients.startPeriod(isLast ? period : "earlier_nights"),
                disk));
        terminal.printNotice("Night " + nights.size() + ": " + nights.getLast().formatSummary());
      }
    } finally {
      clients.stopRequests();
    }
    DiskMeter.Usage settledDisk = null;
    if (nights.size() >= MIN_SETTLED_NIGHT_COUNT) {
      terminal.printProgress("waiting for the deletion of obsolete files");
      client.getEnvironment().scheduler().sleep(FILE_DELETION_DELAY);
      settledDisk = disk.measureUsage();
    }
    JobReport nightlyPass =
        mainJob.checkPass(setup, nights.getLast().pass(), truth, ShardAudit.Baseline.SNAPSHOT);
    return new NightlyReport(
        firstPass.withLostWrites(clients), nightlyPass.withTraffic(clients), nights, settledDisk);
  }

  private NightlyReport.Night measureNight(
      String table, List<NodeSource> feeds, Consumer<String> startPeriod, DiskMeter disk) {
    startPeriod.accept("index");
    double indexSeconds = waitForIndex(table);
    // After a short load, the warm-up would otherwise run during the idle period and the merge.
    startPeriod.accept("warm_up");
    nodes.waitUntilIdle(AdminMethods.IS_WARMING_UP, "warming up");
    startPeriod.accept(NightlyReport.IDLE_PERIOD);
    client.getEnvironment().scheduler().sleep(writeTime);
    startPeriod.accept("merge");
    var mergeTime = Stopwatch.createStarted();
    List<Double> feedEndSeconds = Collections.synchronizedList(new ArrayList<>());
    long rowCount =
        loadFeeds(table, feeds, () -> feedEndSeconds.add(MainJob.getSeconds(mergeTime)));
    double mergeSeconds = MainJob.getSeconds(mergeTime);
    startPeriod.accept("nightly_pass");
    JobReport.Measurement pass =
        mainJob.measurePass(jobOptions.createPassOptions().setFull(false), List.of());
    startPeriod.accept("compaction");
    var compactionTime = Stopwatch.createStarted();
    nodes.waitUntilIdle(AdminMethods.IS_COMPACTING, "compacting");
    return new NightlyReport.Night(
        indexSeconds,
        feedEndSeconds,
        rowCount,
        mergeSeconds,
        pass,
        MainJob.getSeconds(compactionTime),
        disk.measureUsage());
  }

  /** Returns the number of rows. Each task acts like one command of a scheduler. */
  private long loadFeeds(String table, List<NodeSource> feeds, Runnable onFeedEnd) {
    var request = LoadRequest.of(table, List.of(), List.of());
    Queue<NodeSource> remainingFeeds = new ConcurrentLinkedQueue<>(feeds);
    var rowCount = new AtomicLong();
    Runnable loop =
        () -> {
          for (NodeSource feed; (feed = remainingFeeds.poll()) != null; ) {
            long feedRowCount = client.getLoader().loadRows(request, feed, _ -> {}).rowCount();
            onFeedEnd.run();
            terminal.printProgress("merged " + rowCount.addAndGet(feedRowCount) + " rows");
          }
        };
    Scheduler scheduler = client.getEnvironment().scheduler();
    scheduler.await(
        Futures.collectResults(
            Stream.generate(() -> scheduler.startTask("feed", Executors.callable(loop)))
                .limit(concurrentFeedCount)
                .toList()));
    return rowCount.get();
  }

  /** Waits until the nodes have indexed the repaired table, and returns the time of that build. */
  private double waitForIndex(String table) {
    while (true) {
      RetainedIndexStatus status = client.getPassClient().getRetainedIndexStatus(table);
      if (status.getState() != RetainedIndexStatus.State.PENDING) {
        return status.getBuildSeconds();
      }
      terminal.printProgress("indexing");
      client.getEnvironment().scheduler().sleep(NodePoller.POLL_INTERVAL);
    }
  }
}
