package dev.fdrepair.bench.job;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of {@link NightlyJob}. */
final class NightlyOptions {
  @Option(
      names = "--nightly",
      description =
          "After the first pass, also time a merge of feeds, its pass and the compaction.")
  boolean isEnabled;

  @Option(
      names = "--feeds",
      paramLabel = "N",
      description = "The loads among which --nightly divides its rows. Default: ${DEFAULT-VALUE}.")
  int feedCount = 30;

  @Option(
      names = "--concurrent-feeds",
      paramLabel = "N",
      description = "How many of those loads run at the same time. Default: all.")
  int concurrentFeedCount = Integer.MAX_VALUE;

  @Option(
      names = "--nights",
      paramLabel = "N",
      description =
          "How often --nightly repeats the night, each time on other rows. Default: ${DEFAULT-VALUE}.")
  int nightCount = 1;

  @Option(
      names = "--write-time",
      paramLabel = "D",
      description = "How long the repaired table takes writes before each merge. Default: 30s.")
  Duration writeTime = Duration.ofSeconds(30);
}
