package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.recovery.RecoveryClient;
import dev.fdrepair.client.recovery.RecoveryPlan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recoveries from a survivor that has missed a change of a table. */
class MissedChangeRecoveryTest {
  private static final int ROW_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 5);
  private final List<Integer> members =
      fixture.cluster.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP);
  private final int survivor = members.getLast();

  @BeforeEach
  void loadTable() {
    fixture.loadDirtyTable(ROW_COUNT / 5);
    fixture.simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void controllerAdoptsAColumnThatItHasMissed() {
    RecoveryPlan plan = recoverController(this::addFilledColumn);

    fixture.admin.addColumns(TABLE, List.of("nickname"));

    Table table = fixture.client.openTable(TABLE);
    assertThat(table.getSchema().columnNames()).endsWith("city", "ssn", "nickname");
    assertThat(table.count(Filter.isNull("nickname"))).isEqualTo(ROW_COUNT);
    assertThat(table.scan(Scan.ALL).toList())
        .filteredOn(
            row -> !plan.listGroupsAtRisk().contains(table.getShard(Key.of(row.getText("id")))))
        .isNotEmpty()
        .allMatch(row -> "secret".equals(row.getText("ssn")));
  }

  @Test
  void shardThatHasMissedAnIndexedColumnContinues() {
    recoverShards(() -> {
      addFilledColumn();
      fixture.admin.createIndex(TABLE, "ssn", "by_ssn");
    });

    Table table = fixture.client.openTable(TABLE);
    long filledCount = table.count(Filter.equalTo("ssn", "secret"));
    assertThat(filledCount).isBetween(1L, ROW_COUNT - 1L);
    assertThat(table.count(Filter.isNull("ssn"))).isEqualTo(ROW_COUNT - filledCount);
  }

  @Test
  void controllerCompletesADropThatItHasMissed() {
    recoverController(() -> fixture.admin.dropTable(TABLE));

    assertThat(fixture.admin.listTables()).isEmpty();
    fixture.loadDirtyTable(2);
    assertThat(fixture.client.openTable(TABLE).count(Filter.ALL)).isEqualTo(10);
  }

  private void addFilledColumn() {
    fixture.admin.addColumns(TABLE, List.of("ssn"));
    fixture.loadRows(
        List.of("id", "ssn"),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> List.of(Integer.toString(row), "secret"))
            .toList());
  }

  @CanIgnoreReturnValue
  private RecoveryPlan recoverController(Runnable missedChange) {
    return recoverSurvivor(missedChange, members.subList(0, 2));
  }

  @CanIgnoreReturnValue
  private RecoveryPlan recoverShards(Runnable missedChange) {
    return recoverSurvivor(
        missedChange,
        IntStream.range(0, 5).boxed().filter(node -> !members.contains(node)).toList());
  }

  private RecoveryPlan recoverSurvivor(Runnable missedChange, List<Integer> lostNodes) {
    fixture.cluster.getProcess(survivor).losePower();
    missedChange.run();
    lostNodes.forEach(node -> fixture.cluster.getProcess(node).losePower());
    fixture.cluster.startNode(survivor);
    RecoveryClient recovery = fixture.client.getRecoveryClient();
    RecoveryPlan plan = recovery.planForSilentNodes();
    assertThat(plan.mayLoseData()).isTrue();
    assertThat(recovery.executePlan(plan, TIMEOUT)).isEmpty();
    assertThat(recovery.listUnrecoveredTables()).isEmpty();
    return plan;
  }
}
