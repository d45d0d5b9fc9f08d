package dev.fdrepair.bench.job;

import com.google.common.collect.Lists;
import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.RowSourceProvider;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Generates {@link FeedRows} on the nodes. Each node generates one part, and sends its rows to
 * their shards as it would those of a file.
 */
public final class FeedRowProvider implements RowSourceProvider {
  private static final String NAME = "nightly-feed";
  private static final String FEED = "feed";
  private static final String FEED_COUNT = "feeds";
  private static final String NIGHT_COUNT = "nights";
  private static final String ERROR_RATE = "error-rate";

  /** The share of a feed's rows with an error, which makes 1% of the table's rows wrong. */
  private static final double DIRTY_SHARE = 0.01 * NightlyWorkload.TABLE_ROWS_PER_FEED_ROW;

  private static final int CALIBRATION_ROUND_COUNT = 3;
  private static final int CALIBRATION_ROW_COUNT = 30_000;

  /** Returns the feeds of each night, for the workload that {@code workloadArguments} identify. */
  static List<List<NodeSource>> createFeeds(
      Map<String, String> workloadArguments, int feedCount, int nightCount) {
    if (feedCount < 1 || nightCount < 1) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected --feeds and --nights of at least 1, but got %d and %d"
              .formatted(feedCount, nightCount));
    }
    Map<String, String> arguments = calibrateErrorRate(workloadArguments, feedCount);
    arguments.put(FEED_COUNT, Integer.toString(feedCount));
    List<NodeSource> feeds = new ArrayList<>();
    for (int night = 1; night <= nightCount; night++) {
      arguments.put(NIGHT_COUNT, Integer.toString(night));
      for (int feed = 0; feed < feedCount; feed++) {
        arguments.put(FEED, Integer.toString(feed));
        feeds.add(new NodeSource(NAME, Map.copyOf(arguments), false).withRelocatableParts());
      }
    }
    return Lists.partition(feeds, feedCount);
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public RowSource openPart(Map<String, String> arguments, int part, int partCount) {
    Map<String, String> workloadArguments = new TreeMap<>(arguments);
    int feed = Integer.parseInt(Objects.requireNonNull(workloadArguments.remove(FEED)));
    int feedCount = Integer.parseInt(Objects.requireNonNull(workloadArguments.remove(FEED_COUNT)));
    int nightCount =
        Integer.parseInt(Objects.requireNonNull(workloadArguments.remove(NIGHT_COUNT)));
    return new FeedRows(
        new NightlyWorkload(
            WorkloadOptions.createWorkload(workloadArguments), feedCount, nightCount),
        feed,
        part,
        partCount);
  }

  /** Raises the workload's error rate to compensate for the errors in omitted columns. */
  private static Map<String, String> calibrateErrorRate(
      Map<String, String> workloadArguments, int feedCount) {
    Map<String, String> arguments = new TreeMap<>(workloadArguments);
    double errorRate = DIRTY_SHARE;
    arguments.put(ERROR_RATE, Double.toString(errorRate));
    for (int round = 0; round < CALIBRATION_ROUND_COUNT; round++) {
      double dirtyShare = sampleDirtyShare(WorkloadOptions.createWorkload(arguments), feedCount);
      errorRate = Math.min(1, errorRate * DIRTY_SHARE / dirtyShare);
      arguments.put(ERROR_RATE, Double.toString(errorRate));
    }
    return arguments;
  }

  private static double sampleDirtyShare(Workload workload, int feedCount) {
    var night = new NightlyWorkload(workload, feedCount, 1);
    return IntStream.range(0, feedCount)
        .mapToObj(feed -> new FeedRows(night, feed, 0, 1))
        .flatMapToLong(rows ->
            rows.streamIds(0)
                .limit(Math.ceilDiv(CALIBRATION_ROW_COUNT, feedCount))
                .map(id -> rows.hasError(id) ? 1 : 0))
        .average()
        .orElse(DIRTY_SHARE);
  }
}
