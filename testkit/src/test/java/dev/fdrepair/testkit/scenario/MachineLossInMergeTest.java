package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent loads do not wait for a silent machine, whose shards have other leaders. */
class MachineLossInMergeTest {
  private static final int NODE_COUNT = 20;
  private static final int NODES_PER_HOST = 4;
  private static final int FEED_COUNT = 4;
  private static final Duration MAX_DELAY = Duration.ofSeconds(15);

  /** Host 0 has the controller's leader, and host 4 all nodes of a batch of shards. */
  @ParameterizedTest
  @CsvSource({
    "load.send_part, 4",
    "load.append_batch, 0",
    "load.finish_shard, 4",
    "admin.awaitLoadBegin, 0",
    "load.find_near_duplicates, 4",
    "admin.commitLoad, 4"
  })
  void loadsCommitSoonAfterTheLoss(String methodName, int lostHost) {
    try (var fixture = ClusterFixture.createWithSharedHosts(1, NODE_COUNT, NODES_PER_HOST)) {
      fixture.loadRows(NumberedRowProvider.COLUMNS, List.of(List.of("first", "x")));
      var lossNanos = new AtomicLong();
      fixture.runOnNextRequest(
          methodName,
          () -> {
            lossNanos.set(fixture.simulation.getNanoTime());
            fixture
                .simulation
                .getNetwork()
                .setPartition((source, target) ->
                    source / NODES_PER_HOST == lostHost || target / NODES_PER_HOST == lostHost);
          });

      loadFeeds(fixture);

      assertThat(lossNanos).doesNotHaveValue(0);
      assertThat(Duration.ofNanos(fixture.simulation.getNanoTime() - lossNanos.get()))
          .isLessThan(MAX_DELAY);
      assertThat(
              fixture.admin.getLoadHistory(TABLE).getLoadsList().stream()
                  .skip(1)
                  .map(LoadRecord::getTimeMillis)
                  .distinct())
          .as("commits")
          .hasSizeLessThanOrEqualTo(3);
      assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList())
          .hasSize(1 + FEED_COUNT * NODE_COUNT * NumberedRowProvider.ROWS_PER_PART);
    }
  }

  private static void loadFeeds(ClusterFixture fixture) {
    Scheduler scheduler = fixture.client.getEnvironment().scheduler();
    var request = LoadRequest.of(TABLE, List.of(), List.of());
    List<CompletableFuture<LoadResult>> loads =
        IntStream.range(0, FEED_COUNT)
            .mapToObj(NumberedRowProvider::createFeed)
            .map(feed ->
                scheduler.startTask(
                    "feed", () -> fixture.client.getLoader().loadRows(request, feed, _ -> {})))
            .toList();
    var _ = scheduler.await(Futures.collectResults(loads));
  }
}
