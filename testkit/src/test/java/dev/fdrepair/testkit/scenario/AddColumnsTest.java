package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.LoadResult;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Appends columns to a table that has files, unflushed writes and retained snapshots. */
class AddColumnsTest {
  private static final LoadRequest REQUEST =
      LoadRequest.of(TABLE, List.of(), List.of()).withAddedColumns();

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);

  @Test
  void oldRowsAndSnapshotsReadNullAcrossPassesAndRestarts() {
    fixture.loadDirtyTable(20);
    int firstPass = repairTable().getNumber();
    Table oldHandle = fixture.client.openTable(TABLE);
    oldHandle.put(Key.of("new"), Map.of("zip", "zip0", "city", "city0"));

    fixture.admin.addColumns(TABLE, List.of("state"));
    Table table = fixture.client.openTable(TABLE);
    assertThat(table.count(Filter.isNull("state"))).isEqualTo(101);
    for (String id : List.of("0", "1", "2", "3", "4", "new")) {
      table.put(Key.of(id), Map.of("state", id.equals("0") ? "NH" : "MA"));
    }
    oldHandle.put(Key.of("5"), Map.of("city", "city1"));
    fixture.admin.setRules(TABLE, "zip -> city, state\nprotect zip");
    assertThat(repairTable().getStatistics().getRewrites()).isEqualTo(1);
    restartNodes();

    assertThat(table.count(Filter.equalTo("state", "MA"))).isEqualTo(6);
    assertThat(table.openBeforePass(firstPass).get(Key.of("0")).orElseThrow().toMap())
        .containsEntry("city", "wrong")
        .containsEntry("state", null);
    assertThat(fixture.countViolations()).isZero();
    assertThat(fixture.admin.getLoadHistory(TABLE).getLoadsList()).hasSize(1);
    assertThatThrownBy(() -> fixture.admin.addColumns(TABLE, List.of("STATE")))
        .hasMessageContaining("already has");
  }

  @Test
  void failedLoadAddsNoColumnAndACommittedOneAddsItsOwn() {
    fixture.loadDirtyTable(20);
    List<String> row = List.of("0", "x", "y");

    assertThatThrownBy(() -> loadRows(List.of("id", "first", "second"), List.of(row, row)))
        .hasMessageContaining("duplicate key");
    assertThat(fixture.admin.getTable(TABLE).getSchema().getColumnNamesCount()).isEqualTo(3);
    Table table = fixture.client.openTable(TABLE);
    IntStream.range(0, 10)
        .forEach(id -> table.put(Key.of("new" + id), Map.of("zip", "zip0", "city", "city0")));
    repairTable();
    LoadResult result = loadRows(List.of("id", "CITY", "third"), List.of(row));
    restartNodes();

    assertThat(result.table().getSchema().getColumnNamesList())
        .containsExactly("id", "zip", "city", "third");
    Table altered = fixture.client.openTable(TABLE);
    assertThat(altered.get(Key.of("0")).orElseThrow().toMap())
        .containsEntry("city", "x")
        .containsEntry("third", "y");
    assertThat(altered.count(Filter.isNull("third"))).isEqualTo(109);
  }

  @Test
  void columnsOfAFailedLoadAreInvisibleToReadsAndChecks() {
    fixture.loadDirtyTable(20);
    List<String> row = List.of("0", "x");
    assertThatThrownBy(() -> loadRows(List.of("id", "email"), List.of(row, row)))
        .hasMessageContaining("duplicate key");
    Table table = fixture.client.openTable(TABLE);
    IntStream.range(0, 20)
        .forEach(id -> table.put(Key.of("new" + id), Map.of("zip", "zip0", "city", "city0")));

    assertThat(table.get(Key.of("0"))).isPresent();
    assertThat(table.hasAddedColumns()).isFalse();
    assertThat(fixture.passes.checkTable(TABLE, _ -> {}).getViolations()).isPositive();
  }

  @Test
  void columnThatAnotherClientHasJustAddedInAnotherSpellingIsRefused() {
    fixture.loadDirtyTable(1);
    SimulatedProcess process = fixture.cluster.startClientProcess();
    AdminClient other = fixture.cluster.connectClient(process).getAdminClient();
    List<CompletableFuture<TableDescriptor>> results =
        Stream.of("email", "EMAIL")
            .map(name ->
                process
                    .getScheduler()
                    .startTask(name, () -> other.addColumns(TABLE, List.of(name))))
            .toList();

    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(results)
        .allMatch(CompletableFuture::isDone)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(1);
  }

  @CanIgnoreReturnValue
  private LoadResult loadRows(List<String> columns, List<List<String>> rows) {
    return fixture.client.getLoader().loadRows(REQUEST, new ListRowSource(columns, rows), _ -> {});
  }

  @CanIgnoreReturnValue
  private Pass repairTable() {
    Pass pass =
        fixture.awaitPass(
            fixture.passes.startRepair(
                TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build()));
    assertThat(pass.getState()).as(pass.getAbortReason()).isEqualTo(Pass.State.COMMITTED);
    return pass;
  }

  private void restartNodes() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.cluster.getProcess(nodeId).kill();
      fixture.cluster.startNode(nodeId);
      fixture.cluster.awaitReady();
    }
  }
}
