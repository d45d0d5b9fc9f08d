package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.core.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A nightly pass in the simulator, in which one node is slow and messages are lost. */
class LossyPassTest {
  private static final int NODE_COUNT = 3;
  private static final int CUSTOMER_COUNT = 8000;
  private static final int ROWS_PER_CUSTOMER = 4;
  private static final int SLOW_NODE = 1;
  private static final Duration SLOW_TASK_DURATION = Duration.ofSeconds(20);
  private static final List<String> COLUMNS = List.of("id", "customer", "zip", "city", "note");
  private static final PassOptions OPTIONS = PassOptions.newBuilder().setMaxRewriteShare(1).build();

  private record Outcome(List<String> log, long requestCount) {}

  /** The requests are direct lookups, which a worker repeats if a message is lost. */
  @Test
  void slowNodeAndLostMessagesGiveTheLogOfOneNode() {
    Outcome expected = runNight(1, _ -> {});

    Outcome lossy =
        runNight(
            NODE_COUNT,
            fixture -> {
              fixture
                  .cluster
                  .getProcess(SLOW_NODE)
                  .getScheduler()
                  .setTaskDuration(SLOW_TASK_DURATION);
              fixture.simulation.getNetwork().setLossRate(0.05);
            });

    assertThat(expected.log).hasSizeGreaterThanOrEqualTo(CUSTOMER_COUNT);
    assertThat(lossy.log).isEqualTo(expected.log);
    assertThat(lossy.requestCount).isPositive();
  }

  private static Outcome runNight(int nodeCount, Consumer<ClusterFixture> faults) {
    try (var fixture = new ClusterFixture(38, nodeCount)) {
      fixture.loadRows(
          COLUMNS,
          IntStream.range(0, ROWS_PER_CUSTOMER * CUSTOMER_COUNT)
              .mapToObj(row -> createRow(row, row / ROWS_PER_CUSTOMER))
              .toList());
      fixture.admin.setRules(TABLE, "customer -> zip\nzip -> city");
      var _ = fixture.passes.repairTable(TABLE, OPTIONS);
      fixture.loadRows(
          COLUMNS,
          IntStream.range(0, CUSTOMER_COUNT).mapToObj(LossyPassTest::createWrongRow).toList());
      var requestCount = new AtomicLong();
      fixture
          .simulation
          .getNetwork()
          .setRequestListener(
              name -> requestCount.addAndGet(name.equals("exchange.request") ? 1 : 0));
      faults.accept(fixture);

      int number = fixture.passes.startRepair(TABLE, OPTIONS);
      Pass pass = fixture.awaitPass(number);

      assertThat(pass.getAbortReason()).isEmpty();
      fixture.simulation.getNetwork().setLossRate(0);
      return new Outcome(
          Streams.stream(fixture.client.openTable(TABLE).getRewriteLog().readPass(number))
              .map(RewriteEntry::toString)
              .sorted()
              .toList(),
          requestCount.get());
    }
  }

  /** Changes the city of an existing row, or inserts a row with another zip and its city. */
  private static List<String> createWrongRow(int customer) {
    if (customer % 3 > 0) {
      List<String> row = new ArrayList<>(createRow(ROWS_PER_CUSTOMER * customer, customer));
      row.set(3, row.get(3) + "x" + customer % 7);
      row.set(4, "reloaded");
      return row;
    }
    List<String> row = new ArrayList<>(createRow(-1 - customer, customer + 100));
    row.set(1, "C" + customer);
    return row;
  }

  private static List<String> createRow(int id, int customer) {
    long zip = Hashes.mixBits(customer / 5) >>> 40;
    return List.of(
        Integer.toString(id),
        "C" + customer,
        "Z" + zip,
        "city" + Long.toHexString(Hashes.mixBits(zip) >>> 32),
        "loaded");
  }
}
