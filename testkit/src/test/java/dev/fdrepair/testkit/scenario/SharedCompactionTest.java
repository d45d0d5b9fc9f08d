package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Scan;
import dev.fdrepair.storage.file.FileKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedCompactionTest {
  private static final int ROW_COUNT = 600;
  private static final int UPDATED_ROW_COUNT = 40;

  @Test
  void replicasEndWithTheSameFilesAlthoughEachMissesSomeCompactions() {
    try (var fixture = new ClusterFixture(1, 3)) {
      loadRows(fixture, ROW_COUNT, "x".repeat(200));
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        fixture.cluster.getProcess(nodeId).losePower();
        for (int load = 0; load < 8; load++) {
          loadRows(fixture, UPDATED_ROW_COUNT, nodeId + "-" + load + "-");
        }
        fixture.cluster.startNode(nodeId);
        fixture.cluster.awaitReady();
      }
      fixture.simulation.runFor(Duration.ofMinutes(3));

      assertThat(listBaseFiles(fixture, 0))
          .anyMatch(FileKind.DELTA::matchesName)
          .isEqualTo(listBaseFiles(fixture, 1))
          .isEqualTo(listBaseFiles(fixture, 2));
      assertThat(fixture.client.openTable(TABLE).scan(Scan.ALL).toList())
          .hasSize(ROW_COUNT)
          .filteredOn(row -> row.getText("note").equals("2-7-" + row.getText("id")))
          .hasSize(UPDATED_ROW_COUNT);
    }
  }

  private static void loadRows(ClusterFixture fixture, int rowCount, String notePrefix) {
    fixture.loadRows(
        List.of("id", "note"),
        IntStream.range(0, rowCount)
            .mapToObj(row -> List.of(Integer.toString(row), notePrefix + row))
            .toList());
  }

  private static List<String> listBaseFiles(ClusterFixture fixture, int nodeId) {
    return fixture.cluster.getDisk(nodeId).listFiles().stream()
        .map(Path::toString)
        .filter(name -> FileKind.SEGMENT.matchesName(name) || FileKind.DELTA.matchesName(name))
        .sorted()
        .toList();
  }
}
