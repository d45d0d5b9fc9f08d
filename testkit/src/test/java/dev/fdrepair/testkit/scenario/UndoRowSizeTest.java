package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.server.NodeOptions;
import dev.fdrepair.testkit.sim.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass shrinks a row, writes use the space, and the old cells would no longer fit. */
class UndoRowSizeTest {
  private static final int RULE_COLUMN_COUNT = 12;
  private static final int COLUMN_COUNT = 18;
  private static final int CELLS_PER_STEP = 6;
  private static final String LARGE_CELL = "x".repeat(1_000_000);
  private static final Key KEY = Key.of("0");

  @AutoClose private final ClusterFixture fixture = startCluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restorationOfAnOversizedRowAbortsUntilTheRowIsShrunk(boolean isReject) {
    List<String> columns = IntStream.range(0, COLUMN_COUNT).mapToObj(index -> "c" + index).toList();
    fixture.loadRows(
        Stream.concat(Stream.of("id", "k"), columns.stream()).toList(),
        IntStream.range(0, 8)
            .mapToObj(id ->
                Stream.concat(
                        Stream.of("" + id), Collections.nCopies(COLUMN_COUNT + 1, "a").stream())
                    .toList())
            .toList());
    fixture.admin.setRules(
        TABLE,
        "k -> %s\nprotect k\nprefer majority for %1$s"
            .formatted(String.join(", ", columns.subList(0, RULE_COLUMN_COUNT))));
    Table table = fixture.client.openTable(TABLE);
    for (int count = 1; count <= COLUMN_COUNT; count++) {
      table.put(KEY, Map.of(columns.get(count - 1), LARGE_CELL));
      if (count % CELLS_PER_STEP == 0 && count <= RULE_COLUMN_COUNT) {
        Pass pass = fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance());
        assertThat(pass.getAbortReason()).isEmpty();
        assertThat(pass.getStatistics().getRewrites()).isEqualTo(CELLS_PER_STEP);
      }
    }
    assertThat(revertPass(table, 2, isReject).getState()).isEqualTo(Pass.State.COMMITTED);

    assertThat(revertPass(table, 1, isReject).getAbortReason())
        .contains("would grow the row with the key [0]");
    assertThat(table.get(KEY, "c0").orElseThrow().getText("c0")).isEqualTo("a");

    table.put(KEY, Map.of("c16", "a", "c17", "a"));
    assertThat(revertPass(table, 1, isReject).getStatistics().getRewrites())
        .isEqualTo(CELLS_PER_STEP);
  }

  private Pass revertPass(Table table, int number, boolean isReject) {
    if (!isReject) {
      return fixture.awaitPass(fixture.passes.startUndo(TABLE, number));
    }
    List<Long> decisionIds =
        Streams.stream(table.getRewriteLog().readPass(number))
            .map(RewriteEntry::decisionId)
            .toList();
    return fixture.awaitPass(fixture.passes.startReject(TABLE, number, decisionIds));
  }

  private static ClusterFixture startCluster() {
    var simulation = new Simulation(1);
    simulation.setHeapBytes(128 << 20);
    return new ClusterFixture(simulation, 1, 200, NodeOptions.DEFAULT_RECENT_PASS_COUNT);
  }
}
