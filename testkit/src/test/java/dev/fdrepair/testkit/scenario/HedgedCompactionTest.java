package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HedgedCompactionTest {
  private static final int NODE_COUNT = 3;

  /** Each of the six shards gets enough rows for a compaction. */
  private static final int ROW_COUNT = 54_000;

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);

  @Test
  void followersCompactTheLoadOfAStalledLeader() {
    loadValue("old");
    try (MemoryAccount memory =
        fixture
            .cluster
            .getProcess(1)
            .getEnvironment()
            .memory()
            .openAccount(MemoryPool.COMPACTION)) {
      memory.reserveBytes(memory.getAvailableBytes());
      long startNanos = fixture.client.getEnvironment().scheduler().getNanoTime();

      loadValue("new");

      assertThat(
              Duration.ofNanos(
                  fixture.client.getEnvironment().scheduler().getNanoTime() - startNanos))
          .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(10));
    }
    // The leader's own result comes too late, and its files are collected.
    fixture.simulation.runFor(Duration.ofMinutes(2));
    for (int node = 0; node < NODE_COUNT; node++) {
      fixture.cluster.getProcess(node).losePower();
      fixture.cluster.startNode(node);
    }
    fixture.cluster.awaitReady();

    assertRows("new");
    Pass undo = fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, 2, "", false));
    assertThat(undo.getState()).as(undo.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    assertRows("old");
  }

  @Test
  void indexCheckWaitsForTheCompactionOfALoad() {
    loadValue("old");
    fixture.admin.setRules(TABLE, "id -> value");
    fixture.awaitRetainedIndex();
    List<MemoryAccount> accounts =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(node ->
                fixture
                    .cluster
                    .getProcess(node)
                    .getEnvironment()
                    .memory()
                    .openAccount(MemoryPool.COMPACTION))
            .toList();
    accounts.forEach(memory -> memory.reserveBytes(memory.getAvailableBytes()));
    fixture.simulation.schedule(
        Duration.ofSeconds(20), () -> accounts.forEach(MemoryAccount::close));
    List<String> methods = new ArrayList<>();
    fixture.simulation.getNetwork().setRequestListener(methods::add);

    loadValue("new");

    assertThat(methods).doesNotContain("job.start");
    fixture.simulation.runFor(Duration.ofSeconds(6));
    assertThat(methods).contains("job.start");
  }

  private void loadValue(String value) {
    fixture.loadRows(
        List.of("id", "value"),
        IntStream.range(0, ROW_COUNT).mapToObj(row -> List.of("" + row, value)).toList());
  }

  private void assertRows(String value) {
    assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList())
        .hasSize(ROW_COUNT)
        .allMatch(row -> value.equals(row.getText("value")));
  }
}
