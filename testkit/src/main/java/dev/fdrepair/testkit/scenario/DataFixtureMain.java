package dev.fdrepair.testkit.scenario;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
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
  private static final int RECENT_PASS_COUNT = 8;
  private static final int ROW_COUNT = 60;
  private static final int ROWS_PER_ZIP = 5;
  private static final int EDIT_ROUND_COUNT = 3;
  private static final String ORDERS = "orders";
  private static final List<String> ORDER_COLUMNS =
      List.of("id", "account", "plan", "email", "version", "region");

  /** All orders have one shard, so that their segment is large enough for an index file. */
  private static final String REGION = "north";

  private static final LoadRequest ORDER_LOAD =
      LoadRequest.of(ORDERS, List.of("region", "id"), List.of("region"));
  private static final int ORDER_COUNT = 9_000;
  private static final int ORDERS_PER_ACCOUNT = 5;
  private static final int FEED_COUNT = 24;

  private DataFixtureMain() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 1) {
      System.err.println("usage: DataFixtureMain OUTPUT.zip");
      System.exit(2);
    }
    try (var simulation = new Simulation(1)) {
      var cluster =
          new SimulatedCluster(simulation, NODE_COUNT, SNAPSHOT_INTERVAL, RECENT_PASS_COUNT);
      cluster.awaitReady();
      FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
      loadAndRepairTable(client);
      editRows(client.openTable(TABLE));
      repairAndReviewOrders(client);
      // The nodes archive logs, build indexes and delete unused files meanwhile.
      simulation.runFor(Duration.ofMinutes(3));
      addOverlaysToOrders(client);
      createScheduledTable(client);
      simulation.runFor(Duration.ofSeconds(3));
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
    loadRows(client, createRequest(TABLE), List.of("id", "zip", "city", "note"), rows);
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

  /**
   * Pass 1 repairs the first order of accounts 0 to 19. Pass 2 rejects the decision for order 0.
   * Passes 3 to 26 each repair the first order of one of the accounts 100 to 123. The email of
   * order 1500 is an edit.
   */
  private static void repairAndReviewOrders(FdRepairClient client) {
    PassClient passes = client.getPassClient();
    List<List<String>> rows = new ArrayList<>();
    for (int id = 0; id < ORDER_COUNT; id++) {
      boolean isWrong = id < 100 && id % ORDERS_PER_ACCOUNT == 0;
      rows.add(createOrder(id, isWrong ? "wrong" + id : getPlan(id), "10"));
    }
    loadRows(client, ORDER_LOAD, ORDER_COLUMNS, rows);
    client.getAdminClient().setRules(ORDERS, "account -> plan\n");
    client.getAdminClient().createIndex(ORDERS, "email");
    Table orders = client.openTable(ORDERS);
    orders.put(Key.of(REGION, "1500"), Map.of("email", "edited@example.com"));
    var _ = passes.repairTable(ORDERS, PassOptions.getDefaultInstance());
    long decisionId =
        orders.getRewriteLog().findRewrites(Key.of(REGION, "0")).getFirst().decisionId();
    var _ = passes.awaitPass(ORDERS, passes.startReject(ORDERS, 1, List.of(decisionId)), _ -> {});
    for (int feed = 0; feed < FEED_COUNT; feed++) {
      int id = (100 + feed) * ORDERS_PER_ACCOUNT;
      loadRows(client, ORDER_LOAD, ORDER_COLUMNS, List.of(createOrder(id, "wrong" + id, "11")));
      var _ = passes.repairTable(ORDERS, PassOptions.getDefaultInstance());
    }
  }

  /**
   * Leaves a conditional load that replaces order 1900 but not order 1901, and the dry run 27,
   * which repairs order 1900.
   */
  private static void addOverlaysToOrders(FdRepairClient client) {
    loadRows(
        client,
        ORDER_LOAD.withIfNewerColumn("version"),
        ORDER_COLUMNS,
        List.of(createOrder(1900, "newer", "12"), createOrder(1901, "older", "9")));
    var _ =
        client
            .getPassClient()
            .repairTable(ORDERS, PassOptions.newBuilder().setDryRun(true).build());
  }

  private static List<String> createOrder(int id, String plan, String version) {
    return List.of(
        Integer.toString(id),
        "account" + id / ORDERS_PER_ACCOUNT,
        plan,
        id + "@example.com",
        version,
        REGION);
  }

  private static String getPlan(int orderId) {
    return "plan" + orderId / ORDERS_PER_ACCOUNT;
  }

  /** Creates a table whose schedule repairs it from a reference table. */
  private static void createScheduledTable(FdRepairClient client) {
    loadRows(
        client,
        createRequest("codes"),
        List.of("id", "code", "label"),
        List.of(List.of("0", "a", "A")));
    loadRows(
        client,
        createRequest("events"),
        List.of("id", "code", "label"),
        List.of(List.of("0", "a", "A")));
    client.getAdminClient().setRules("events", "code -> label from codes\n");
    client.getPassClient().setSchedule("events", Duration.ofSeconds(1));
  }

  private static LoadRequest createRequest(String table) {
    return LoadRequest.of(table, List.of("id"), List.of());
  }

  private static void loadRows(
      FdRepairClient client, LoadRequest request, List<String> columns, List<List<String>> rows) {
    var _ = client.getLoader().loadRows(request, new ListRowSource(columns, rows), _ -> {});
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
