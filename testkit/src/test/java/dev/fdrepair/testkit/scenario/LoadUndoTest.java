package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.proto.LoadUndoCounts;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.history.ListRowSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Undoes loads on a simulated cluster, with edits, later loads and passes in between. */
class LoadUndoTest {
  private static final List<String> COLUMNS = List.of("id", "zip", "city");
  private static final List<String> FEED_COLUMNS = List.of("id", "zip", "city", "op");
  private static final LoadRequest REQUEST =
      LoadRequest.of(TABLE, List.of(), List.of()).withDeleteCondition("op", "d");

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @Test
  void restoresRowsAndCellsButKeepsLaterWrites() {
    createTable("1,a,A", "2,b,B", "3,c,C", "4,d,D", "5,e,E");
    int load = loadFeed("1,x,X,u", "2,x,X,u", "3,,,d", "4,,,d", "5,,,d", "6,x,X,c", "7,x,X,c");
    Table table = fixture.client.openTable(TABLE);
    table.put(Key.of("2"), Map.of("city", "X"));
    table.put(Key.of("4"), Map.of("city", "new"));
    table.put(Key.of("5"), Map.of("city", "new"));
    table.delete(Key.of("5"));
    table.put(Key.of("7"), Map.of("city", "edited"));
    List<String> rowsBefore = readRows();

    Pass dryRun = fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, load, "", true));
    assertThat(readRows()).isEqualTo(rowsBefore);
    assertThatThrownBy(() -> fixture.passes.startApply(TABLE, dryRun.getNumber()))
        .hasMessageContaining("dry run of an undo");
    Pass undo = undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,A", "2,b,X", "3,c,C", "4,null,new", "7,x,edited");
    assertThat(undo.getStatistics().getRewrites()).isEqualTo(3);
    assertThat(undo.getStatistics().getCellsSkipped()).isEqualTo(1);
    assertThat(undo.getStatistics().getLoadUndo())
        .isEqualTo(dryRun.getStatistics().getLoadUndo())
        .isEqualTo(
            LoadUndoCounts.newBuilder()
                .setDeletedRows(1)
                .setRestoredRows(1)
                .setSkippedRows(3)
                .build());
    assertThatThrownBy(() -> undoLoad(load)).hasMessageContaining("already undone");
  }

  @Test
  void revertsTheRewritesThatSpreadItsValuesAndNoOthers() {
    createTable(
        "1,a,A",
        "2,a,A",
        "3,a,A",
        "4,a,A",
        "5,a,A",
        "6,b,B",
        "7,b,B",
        "8,b,B",
        "9,b,typo",
        "10,c,C");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("1,a,bad,u", "2,a,bad,u", "3,a,bad,u", "4,a,bad,u", "11,b,B,c", "10,b,C,u");
    repairTable();
    assertThat(readRows()).contains("5,a,bad", "9,b,B", "10,b,B");
    fixture.client.openTable(TABLE).put(Key.of("12"), Map.of("zip", "a", "city", "A"));
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip\n");
    repairTable();

    undoLoad(load);

    assertThat(readRows())
        .containsExactlyInAnyOrder(
            "1,a,A", "2,a,A", "3,a,A", "4,a,A", "5,a,A", "6,b,B", "7,b,B", "8,b,B", "9,b,B",
            "10,c,C", "12,a,A");
  }

  @Test
  void nextPassRepairsWhatTheUndoRestores() {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,typo", "5,a,typo2");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    int load = loadFeed("4,a,A,u", "5,,,d");
    repairTable();

    undoLoad(load);
    assertThat(fixture.countViolations()).isPositive();
    repairTable();

    assertThat(readRows()).hasSize(5).allMatch(row -> row.endsWith(",a,A"));
  }

  @Test
  void writesDuringTheUndoWin() {
    createTable("1,a,A", "2,b,B", "3,c,C");
    int load = loadFeed("1,x,X,u", "2,,,d", "3,,,d", "4,x,X,c");
    Table table = fixture.client.openTable(TABLE);
    fixture.runOnNextRequest(
        "shard.stageUndo",
        () -> {
          for (String id : List.of("1", "2", "4")) {
            var _ = table.writeAsync(Mutation.put(Key.of(id)).set("city", "late"));
          }
          var _ =
              table.writeAllAsync(
                  List.of(
                      Mutation.put(Key.of("3")).set("city", "late"), Mutation.delete(Key.of("3"))));
        });

    Pass undo = undoLoad(load);

    assertThat(readRows()).containsExactly("1,a,late", "2,null,late", "4,x,late");
    assertThat(undo.getStatistics().getRewritesSuperseded()).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({
    "shard.stageUndo, 0",
    "shard.countSupport, 1",
    "shard.countSupport, 2",
    "shard.readSupportRange, 1"
  })
  void survivesTheLossOfANode(String methodName, int nodeId) {
    createTable("1,a,A", "2,a,A", "3,a,A", "4,a,A");
    fixture.admin.setRules(TABLE, "zip -> city\nprotect zip");
    List<String> rowsBefore = readRows();
    int load = loadFeed("1,a,bad,u", "2,a,bad,u", "3,a,bad,u", "5,a,bad,c");
    repairTable();
    fixture.runOnNextRequest(methodName, fixture.cluster.getProcess(nodeId)::kill);

    assertThat(undoLoad(load).getStatistics().getLoadUndo().getRevertedRewrites()).isEqualTo(1);

    assertThat(fixture.cluster.getProcess(nodeId).isAlive()).isFalse();
    assertThat(readRows()).isEqualTo(rowsBefore);
  }

  private void createTable(String... rows) {
    fixture.loadRows(COLUMNS, splitRows(rows));
  }

  private int loadFeed(String... rows) {
    return fixture
        .client
        .getLoader()
        .loadRows(REQUEST, new ListRowSource(FEED_COLUMNS, splitRows(rows)), _ -> {})
        .number();
  }

  private static List<List<String>> splitRows(String... rows) {
    return Stream.of(rows).map(Splitter.on(',')::splitToList).toList();
  }

  private void repairTable() {
    Pass pass =
        fixture.awaitPass(
            fixture.passes.startRepair(
                TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build()));
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
  }

  @CanIgnoreReturnValue
  private Pass undoLoad(int load) {
    Pass pass = fixture.awaitPass(fixture.passes.startLoadUndo(TABLE, load, "", false));
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }

  private List<String> readRows() {
    return fixture.client.openTable(TABLE).scan(Scan.ALL).toList().stream()
        .map(row -> row.values().stream().map(String::valueOf).collect(joining(",")))
        .sorted()
        .toList();
  }
}
