package dev.fdrepair.bench.job;

import dev.fdrepair.client.admin.proto.PassOptions;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@link MainJob} loads, repairs and checks its table. */
final class JobOptions {
  @Option(
      names = "--write-rate",
      paramLabel = "N",
      description = "Writes per second. Default: ${DEFAULT-VALUE}.")
  int writeRate = 2_000;

  @Option(
      names = "--read-rate",
      paramLabel = "N",
      description = "Reads per second. Default: ${DEFAULT-VALUE}.")
  int readRate = 2_000;

  @Option(
      names = "--sql",
      description = "Send the requests through pgjdbc instead of the Java client.")
  boolean usesSql;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description =
          "The processes that share the requests: this one, and N - 1 of `bench client`. Default: 1.")
  int clientCount = 1;

  @Option(
      names = "--warmup-time",
      paramLabel = "D",
      description = "How long requests run before any latency is measured. Default: 5s.")
  Duration warmupTime = Duration.ofSeconds(5);

  @Option(
      names = "--idle-time",
      paramLabel = "D",
      description = "How long the latency without a pass is measured. Default: 5s.")
  Duration idleTime = Duration.ofSeconds(5);

  @Option(
      names = "--warmup-passes",
      paramLabel = "N",
      description = "Dry runs before the timed pass. Their times are reported. Default: 0.")
  int warmupPassCount;

  @Option(names = "--policy", paramLabel = "guarded|merge", description = "Default: guarded.")
  PassOptions.Policy policy = PassOptions.Policy.GUARDED;

  @Option(names = "--max-rewrite-share", paramLabel = "F", description = "As for repair.")
  @Nullable Double maxRewriteShare;

  @Option(
      names = "--tuning",
      paramLabel = "NAME=VALUE",
      description = "A setting of the repair engine, for comparisons. It never changes the result.")
  Map<String, String> tuning = new TreeMap<>();

  @Option(
      names = "--audit-rows",
      paramLabel = "N",
      description =
          "Compare whole shards with the ground truth and the log, up to about N rows. Default: ${DEFAULT-VALUE}.")
  long auditRowCount = 20_000_000;

  @Option(
      names = "--skip-load",
      description =
          "Use a table that an earlier run with the same workload loaded, after undoing its pass.")
  boolean skipsLoad;

  @Option(
      names = "--skip-checks",
      description = "Leave the result unchecked, for quick tuning runs.")
  boolean skipsChecks;

  PassOptions.Builder createPassOptions() {
    PassOptions.Builder options =
        PassOptions.newBuilder().setFull(true).setPolicy(policy).putAllTuning(tuning);
    return maxRewriteShare == null ? options : options.setMaxRewriteShare(maxRewriteShare);
  }
}
