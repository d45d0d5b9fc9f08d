package dev.fdrepair.bench.job;

import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;

/** The open-loop requests before and during one action, on a table that bench has loaded. */
record RequestsDuringAction(Latencies idle, Latencies busy, long lostWrites) {
  private static final Duration WARMUP_TIME = Duration.ofSeconds(10);
  private static final Duration IDLE_TIME = Duration.ofSeconds(5);

  /** The latencies of the requests that were due within one period. */
  record Latencies(LatencyWindow.Summary reads, LatencyWindow.Summary writes) {
    String formatSummary(String period) {
      return reads.formatSummary("reads " + period)
          + "\n"
          + writes.formatSummary("writes " + period);
    }

    long countFailures() {
      return reads.failures() + writes.failures();
    }
  }

  /** Sends {@code rate} reads per second, and as many writes. */
  static RequestsDuringAction measureRequests(
      FdRepairClient client, WorkloadOptions workloadOptions, int rate, Runnable action) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    var traffic =
        new LiveTraffic(
            client.openTable(workloadOptions.getTableName()),
            WorkloadOptions.createWorkload(workloadOptions.toArguments()));
    var reader = new OpenLoopDriver(scheduler, rate, traffic::sendRead);
    var writer = new OpenLoopDriver(scheduler, rate, () -> traffic.sendWrite(_ -> true));
    scheduler.sleep(WARMUP_TIME);
    LatencyWindow idleReads = reader.startWindow();
    LatencyWindow idleWrites = writer.startWindow();
    scheduler.sleep(IDLE_TIME);
    LatencyWindow reads = reader.startWindow();
    LatencyWindow writes = writer.startWindow();
    try {
      action.run();
    } finally {
      reader.stopAndDrain();
      writer.stopAndDrain();
    }
    return new RequestsDuringAction(
        new Latencies(idleReads.getSummary(), idleWrites.getSummary()),
        new Latencies(reads.getSummary(), writes.getSummary()),
        traffic.countLostWrites());
  }

  String formatSummary(String actionName) {
    return "%d writes lost\n%s\n%s"
        .formatted(
            lostWrites,
            idle.formatSummary("when idle"),
            busy.formatSummary("during " + actionName));
  }

  /** Reports a failure if a request has failed or a write is lost. */
  int computeExitCode() {
    return idle.countFailures() + busy.countFailures() + lostWrites == 0
        ? ExitCodes.SUCCESS
        : ExitCodes.VIOLATIONS_FOUND;
  }
}
