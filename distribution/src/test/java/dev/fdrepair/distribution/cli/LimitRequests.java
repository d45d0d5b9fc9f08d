package dev.fdrepair.distribution.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.proto.ExceptionRecord;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.JdbcConnections;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** Every kind of request and job on one {@link LimitTable}, each as large as the limits allow. */
final class LimitRequests {
  static final String TABLE = "t";

  private static final int MAX_WRITE_BYTES = 3 << 20;
  private static final int MAX_MUTATION_COUNT = 10_000;
  private static final int MAX_COMPARISON_COUNT = 1_000;
  private static final int MAX_REJECTED_DECISION_COUNT = 1_000;
  private static final PassOptions UNLIMITED =
      PassOptions.newBuilder().setMaxRewriteShare(1).setTimeoutMillis(60_000).build();

  private final Path directory;
  private final FdRepairClient client;
  private final PassClient passes;
  private final LimitTable data;
  private final Random random;

  /** The latest repair that has a result, or 0. */
  private int resultPass;

  /** A request, and the number of clients that send it at once. */
  record Request(String name, int clientCount, Action action) {}

  @FunctionalInterface
  interface Action {
    void run() throws IOException, SQLException;
  }

  LimitRequests(Path directory, FdRepairClient client, LimitTable data, Random random) {
    this.directory = directory;
    this.client = client;
    this.passes = client.getPassClient();
    this.data = data;
    this.random = random;
  }

  /**
   * Returns the requests that change the table by passes, in an order in which each can succeed.
   */
  List<Request> listPassRequests() {
    return List.of(
        new Request("dry run", 1, () -> repairTable(UNLIMITED.toBuilder().setDryRun(true))),
        new Request("apply", 1, () -> awaitPass(passes.startApply(TABLE, resultPass))),
        new Request("reject", 1, this::rejectDecisions),
        new Request("exceptions", 1, this::deleteExceptions),
        new Request("undo", 1, () -> awaitPass(passes.startUndo(TABLE, resultPass))),
        new Request(
            "merge",
            1,
            () -> repairTable(UNLIMITED.toBuilder().setPolicy(PassOptions.Policy.MERGE))),
        new Request("undo of merge", 1, () -> awaitPass(passes.startUndo(TABLE, resultPass))),
        new Request(
            "guarded pass", 1, () -> repairTable(UNLIMITED.toBuilder().clearMaxRewriteShare())));
  }

  /** Returns the requests that may come in any order. */
  List<Request> listOtherRequests() {
    return List.of(
        new Request("check", 1, () -> passes.checkTable(TABLE, _ -> {})),
        new Request("verify", 2, () -> passes.verifyTable(TABLE, 0, _ -> {})),
        new Request("scan", 8, () -> scanRows(Scan.ALL)),
        new Request("getAll", 8, () -> openTable().getAll(drawKeys(100_000))),
        new Request("comparisons", 8, this::countWithMostComparisons),
        new Request("IN list", 8, this::scanWithLongInList),
        new Request(
            "index lookup",
            8,
            () -> scanRows(Scan.ALL.withFilter(Filter.equalTo("c1", data.cells().apply(0, 1))))),
        new Request("create index", 1, () -> client.getAdminClient().createIndex(TABLE, "c2")),
        new Request("longest cells", 8, this::writeLongestCells),
        new Request("most mutations", 8, this::writeMostMutations),
        new Request(
            "upsert",
            1,
            () ->
                client
                    .getLoader()
                    .loadRows(LoadRequest.of(TABLE, List.of(), List.of()), data, _ -> {})),
        new Request(
            "log", 4, () -> openTable().getRewriteLog().readPass(resultPass).forEach(_ -> {})),
        new Request(
            "explain", 8, () -> openTable().getRewriteLog().findRewrites(drawKeys(1).getFirst())),
        new Request("decisions", 4, () -> readDecisions().forEach(_ -> {})),
        new Request(
            "report",
            1,
            () -> runCommand("report t --pass " + resultPass + " --output DIR/report.html")),
        new Request("files on nodes", 1, this::copyThroughFilesOnNodes),
        new Request("SELECT", 4, () -> runQuery("SELECT * FROM t")),
        new Request("SQL views", 4, this::readViews),
        new Request("SQL IN list", 4, this::selectWithMostTokens),
        new Request("SQL transaction", 4, this::runLargestTransaction),
        new Request("COPY", 4, this::copyInAndOut),
        new Request("schedule", 1, this::runScheduledPass));
  }

  private Table openTable() {
    return client.openTable(TABLE).withTimeout(Duration.ofSeconds(5));
  }

  private void repairTable(PassOptions.Builder options) {
    int pass = passes.startRepair(TABLE, options.build());
    awaitPass(pass);
    resultPass = pass;
  }

  private void awaitPass(int number) {
    Pass pass = passes.awaitPass(TABLE, number, _ -> {});
    if (pass.getState() == Pass.State.ABORTED) {
      throw new FdRepairException(ErrorCode.ABORTED, pass.getAbortReason());
    }
  }

  private Iterable<DecisionRecord> readDecisions() {
    return openTable().getReviewReader().readDecisions(passes.getPass(TABLE, resultPass), 1);
  }

  private void rejectDecisions() {
    List<Long> ids = new ArrayList<>();
    Iterables.limit(readDecisions(), MAX_REJECTED_DECISION_COUNT)
        .forEach(decision -> ids.add(decision.getId()));
    awaitPass(passes.startReject(TABLE, resultPass, ids));
  }

