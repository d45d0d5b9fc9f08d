package dev.fdrepair.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.Value;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.ListRowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens what {@code DataFixtureMain} wrote at each release. A fixture is never regenerated. */
class OldDataProcessTest {
  private static final String TABLE = "contacts";
  private static final String FIXTURE_CLUSTER_ID = "simulated";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = "0.2.0")
  void rowsRulesLogAndUndoSurviveAnUpgrade(String release) throws IOException {
    try (LocalCluster cluster = restoreCluster(release)) {
      cluster.start(NodeOptions.TEMPORARY);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        Table table = client.openTable(TABLE);
        PassClient passes = client.getPassClient();

        assertThat(table.scan(Scan.ALL).toList())
            .hasSize(59)
            .map(row -> row.getText("note"))
            .containsOnly("note3");
        assertThat(readCities(table)).containsExactly("edited", "city1");
        assertThat(client.getAdminClient().getRules(TABLE).getText()).isEqualTo("zip -> city\n");
        assertThat(table.getRewriteLog().readPass(1))
            .hasSize(12)
            .allMatch(entry -> Value.of("wrong").equals(entry.oldValue()));
        assertThat(passes.verifyTable(TABLE, 1, _ -> {}).getViolations()).isZero();

        runPassesOnNewRows(client);
        assertThat(passes.getPass(TABLE, 1).getSnapshotRetained()).isFalse();
        String editedCity = readCities(table).getFirst();
        Pass undo = passes.awaitPass(TABLE, passes.startUndo(TABLE, 1), _ -> {});

        assertThat(undo.getStatistics().getRewrites()).isEqualTo(11);
        assertThat(undo.getStatistics().getCellsSkipped()).isEqualTo(1);
        assertThat(readCities(table)).containsExactly(editedCity, "wrong").doesNotHaveDuplicates();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "0.2.0")
  void editBeforeAnUpgradeBeatsLoadedCellsAndLosesToALaterEdit(String release) throws IOException {
    try (LocalCluster cluster = restoreCluster(release)) {
      cluster.start(NodeOptions.TEMPORARY);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        Table table = client.openTable(TABLE);
        client.getAdminClient().setRules(TABLE, "zip -> city\nprefer edits for city");
        assertThat(readRepairedCity(client)).isEqualTo("edited");

        for (String id : List.of("2", "3")) {
          table.put(Key.of(id), Map.of("city", "later" + id));
          assertThat(readRepairedCity(client)).isEqualTo("later" + id);
        }
      }
    }
  }

  /** Returns the city that a dry run gives to an unedited row of the fixture's edited zip. */
  private static String readRepairedCity(FdRepairClient client) {
    PassOptions options = PassOptions.newBuilder().setDryRun(true).setMaxRewriteShare(1).build();
    int pass = client.getPassClient().repairTable(TABLE, options).getNumber();
    try (TableView view = client.openTable(TABLE).openAfterPass(pass)) {
      return view.get(Key.of("4")).orElseThrow().getText("city");
    }
  }

  /** Runs enough passes for the shards to archive the fixture's rewrite log. */
  private static void runPassesOnNewRows(FdRepairClient client) {
    for (int pass = 0; pass < 24; pass++) {
      String prefix = "new" + pass + "-";
      List<List<String>> rows =
          IntStream.range(0, 150)
              .mapToObj(row ->
                  List.of(
                      prefix + row, prefix + row / 5, row % 5 == 0 ? "wrong" : "town" + row / 5))
              .toList();
      client
          .getLoader()
          .loadRows(
              LoadRequest.of(TABLE, List.of(), List.of()),
              new ListRowSource(List.of("id", "zip", "city"), rows),
              _ -> {});
      PassOptions options = PassOptions.newBuilder().setMaxRewriteShare(1).build();
      assertThat(client.getPassClient().repairTable(TABLE, options).getStatistics().getRewrites())
          .isPositive();
    }
  }

  /** Returns two cells that the pass has rewritten. A client has edited the first one since. */
  private static List<String> readCities(Table table) {
    return Stream.of("0", "5")
        .map(id -> table.get(Key.of(id)).orElseThrow().getText("city"))
        .toList();
  }

  /** Combines the fixture's data directories with new credentials and free ports. */
  private LocalCluster restoreCluster(String release) throws IOException {
    ClusterDirectory created =
        LocalCluster.create(directory, 3, OptionalInt.empty()).getDirectory();
    created.writeConfig(ClusterConfig.of(FIXTURE_CLUSTER_ID, created.readConfig().nodes()));
    LocalCluster cluster = LocalCluster.open(directory);
    try (var archive =
        new ZipInputStream(getClass().getResourceAsStream("/data-" + release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        String[] nodeAndPath = entry.getName().split("/", 2);
        Path file =
            cluster
                .getNode(Integer.parseInt(nodeAndPath[0]))
                .getDataDirectory()
                .resolve(nodeAndPath[1]);
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    return cluster;
  }
}
