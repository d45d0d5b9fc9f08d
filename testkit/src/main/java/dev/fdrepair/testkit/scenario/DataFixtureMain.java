package dev.fdrepair.testkit.scenario;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import dev.fdrepair.testkit.sim.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes the data directories of a small cluster to a ZIP file, which later releases must open:
 * {@code DataFixtureMain OUTPUT.zip}. The nodes run in the simulator, where frequent Raft snapshots
 * produce checkpoints and sealed logs from little data.
 */
public final class DataFixtureMain {
  private static final String TABLE = "contacts";
  private static final int NODE_COUNT = 3;
  private static final int SNAPSHOT_INTERVAL = 10;
  private static final int ROW_COUNT = 60;
  private static final int ROWS_PER_ZIP = 5;
  private static final int EDIT_ROUND_COUNT = 3;

  private DataFixtureMain() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 1) {
      System.err.println("usage: DataFixtureMain OUTPUT.zip");
      System.exit(2);
    }
    try (var simulation = new Simulation(1)) {
      var cluster = new SimulatedCluster(simulation, NODE_COUNT, SNAPSHOT_INTERVAL);
      cluster.awaitReady();
      FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
      loadAndRepairTable(client);
      editRows(client.openTable(TABLE));
      simulation.runFor(Duration.ofSeconds(30));
      writeArchive(cluster, Path.of(arguments[0]));
    }
  }

  /** The first row of each zip has the city "wrong". */
  private static void loadAndRepairTable(FdRepairClient client) {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      int zip = row / ROWS_PER_ZIP;
      rows.add(
          List.of(
              Integer.toString(row),
              "zip" + zip,
              row % ROWS_PER_ZIP == 0 ? "wrong" : "city" + zip,
              ""));
    }
    var source = new ListRowSource(List.of("id", "zip", "city", "note"), rows);
    var _ =
        client
            .getLoader()
            .loadRows(LoadRequest.of(TABLE, List.of("id"), List.of()), source, _ -> {});
    client.getAdminClient().setRules(TABLE, "zip -> city\n");
    var _ = client.getPassClient().repairTable(TABLE, PassOptions.getDefaultInstance());
  }

  private static void editRows(Table table) {
    table.put(Key.of("0"), Map.of("city", "edited"));
    for (int round = 1; round <= EDIT_ROUND_COUNT; round++) {
      for (int row = 0; row < ROW_COUNT; row++) {
        table.put(Key.of(Integer.toString(row)), Map.of("note", "note" + round));
      }
    }
    var _ = table.delete(Key.of("1"));
  }

  /** An entry's name is the node id, followed by the path within the node's data directory. */
  private static void writeArchive(SimulatedCluster cluster, Path outputFile) throws IOException {
    try (var archive =
        new ZipOutputStream(Files.newOutputStream(outputFile, StandardOpenOption.CREATE_NEW))) {
      for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
        SimulatedDisk disk = cluster.getDisk(nodeId);
        for (Path file : disk.listFiles()) {
          archive.putNextEntry(
              new ZipEntry(nodeId + "/" + SimulatedCluster.DATA_DIRECTORY.relativize(file)));
          archive.write(disk.mount().readFile(file));
        }
      }
    }
  }
}