  private void deleteExceptions() {
    List<ExceptionRecord> exceptions = openTable().getReviewReader().listExceptions();
    awaitPass(
        passes.startExceptionDeletion(TABLE, Lists.transform(exceptions, ExceptionRecord::getId)));
  }

  private void runScheduledPass() {
    int passCount = passes.listPasses(TABLE).getPassesCount();
    passes.setSchedule(TABLE, Duration.ofSeconds(1));
    client.getEnvironment().scheduler().sleep(Duration.ofMillis(1_500));
    passes.setSchedule(TABLE, Duration.ZERO);
    List<Pass> all = passes.listPasses(TABLE).getPassesList();
    all.subList(passCount, all.size()).forEach(pass -> awaitPass(pass.getNumber()));
  }

  /** Returns up to {@code maxCount} keys that fit in one request. */
  private List<Key> drawKeys(int maxCount) {
    int count = Math.min(maxCount, 2 * MAX_WRITE_BYTES / data.getKey(data.rowCount() - 1).length());
    return random
        .ints(count, 0, data.rowCount())
        .distinct()
        .mapToObj(row -> Key.of(data.getKey(row)))
        .toList();
  }

  private void scanRows(Scan scan) {
    try (RowCursor rows = openTable().scan(scan)) {
      rows.forEach(_ -> {});
    }
  }

  private void countWithMostComparisons() {
    var _ =
        openTable()
            .count(
                Filter.anyOf(
                    IntStream.range(0, MAX_COMPARISON_COUNT)
                        .mapToObj(
                            index -> Filter.equalTo("c2", LimitTable.padText("v" + index, 1_000)))
                        .toList()));
  }

  private void scanWithLongInList() {
    scanRows(
        Scan.ALL.withFilter(
            Filter.in(
                "c1",
                IntStream.range(0, random.nextInt(20_000, 500_000))
                    .mapToObj(index -> "v" + index)
                    .toList())));
  }

  private void writeLongestCells() {
    for (Key key : drawKeys(4)) {
      String text = LimitTable.padText("edit" + random.nextInt(), LimitTable.MAX_CELL_BYTES);
      openTable().put(key, Map.of("c2", text));
    }
  }

  private void writeMostMutations() {
    Table table = openTable();
    int shard = random.nextInt(table.getShardCount());
    String text = LimitTable.padText("edit", MAX_WRITE_BYTES / MAX_MUTATION_COUNT - 20);
    var _ =
        table.writeAll(
            IntStream.iterate(0, row -> row + 1)
                .mapToObj(row -> Key.of(Integer.toString(row)))
                .filter(key -> table.getShard(key) == shard)
                .limit(MAX_MUTATION_COUNT)
                .map(key -> Mutation.put(key).set("c2", text))
                .toList());
  }

  private void copyThroughFilesOnNodes() {
    String path = "DIR/parts" + random.nextInt(Integer.MAX_VALUE);
    runCommand("export t --on-nodes --format parquet --output " + path);
    runCommand("load copy " + path + " --key id --on-nodes");
    runCommand("drop copy --yes");
  }

  private void runCommand(String arguments) {
    CommandResult result =
        CommandResult.runCommand(directory, arguments + " --cluster DIR/cluster");
    if (result.exitCode() != 0) {
      assertThat(result.stderr()).doesNotContain("internal error");
      throw new FdRepairException(ErrorCode.ABORTED, result.stderr());
    }
  }

  private void readViews() throws SQLException {
    for (String view : List.of("passes", "decisions", "rewrites")) {
      runQuery("SELECT * FROM fdrepair." + view);
    }
  }

  private void selectWithMostTokens() throws SQLException {
    runQuery(
        IntStream.range(0, 49_000)
            .mapToObj(row -> "'" + row + "'")
            .collect(joining(",", "SELECT id FROM t WHERE id IN (", ")")));
  }

  private void runLargestTransaction() throws SQLException {
    String text = LimitTable.padText("sql", LimitTable.MAX_CELL_BYTES);
    try (Connection connection = connectSql();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (int index = 0; index < 2; index++) {
        statement.execute("UPDATE t SET c2 = '" + text + "' WHERE id = '1'");
      }
      connection.commit();
    }
  }

  private void copyInAndOut() throws SQLException, IOException {
    String text = LimitTable.padText("copy", LimitTable.MAX_CELL_BYTES);
    String rows = random.longs(8).mapToObj(id -> id + "," + text + "\n").collect(joining());
    try (Connection connection = connectSql()) {
      var copier = connection.unwrap(PGConnection.class).getCopyAPI();
      copier.copyOut("COPY t TO STDOUT CSV", OutputStream.nullOutputStream());
      copier.copyIn("COPY t (id, c2) FROM STDIN CSV", new StringReader(rows));
    }
  }

  private void runQuery(String query) throws SQLException {
    try (Connection connection = connectSql();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(50);
      try (ResultSet rows = statement.executeQuery(query)) {
        while (rows.next()) {
          rows.setFetchSize(Math.clamp(rows.getRow() / 20, 50, 10_000));
        }
      }
    }
  }

  /** All sessions use one node, so that they share its budget. */
  private Connection connectSql() throws SQLException {
    var cluster = new ClusterDirectory(directory.resolve("cluster"));
    return JdbcConnections.connect(cluster, JdbcConnections.getUrl(cluster, 0), Role.ADMIN);
  }
}
