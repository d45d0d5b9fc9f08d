package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Schema;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client keeps running while all nodes are restored from a backup. */
class RestoreTest {
  private static final int NODE_COUNT = 4;
  private static final int SNAPSHOT_EVICTING_PASS_COUNT = 6;

  private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);
  private List<SimulatedDisk> backup;

  @BeforeEach
  void takeBackup() {
    fixture.loadDirtyTable(10);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    backup =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(node -> fixture.cluster.getDisk(node).copy())
            .toList();
    restoreBackup();
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @Test
  void handleOfARemovedTableDoesNotReachALaterTable() {
    Table orders = createTable("orders");
    restoreBackup();
    Table payroll = createTable("payroll");

    assertThat((int) payroll.getDescriptor().getTableId())
        .as("the log position")
        .isEqualTo((int) orders.getDescriptor().getTableId());
    assertThatThrownBy(() -> orders.put(Key.of("1"), Map.of("cell", "lamp")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TABLE_NOT_FOUND);
    assertThat(payroll.get(Key.of("1"))).isEmpty();
  }

  @Test
  void clientReturnsToTheRestoredShardMap() {
    Table table = fixture.client.openTable(TABLE);
    fixture.cluster.getProcess(3).kill();
    fixture.simulation.runFor(Duration.ofSeconds(90));
    while (fixture.client.getControllerClient().getShardMap().getChanges().getPlacementsCount()
        == 0) {
      var _ =
          fixture
              .client
              .getEnvironment()
              .scheduler()
              .await(fixture.client.getControllerClient().refreshShardMap());
    }

    restoreBackup();

    assertThat(table.count(Filter.ALL)).isEqualTo(50);
  }

  @Test
  void viewOfARemovedVersionDoesNotReachALaterOne() {
    fixture.loadRows(List.of("id", "city"), List.of(List.of("1", "removed")));
    TableView view = fixture.client.openTable(TABLE).pinVersion();
    restoreBackup();
    fixture.loadRows(List.of("id", "city"), List.of(List.of("1", "later")));

    assertThat(fixture.admin.getTable(TABLE).getVersion()).isEqualTo(view.getVersion());
    assertIsExpired(() -> view.get(Key.of("1")));
    assertIsExpired(() -> view.count(Filter.ALL));
    assertIsExpired(() -> view.writeAll(List.of(Mutation.delete(Key.of("1")))));
  }

  @Test
  void viewOfARemovedPassDoesNotReachALaterOne() {
    Pass removed = runPass();
    TableView view = fixture.client.openTable(TABLE).openBeforePass(removed.getNumber());
    restoreBackup();

    assertThat(runPass().getOperationId()).isEqualTo(removed.getOperationId());
    assertIsExpired(() -> view.count(Filter.ALL));
  }

  @Test
  void cursorOfTheAbandonedHistoryExpires() {
    Table table = fixture.client.openTable(TABLE);
    ChangeCursor cursor = table.fetchCursor();

    restoreBackup();

    try (TableView view = table.pinVersion()) {
      assertIsExpired(() -> view.scanChanges(cursor));
      view.scanChanges(table.fetchCursor()).close();
    }
  }

  @Test
  void handleWithARemovedColumnDoesNotReachALaterOne() {
    fixture.admin.addColumns(TABLE, List.of("email"));
    Table table = fixture.client.openTable(TABLE);

    restoreBackup();
    fixture.admin.addColumns(TABLE, List.of("ssn"));

    assertThatThrownBy(() -> table.get(Key.of("0"))).hasMessageContaining("reopen it");
    assertThatThrownBy(() -> table.count(Filter.isNull("email"))).hasMessageContaining("reopen it");
    assertThatThrownBy(() -> table.put(Key.of("0"), Map.of("email", "a")))
        .hasMessageContaining("reopen it");
  }

  @Test
  void viewOfAVersionInTheBackupStaysReadable() {
    TableView view = fixture.client.openTable(TABLE).pinVersion();
    restoreBackup();

    assertThat(view.count(Filter.ALL)).isEqualTo(50);
  }

  @Test
  void logOfARemovedPassDoesNotReachALaterOne() {
    Pass removed = runPass();
    var log = fixture.client.openTable(TABLE).getRewriteLog().readPass(removed.getNumber());
    assertThat(log).isNotEmpty();
    restoreBackup();

    assertThat(runPass().getOperationId()).isEqualTo(removed.getOperationId());
    assertIsExpired(() -> ImmutableList.copyOf(log));
  }

  @Test
  void decisionsOfARemovedPassDoNotReachALaterOne() {
    Pass removed = runPass();
    var decisions = fixture.client.openTable(TABLE).getReviewReader().readDecisions(removed, 1);
    assertThat(decisions).isNotEmpty();
    restoreBackup();

    assertThat(runPass().getOperationId()).isEqualTo(removed.getOperationId());
    assertIsExpired(() -> ImmutableList.copyOf(decisions));
  }

  @Test
  void logOfARemovedPassDoesNotReachALaterOneWithoutASnapshot() {
    Pass removed = runPass();
    var log = fixture.client.openTable(TABLE).getRewriteLog().readPass(removed.getNumber());
    var decisions = fixture.client.openTable(TABLE).getReviewReader().readDecisions(removed, 1);
    restoreBackup();
    assertThat(runPass().getOperationId()).isEqualTo(removed.getOperationId());
    for (int index = 0; index < SNAPSHOT_EVICTING_PASS_COUNT; index++) {
      fixture.loadDirtyTable(10);
      assertThat(runPass().getStatistics().getRewrites()).isPositive();
    }
    fixture.simulation.runFor(Duration.ofMinutes(1));

    assertIsExpired(() -> ImmutableList.copyOf(log));
    assertIsExpired(() -> ImmutableList.copyOf(decisions));
    assertThat(fixture.client.openTable(TABLE).getRewriteLog().readPass(removed.getNumber()))
        .isNotEmpty();
  }

  private Pass runPass() {
    return fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance());
  }

  private static void assertIsExpired(ThrowingCallable request) {
    assertThatThrownBy(request).hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  private Table createTable(String name) {
    return fixture.client.openTable(
        fixture.admin.createTable(
            name, Schema.of(List.of("id", "cell"), List.of("id"), List.of())));
  }

  private void restoreBackup() {
    IntStream.range(0, NODE_COUNT).forEach(node -> fixture.cluster.getProcess(node).kill());
    fixture.simulation.runFor(Duration.ofSeconds(1));
    for (int node = 0; node < NODE_COUNT; node++) {
      fixture.cluster.replaceDisk(node, backup.get(node).copy());
      fixture.cluster.startNode(node);
    }
    fixture.cluster.awaitReady();
    fixture.simulation.runFor(Duration.ofSeconds(5));
  }
}
