package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node sends the rows of concurrent loads together. */
class LoadBatchingTest {
  private static final int NODE_COUNT = 16;
  private static final int FEED_COUNT = 6;

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);
  private final Scheduler scheduler = fixture.client.getEnvironment().scheduler();

  @BeforeEach
  void createTable() {
    fixture.loadRows(NumberedRowProvider.COLUMNS, List.of(List.of("first", "x")));
  }

  @Test
  void loadsThatStartOneAfterAnotherTakeOneCallPerPairOfNodes() {
    List<String> methods = new ArrayList<>();
    fixture.simulation.getNetwork().setRequestListener(methods::add);
    delayLoadsAfterTheirDescriptions(FEED_COUNT, Duration.ofMillis(200));

    var _ =
        scheduler.await(
            Futures.collectResults(
                IntStream.range(0, FEED_COUNT).mapToObj(this::startFeed).toList()));

    assertThat(methods)
        .filteredOn("load.append_batch"::equals)
        .hasSizeLessThanOrEqualTo(NODE_COUNT * NODE_COUNT);
    assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList())
        .hasSize(1 + FEED_COUNT * NODE_COUNT * NumberedRowProvider.ROWS_PER_PART);
  }

  @Test
  void loadThatDoesNotStartDelaysAnotherOneBriefly() {
    delayLoadsAfterTheirDescriptions(2, Duration.ofSeconds(8));
    List<CompletableFuture<LoadResult>> loads = List.of(startFeed(0), startFeed(1));

    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(loads).filteredOn(CompletableFuture::isDone).hasSize(1);
    var _ = scheduler.await(Futures.collectResults(loads));
  }

  /** Each load reads the history between the description of its parts and its upload. */
  private void delayLoadsAfterTheirDescriptions(int loadCount, Duration interval) {
    var requestCount = new AtomicInteger();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method ->
            method.equals("admin.getLoadHistory") && requestCount.get() < loadCount
                ? interval.multipliedBy(requestCount.getAndIncrement())
                : Duration.ZERO);
  }

  private CompletableFuture<LoadResult> startFeed(int feed) {
    var request = LoadRequest.of(TABLE, List.of(), List.of());
    return scheduler.startTask(
        "feed",
        () ->
            fixture
                .client
                .getLoader()
                .loadRows(request, NumberedRowProvider.createFeed(feed), _ -> {}));
  }
}
