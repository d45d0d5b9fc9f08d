package dev.fdrepair.bench.timeline;

import com.google.common.base.Throwables;
import dev.fdrepair.cli.terminal.ExitCodes;
import dev.fdrepair.cli.terminal.Terminal;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.Simulation;
import dev.fdrepair.workload.timeline.Timeline;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fdrepair bench timeline}. */
@Command(
    name = "timeline",
    description = "Replay days of edits and feeds with passes, and score them against the truth.")
public final class TimelineCommand implements Callable<Integer> {
  private static final int RAFT_SNAPSHOT_INTERVAL = 10_000;
  private static final Duration SIMULATION_TIMEOUT = Duration.ofDays(365);

  /** Long enough for the logical clocks of all shards to order two writes. */
  private static final Duration SIMULATED_MAX_PAUSE = Duration.ofSeconds(3);

  @Mixin Terminal terminal = new Terminal();

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "billing (the default), purchasing, or rental, which is held out from tuning.")
  String workloadName = "billing";

  @Option(names = "--rows", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int rowCount = 20_000;

  @Option(names = "--days", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int dayCount = 4;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--pass-every",
      paramLabel = "N",
      description = "Also run a pass after every N writes. Default: only at night.")
  int writesPerPass;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "Print N wrong decisions with their rows and the true error types.")
  int sampleCount;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description =
          "A running cluster, in which the table WORKLOAD_SEED stays. Default: nodes in this process, on a simulated clock, disk and network.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of nodes in this process. Default: ${DEFAULT-VALUE}.")
  int nodeCount = 1;

  @Option(
      names = "--max-pause",
      paramLabel = "D",
      description =
          "Shorten longer intervals between events to D. Default: 3s of simulated time, or no pause with --cluster.")
  @Nullable Duration maxPause;

  @Override
  public Integer call() {
    TimelineReport report = createReport();
    terminal.printResult(report, report.formatText());
    return report.repair().violations() == 0 ? ExitCodes.SUCCESS : ExitCodes.VIOLATIONS_FOUND;
  }

  TimelineReport createReport() {
    Timeline timeline = Timeline.generate(workloadName, rowCount, dayCount, seed);
    CompletableFuture<TimelineScore> voteScore =
        CompletableFuture.supplyAsync(
            new TimelineReplay(timeline, new MajorityVote(), writesPerPass, 0)::replayEvents);
    if (clusterDirectory == null) {
      return new TimelineReport(replayInSimulation(timeline), voteScore.join());
    }
    try (var client = FdRepairClient.connect(clusterDirectory, Role.ADMIN)) {
      return new TimelineReport(replayOnCluster(timeline, client, Duration.ZERO), voteScore.join());
    }
  }

  private TimelineScore replayInSimulation(Timeline timeline) {
    try (var simulation = new Simulation(seed)) {
      var cluster = new SimulatedCluster(simulation, nodeCount, RAFT_SNAPSHOT_INTERVAL);
      cluster.awaitReady();
      FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
      CompletableFuture<TimelineScore> score =
          client
              .getEnvironment()
              .scheduler()
              .startTask("replay", () -> replayOnCluster(timeline, client, SIMULATED_MAX_PAUSE));
      simulation.runUntil(score::isDone, SIMULATION_TIMEOUT);
      if (score.isCompletedExceptionally()) {
        Throwables.throwIfUnchecked(score.exceptionNow());
      }
      return score.join();
    }
  }

  private TimelineScore replayOnCluster(
      Timeline timeline, FdRepairClient client, Duration defaultMaxPause) {
    var target =
        new ClusterTarget(
            client,
            workloadName + "_" + Long.toUnsignedString(seed),
            timeline,
            Objects.requireNonNullElse(maxPause, defaultMaxPause));
    return new TimelineReplay(timeline, target, writesPerPass, sampleCount).replayEvents();
  }
}
