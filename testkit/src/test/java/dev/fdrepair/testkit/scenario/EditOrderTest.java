package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two rows of each group are edited one after the other, and the later edit must win. */
class EditOrderTest {
  private static final int NODE_COUNT = 7;
  private static final int GROUP_COUNT = 40;

  private final ClusterFixture fixture = new ClusterFixture(1, NODE_COUNT);

  @BeforeEach
  void loadTable() {
    fixture.loadRows(
        List.of("id", "phone", "street"),
        IntStream.range(0, 2 * GROUP_COUNT)
            .mapToObj(row -> List.of(Integer.toString(row), "555-" + row / 2, row / 2 + " Elm St"))
            .toList());
    fixture.admin.setRules(TABLE, "phone -> street\nprefer edits for street");
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void wallClocksThatAreSkewedAndJumpDoNotReorderEdits() {
    skewClocks(Duration.ofSeconds(30));
    editRows(0, "Oak St");
    skewClocks(Duration.ofDays(-400));
    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertLaterEditsWin();
  }

  @Test
  void editsStayOrderedWhileNodesRestart() {
    Table table = fixture.client.openTable(TABLE);
    for (int group = 0; group < GROUP_COUNT; group++) {
      int nodeId = group % NODE_COUNT;
      table.put(Key.of(Integer.toString(2 * group)), Map.of("street", group + " Oak St"));
      if (group % 4 == 0) {
        fixture.cluster.getProcess(nodeId).losePower();
        fixture.cluster.startNode(nodeId);
        fixture.cluster.awaitReady();
      }
      fixture.simulation.runFor(Duration.ofMillis(200));
      table.put(Key.of(Integer.toString(2 * group + 1)), Map.of("street", group + " Ash St"));
    }

    assertRepairedStreets("Ash St");
  }

  @Test
  void editAfterAPowerLossOfAllNodesIsLaterThanTheOnlyEditBefore() {
    editRows(0, "Fir St");
    fixture.simulation.runFor(Duration.ofSeconds(110));
    fixture.client.openTable(TABLE).put(Key.of("0"), Map.of("street", "0 Oak St"));
    IntStream.range(0, NODE_COUNT)
        .forEach(nodeId -> fixture.cluster.getProcess(nodeId).losePower());
    IntStream.range(0, NODE_COUNT).forEach(fixture.cluster::startNode);
    skewClocks(Duration.ofHours(-1));

    assertLaterEditsWin();
  }

  @Test
  void nodeWithAnUnreadableSavedTimeStartsAndKeepsEditsOrdered() {
    fixture.simulation.runFor(Duration.ofSeconds(70));
    editRows(0, "Oak St");
    fixture.cluster.getProcess(0).losePower();
    SimulatedDisk disk = fixture.cluster.getDisk(0);
    disk.markUnreadable(
        disk.listFiles().stream()
            .filter(file -> file.endsWith("logical-time"))
            .findAny()
            .orElseThrow());

    fixture.cluster.startNode(0);
    fixture.cluster.awaitReady();

    assertLaterEditsWin();
  }

  private void skewClocks(Duration step) {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      fixture.cluster.getProcess(nodeId).getScheduler().setClockSkew(step.multipliedBy(nodeId + 1));
    }
  }

  private void editRows(int rowInGroup, String street) {
    Table table = fixture.client.openTable(TABLE);
    for (int group = 0; group < GROUP_COUNT; group++) {
      table.put(
          Key.of(Integer.toString(2 * group + rowInGroup)), Map.of("street", group + " " + street));
    }
  }

  private void assertLaterEditsWin() {
    editRows(1, "Ash St");
    assertRepairedStreets("Ash St");
  }

  private void assertRepairedStreets(String expectedStreet) {
    var _ =
        fixture.passes.repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
    assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList())
        .map(row -> row.getText("street"))
        .hasSize(2 * GROUP_COUNT)
        .allMatch(street -> street.endsWith(expectedStreet));
  }
}
