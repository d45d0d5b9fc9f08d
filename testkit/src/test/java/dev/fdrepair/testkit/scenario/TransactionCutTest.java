package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.CommonCut;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Long reads of a cut that transactions have followed. */
class TransactionCutTest {
  @Test
  void cutOutlastsItsLeaseAndALeader() {
    try (var fixture = new ClusterFixture(1, 3)) {
      Table table = createTable(fixture);
      try (TableView version = table.pinVersion();
          TableView cut = version.openCut(Filter.ALL)) {
        writeCities(table, "later");
        fixture.simulation.runFor(Duration.ofSeconds(30));
        fixture.cluster.getProcess(0).losePower();

        assertThat(cut.count(Filter.equalTo("city", "earlier")))
            .isEqualTo(table.count(Filter.equalTo("city", "later")))
            .isEqualTo(50);
      }
    }
  }

  @Test
  void repeatableCutNeverShowsALaterWriteOfOneShard() {
    try (var fixture = new ClusterFixture(3, 3)) {
      Table table = createTable(fixture);
      Key key = Key.of("1");
      try (TableView version = table.pinVersion();
          CommonCut cut =
              CommonCut.tryOpen(List.of(new CommonCut.Member(version, true))).orElseThrow()) {
        TableView view = cut.getViews().getFirst();
        table.put(key, Map.of("city", "later"));
        // Short statements must not evict the cut of a long one.
        for (int statement = 0; statement < 300; statement++) {
          CommonCut.tryOpen(List.of(new CommonCut.Member(version, true))).orElseThrow().close();
          table.put(key, Map.of("city", "later" + statement));
        }
        fixture.simulation.runFor(Duration.ofSeconds(30));

        assertThat(view.get(key).orElseThrow().getText("city")).isEqualTo("earlier");
        assertThat(view.count(Filter.equalTo("city", "earlier"))).isEqualTo(50);

        int leader =
            fixture.client.getControllerClient().getRouter().getPresumedLeader(table.getShard(key));
        fixture.cluster.getProcess(leader).losePower();

        assertThatThrownBy(() -> view.get(key))
            .isInstanceOfSatisfying(
                FdRepairException.class,
                failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.ABORTED));
      }
    }
  }

  @Test
  void lostCutDoesNotExpireAChangeCursor() {
    try (var fixture = new ClusterFixture(2, 3)) {
      Table table = createTable(fixture);
      ChangeCursor cursor = table.fetchCursor();
      try (TableView version = table.pinVersion();
          TableView cut = version.openCut(Filter.ALL)) {
        for (int node = 0; node < 3; node++) {
          fixture.cluster.getProcess(node).losePower();
        }
        IntStream.range(0, 3).forEach(fixture.cluster::startNode);
        fixture.cluster.awaitReady();
        // Without the renewals, no replica knows of the cut.
        fixture
            .simulation
            .getNetwork()
            .setRequestDelays(method -> Duration.ofHours(method.equals("rows.renewCut") ? 1 : 0));
        fixture.simulation.runFor(Duration.ofSeconds(15));
        writeCities(table, "later");

        assertThatThrownBy(() -> Iterators.size(cut.scanChanges(cursor)))
            .isInstanceOfSatisfying(
                FdRepairException.class,
                failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.ABORTED));
        assertThat(Iterators.size(version.scanChanges(cursor))).isEqualTo(50);
      }
    }
  }

  @Test
  void mergedCutsKeepTheirRowsAndReleaseTheirHeap() {
    try (var fixture = new ClusterFixture(1, 3)) {
      Table table = createTable(fixture);
      Key key = Key.of("1");
      table.put(key, Map.of("city", "x".repeat(900_000)));
      int leader =
          fixture.client.getControllerClient().getRouter().getPresumedLeader(table.getShard(key));
      MemoryBudget budget = fixture.cluster.getProcess(leader).getEnvironment().memory();
      fixture.simulation.runFor(Duration.ofSeconds(1));
      long baselineBytes = budget.getReservedBytes(MemoryPool.REPLICATION);
      try (TableView version = table.pinVersion();
          TableView cut = version.openCut(Filter.ALL)) {
        table.put(key, Map.of("zip", "later"));

        assertThat(budget.getReservedBytes(MemoryPool.REPLICATION) - baselineBytes)
            .isGreaterThan(900_000);
        fixture.simulation.runFor(Duration.ofSeconds(30));
        assertThat(budget.getReservedBytes(MemoryPool.REPLICATION) - baselineBytes)
            .isLessThan(100_000);
        assertThat(cut.get(key).orElseThrow().getText("zip")).isEqualTo("zip0");
        assertThat(cut.count(Filter.equalTo("zip", "zip0"))).isEqualTo(5);
      }
    }
  }

  @Test
  void furtherCutsAreRefusedWhileTheirPoolIsFull() {
    try (var fixture = new ClusterFixture(1, 3)) {
      TableView version = createTable(fixture).pinVersion();
      Table table = fixture.client.openTable(TABLE);
      List<TableView> cuts = new ArrayList<>();
      for (int index = 0; index < 32; index++) {
        cuts.add(version.openCut(Filter.ALL));
        table.put(Key.of("1"), Map.of("city", "later" + index));
      }
      fixture.simulation.runFor(Duration.ofSeconds(3));
      for (int node = 0; node < 3; node++) {
        MemoryBudget budget = fixture.cluster.getProcess(node).getEnvironment().memory();
        budget
            .openAccount(MemoryPool.CUTS)
            .forceReserveBytes(budget.getLimitBytes(MemoryPool.CUTS));
      }

      assertThatThrownBy(() -> version.openCut(Filter.ALL))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
      assertThat(cuts.getFirst().count(Filter.equalTo("city", "earlier"))).isEqualTo(50);
      cuts.forEach(TableView::close);
      assertThat(version.openCut(Filter.ALL).count(Filter.equalTo("city", "earlier")))
          .isEqualTo(49);
    }
  }

  private static Table createTable(ClusterFixture fixture) {
    fixture.loadDirtyTable(10);
    Table table = fixture.client.openTable(TABLE);
    writeCities(table, "earlier");
    return table;
  }

  private static void writeCities(Table table, String city) {
    table.writeAll(
        IntStream.range(0, 50)
            .mapToObj(row -> Mutation.update(Key.of("" + row)).set("city", city))
            .toList());
  }
}
