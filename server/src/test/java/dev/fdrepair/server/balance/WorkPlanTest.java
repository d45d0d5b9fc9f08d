package dev.fdrepair.server.balance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.fdrepair.server.balance.SpeedEstimator.Estimate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkPlanTest {
  private static final int WORKER_COUNT = 400;

  private final double[] speeds = DoubleStream.generate(() -> 1).limit(WORKER_COUNT).toArray();

  @Test
  void measurementNoiseMovesNoRows() {
    var random = new SplittableRandom(1);
    Arrays.setAll(speeds, _ -> random.nextDouble(0.8, 1.2));

    assertThat(createPlan(true).hasSecondaries()).isFalse();
  }

  @Test
  void rowsOfAVerySlowWorkerSpreadBeyondItsNeighbors() {
    speeds[7] = 0.25;

    WorkPlan plan = createPlan(true);

    assertThat(plan.listRemainingWorkers()).hasSize(WORKER_COUNT - 1).doesNotContain(7);
    assertThat(computeMaxTime(plan)).isLessThan(1.1);
    assertThat(plan.getWorkers(2 * 7)).allMatch(worker -> plan.getRowShare(2 * 7, worker) < 0.7);
  }

  @Test
  void slowestOfSpeedsThatDifferByTwoNoLongerSetsTheTime() {
    var random = new SplittableRandom(1);
    Arrays.setAll(speeds, _ -> random.nextDouble(1, 2));

    assertThat(computeMaxTime(createPlan(true))).isLessThan(0.88);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void slowestWorkerIsNearTheMeanUnderKnownSpeedsFrom40To100Percent(long seed) {
    var random = new SplittableRandom(seed);
    Arrays.setAll(speeds, _ -> random.nextDouble(0.4, 1));

    var plan =
        new WorkPlan(
            createReports(true),
            RelativeSpeeds.computeSpeeds(
                Arrays.stream(speeds).mapToObj(speed -> new Estimate(1, speed, true)).toList()));

    DoubleSummaryStatistics times =
        plan.listRemainingWorkers().stream()
            .mapToDouble(worker -> plan.computeLoad(worker) / speeds[worker])
            .summaryStatistics();
    assertThat(times.getMax()).isLessThan(1.25 * times.getAverage());
  }

  @Test
  void lastReaderOfAShardStays() {
    Arrays.fill(speeds, 7, 10, 0.25);

    assertThat(createPlan(false).listRemainingWorkers()).hasSize(WORKER_COUNT);
    assertThat(createPlan(true).listRemainingWorkers()).contains(9).doesNotContain(7, 8);
  }

  /**
   * Worker i leads shards 2i and 2i + 1, whose followers are the two next and the two previous
   * ones.
   */
  private List<WorkerReport> createReports(boolean areFollowersReadable) {
    List<WorkerReport> reports = new ArrayList<>();
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      int shard = 2 * worker;
      List<Integer> otherShards =
          Stream.of(shard - 2, shard - 4, shard + 3, shard + 5)
              .map(other -> Math.floorMod(other, 2 * WORKER_COUNT))
              .toList();
      reports.add(
          new WorkerReport(
              new Estimate(speeds[worker], 0, false),
              new TreeMap<>(Map.of(shard, 1_000L, shard + 1, 1_000L)),
              areFollowersReadable ? otherShards : List.of()));
    }
    return reports;
  }

  private WorkPlan createPlan(boolean areFollowersReadable) {
    List<WorkerReport> reports = createReports(areFollowersReadable);
    return new WorkPlan(
        reports, RelativeSpeeds.computeSpeeds(Lists.transform(reports, WorkerReport::estimate)));
  }

  /** A worker of speed 1 reads two shards in time 1. */
  private double computeMaxTime(WorkPlan plan) {
    double[] times = new double[WORKER_COUNT];
    for (int shard = 0; shard < 2 * WORKER_COUNT; shard++) {
      double totalShare = 0;
      for (int worker : plan.getWorkers(shard)) {
        totalShare += plan.getRowShare(shard, worker);
        times[worker] += plan.getRowShare(shard, worker) / 2 / speeds[worker];
      }
      assertThat(totalShare).isEqualTo(1);
    }
    return Arrays.stream(times).max().orElseThrow();
  }
}
