package dev.fdrepair.distribution.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.history.ListRowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests whose heap is far larger than their encoding, on one node of 128 MiB. */
class SmallHeapProcessTest {
  private static final String TABLE = "t";

  /** 10,000 such rows are just under the 3 MiB of one write. */
  private static final int MAX_NULL_CELLS_PER_ROW = 138;

  @TempDir Path directory;
  private LocalCluster cluster;
  private FdRepairClient client;

  @BeforeEach
  void startNode() throws IOException {
    startCluster(directory, 1);
  }

  private void startCluster(Path clusterPath, int nodeCount) throws IOException {
    cluster = LocalCluster.create(clusterPath, nodeCount, OptionalInt.empty());
    cluster.start(NodeOptions.TEMPORARY.withHeapBytes(128 << 20));
    client = FdRepairClient.connect(clusterPath, Role.ADMIN);
  }

  @AfterEach
  void stopNode() throws IOException {
    client.close();
    String log = Files.readString(cluster.getNodes().getFirst().getLogFile());
    cluster.close();
    assertThat(log).doesNotContain("OutOfMemoryError");
  }

  @Test
  void conditionsMayReadMoreCellsThanFitInTheHeap() {
    Table table = createTable(TABLE, 2);
    String document = "x".repeat(500_000);
    List<Key> keys = IntStream.range(0, 300).mapToObj(row -> Key.of("p", "row" + row)).toList();
    keys.forEach(key -> table.put(key, Map.of("c0", document)));

    WriteResult result =
        table.writeAll(
            keys.stream()
                .map(key -> Mutation.update(key).set("c1", "closed").onlyIf(Filter.isNotNull("c0")))
                .toList());

    assertThat(result.isApplied()).isTrue();
    assertThat(table.get(keys.getLast(), "c1").orElseThrow().getText("c1")).isEqualTo("closed");
  }

  @Test
  void rowOfSeveralMegabytesIsPurged() {
    int columnCount = 7;
    Table table = createTable(TABLE, columnCount);
    Key key = Key.of("p", "large");
    for (int column = 0; column < columnCount; column++) {
      table.put(key, Map.of("c" + column, Integer.toString(column).repeat(1_000_000)));
    }

    assertThat(client.getAdminClient().purgeRow(TABLE, key.values())).isTrue();

    assertThat(table.count(Filter.ALL)).isZero();
  }

  @Test
  void writesOfTheMostCellsSucceed() {
    Table table = createTable(TABLE, MAX_NULL_CELLS_PER_ROW);
    for (String partition : List.of("p", "q", "p")) {
      List<Mutation> mutations = new ArrayList<>();
      for (int row = 0; row < 10_000; row++) {
        Mutation mutation = Mutation.put(Key.of(partition, "" + row));
        IntStream.range(0, MAX_NULL_CELLS_PER_ROW)
            .forEach(column -> mutation.setValue("c" + column, null));
        mutations.add(mutation);
      }

      assertThat(table.writeAll(mutations).isApplied()).isTrue();
    }
    assertThat(table.count(Filter.ALL)).isEqualTo(20_000);
  }

  @Test
  void writeOfTheMostMutationsWithManyConditionsSucceeds() {
    Table table = createTable(TABLE, 11);
    Filter condition =
        Filter.allOf(
            IntStream.range(0, 11).mapToObj(column -> Filter.isNull("c" + column)).toList());

    WriteResult result =
        table.writeAll(
            IntStream.range(0, 10_000)
                .mapToObj(
                    row -> Mutation.put(Key.of("p", "" + row)).set("c0", "new").onlyIf(condition))
                .toList());

    assertThat(result.isApplied()).isTrue();
  }

  @Test
  void requestWhoseObjectsExceedTheHeapIsRefusedBeforeItIsParsed() {
    Table table = createTable(TABLE, 1);
    Filter filter =
        Filter.equalTo("part", "p").and(Filter.anyOf(Collections.nCopies(3_500_000, Filter.ALL)));

    assertThatThrownBy(() -> table.count(filter))
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    for (Filter condition : List.of(filter, Filter.in("c0", Collections.nCopies(2_700_000, "x")))) {
      Mutation mutation = Mutation.update(Key.of("p", "row")).set("c0", "new").onlyIf(condition);
      assertThatThrownBy(() -> table.writeAll(List.of(mutation))).hasMessageContaining("limit");
    }
  }

  @ParameterizedTest
  @CsvSource(
      value = {"20, 'Y'", "95, 'Y'", MAX_NULL_CELLS_PER_ROW + ", NULL"},
      quoteCharacter = '"')
  void transactionOfTheMostRowsCommits(int cellCount, String literal) throws SQLException {
    Table table = createTable(TABLE, cellCount);
    try (SqlClient sql = SqlClient.connect(new ClusterDirectory(directory), 0, Role.WRITER)) {
      sql.connection().setAutoCommit(false);
      for (int start = 0; start < 10_000; start += 20) {
        sql.execute(
            IntStream.range(start, start + 20)
                .mapToObj(row -> "('p', '" + row + "'" + (", " + literal).repeat(cellCount) + ")")
                .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
      }
      sql.connection().commit();
    }
    assertThat(table.count(Filter.ALL)).isEqualTo(10_000);
  }

  @Test
  void tablesBeyondTheLimitsOfTheCatalogAreRefused() {
    assertThatThrownBy(() -> createTable(TABLE, 12_000))
        .hasMessageContaining("the table's column count");
    IntStream.range(0, 6).forEach(index -> createTable(TABLE + index, 4_000));

    assertThatThrownBy(() -> createTable(TABLE, 4_000))
        .hasMessageContaining("the column count of all tables");
    String rules = "c0 -> c1\n# " + "\u4e00".repeat(260_000);
    IntStream.range(0, 5).forEach(index -> client.getAdminClient().setRules(TABLE + index, rules));
    assertThatThrownBy(() -> client.getAdminClient().setRules(TABLE + 5, rules))
        .hasMessageContaining("current rules of all tables");

    client.getAdminClient().dropTable(TABLE + 0);
    assertThat(createTable(TABLE, 4_000).getSchema().getColumnCount()).isEqualTo(4_002);
  }

  @Test
  void idleSessionsDoNotKeepEveryTableThatTheyHaveRead() throws SQLException {
    int tableCount = 6;
    IntStream.range(0, tableCount).forEach(index -> createTable(TABLE + index, 4_000));
    List<SqlClient> sessions = new ArrayList<>();

    while (sessions.size() < 50) {
      sessions.add(SqlClient.connect(new ClusterDirectory(directory), 0, Role.READER));
      for (int index = 0; index < tableCount; index++) {
        assertThat(
                sessions
                    .getLast()
                    .selectRows("SELECT c1 FROM t" + index + " WHERE part = 'p' AND id = '1'"))
            .isEmpty();
      }
    }

    for (SqlClient session : sessions) {
      session.close();
    }
  }

  @Test
  void rejectOfADryRunMayReadMoreKeysThanFitInTheHeap() {
    loadRows("codes", List.of(List.of("1", "02134", "Boston")));
    loadRows(
        TABLE,
        IntStream.range(0, 90_000)
            .mapToObj(row -> List.of(row + "x".repeat(1_500), "02134", "Bostn"))
            .toList());
    client.getAdminClient().setRules(TABLE, "zip -> city from codes");
    PassClient passes = client.getPassClient();
    Pass dryRun =
        passes.repairTable(
            TABLE, PassOptions.newBuilder().setDryRun(true).setMaxRewriteShare(1).build());
    long decisionId =
        client
            .openTable(TABLE)
            .getReviewReader()
            .readDecisions(dryRun, 2)
            .iterator()
            .next()
            .getId();

    int number = passes.startReject(TABLE, dryRun.getNumber(), List.of(decisionId));

    assertThat(passes.awaitPass(TABLE, number, _ -> {}).getState()).isEqualTo(Pass.State.COMMITTED);
  }

  @Test
  void passRepairsAFewHundredGroupsOfLongCells() {
    var random = new Random(1);
    List<List<String>> rows = new ArrayList<>();
    for (int group = 0; group < 20_000; group++) {
      byte[] bytes = new byte[group % 100 == 7 ? 150_000 : 5];
      random.nextBytes(bytes);
      String city = HexFormat.of().formatHex(bytes);
      for (String cell : List.of("x" + city, city, city)) {
        rows.add(List.of("" + rows.size(), "" + group, cell));
      }
    }
    loadRows(TABLE, rows);
    client.getAdminClient().setRules(TABLE, "zip -> city");

    Pass pass =
        client
            .getPassClient()
            .repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());

    assertThat(pass.getAbortReason()).isEmpty();

    assertThat(client.getPassClient().verifyTable(TABLE, 0, _ -> {}).getViolations()).isZero();
  }

  @Test
  void groupSummaryBeyondTheBudgetAbortsOnlyThePass() {
    int columnCount = 28;
    var random = new Random(1);
    List<String> dependents =
        IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList();
    List<List<String>> rows = new ArrayList<>();
    for (int id = 0; id < 5; id++) {
      List<String> row = new ArrayList<>(List.of("" + id, "key"));
      for (int column = 0; column < columnCount; column++) {
        byte[] bytes = new byte[128 << 10];
        random.nextBytes(bytes);
        row.add(HexFormat.of().formatHex(bytes));
      }
      rows.add(row);
    }
    client
        .getLoader()
        .loadRows(
            LoadRequest.of(TABLE, List.of("id"), List.of()),
            new ListRowSource(
                Stream.concat(Stream.of("id", "zip"), dependents.stream()).toList(), rows),
            _ -> {});
    client.getAdminClient().setRules(TABLE, "zip -> " + String.join(", ", dependents));

    Pass pass = client.getPassClient().repairTable(TABLE, PassOptions.getDefaultInstance());

    assertThat(pass.getAbortReason()).contains("memory");
  }

  @ParameterizedTest
  @CsvSource({"1, 110, 1000000", "1, 30000, 4000", "3, 300, 1000000"})
  void passRepairsAGroupWhoseDistinctValuesExceedTheHeap(
      int nodeCount, int valueCount, int cellBytes, @TempDir Path clusterPath) throws IOException {
    if (nodeCount > 1) {
      stopNode();
      startCluster(clusterPath, nodeCount);
    }
    var random = new Random(1);
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < 9_000; row++) {
      rows.add(List.of("" + row, row < 11 ? "shared" : "" + row / 3, "Boston"));
    }
    byte[] bytes = new byte[cellBytes / 2];
    for (int row = 0; row < valueCount; row++) {
      random.nextBytes(bytes);
      rows.add(List.of("long" + row, "shared", HexFormat.of().formatHex(bytes)));
    }
    loadRows(TABLE, rows);
    client.getAdminClient().setRules(TABLE, "zip -> city");

    Pass pass =
        client
            .getPassClient()
            .repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(client.getPassClient().verifyTable(TABLE, 0, _ -> {}).getViolations()).isZero();
  }

  @Test
  void conditionThatAlternatesBetweenLargeCellsReadsEachOnce() {
    Table table = createTable(TABLE, 3);
    var random = new Random(1);
    List<Key> keys = IntStream.range(0, 60).mapToObj(row -> Key.of("p", "row" + row)).toList();
    for (Key key : keys) {
      byte[] bytes = new byte[400_000];
      random.nextBytes(bytes);
      String document = HexFormat.of().formatHex(bytes);
      table.put(key, Map.of("c0", document, "c1", document));
    }
    Filter condition =
        Filter.allOf(
            IntStream.range(0, 1_000)
                .mapToObj(index -> Filter.isNotNull("c" + index % 2))
                .toList());

    WriteResult result =
        table.writeAll(
            keys.stream()
                .map(key -> Mutation.update(key).set("c2", "closed").onlyIf(condition))
                .toList());

    assertThat(result.isApplied()).isTrue();
  }

  @Test
  void passWhoseSampleExceedsTheHeapCommits() {
    List<String> columns = IntStream.range(0, 400).mapToObj(index -> "c" + index).toList();
    String padding = "x".repeat(200);
    List<List<String>> rows =
        IntStream.range(0, 2_000)
            .mapToObj(row ->
                Stream.concat(
                        Stream.of("" + row, "" + row / 3, row % 3 == 0 ? "wrong" : "right"),
                        Stream.generate(() -> padding).limit(columns.size() - 3L))
                    .toList())
            .toList();
    client
        .getLoader()
        .loadRows(
            LoadRequest.of(TABLE, List.of("c0"), List.of()),
            new ListRowSource(columns, rows),
            _ -> {});
    client.getAdminClient().setRules(TABLE, "c1 -> c2");

    Pass pass =
        client
            .getPassClient()
            .repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(client.getPassClient().verifyTable(TABLE, 0, _ -> {}).getViolations()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 1000, 3", "1500, 600, 60"})
  void passRepairsAWideTableAfterAnUpsertOfAllCells(
      int dependentCount, int rowCount, int errorInterval) {
    List<String> columns = IntStream.range(0, 1_600).mapToObj(index -> "c" + index).toList();
    for (String prefix : List.of("old", "new")) {
      List<List<String>> rows = new ArrayList<>();
      for (int id = 0; id < rowCount; id++) {
        List<String> row = new ArrayList<>(Collections.nCopies(columns.size(), prefix + id / 10));
        row.set(0, "" + id);
        row.set(1, "key" + id / 10);
        if (id % errorInterval == 0) {
          row.set(2, prefix + "typo" + id);
        }
        rows.add(row);
      }
      client
          .getLoader()
          .loadRows(
              LoadRequest.of(TABLE, List.of("c0"), List.of()),
              new ListRowSource(columns, rows),
              _ -> {});
    }
    client
        .getAdminClient()
        .setRules(TABLE, "c1 -> " + String.join(", ", columns.subList(2, 2 + dependentCount)));

    Pass pass =
        client
            .getPassClient()
            .repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());

    assertThat(pass.getAbortReason()).isEmpty();
    assertThat(client.getPassClient().verifyTable(TABLE, 0, _ -> {}).getViolations()).isZero();
  }

  @Test
  void deletionOfAnExceptionDoesNotReadTheOthers() {
    int groupCount = 900;
    loadRows(
        "codes",
        IntStream.range(0, groupCount)
            .mapToObj(group -> List.of("" + group, "zip" + group, "City " + group))
            .toList());
    loadRows(
        TABLE,
        IntStream.range(0, 10 * groupCount)
            .mapToObj(
                row -> List.of(row + "x".repeat(12_000), "zip" + row / 10, "Town " + row / 10))
            .toList());
    client.getAdminClient().setRules(TABLE, "zip -> city from codes");
    PassClient passes = client.getPassClient();
    Pass repair = passes.repairTable(TABLE, PassOptions.newBuilder().setMaxRewriteShare(1).build());
    List<Long> ids = new ArrayList<>();
    client
        .openTable(TABLE)
        .getReviewReader()
        .readDecisions(repair, 2)
        .forEach(decision -> ids.add(decision.getId()));
    assertThat(
            passes
                .awaitPass(TABLE, passes.startReject(TABLE, repair.getNumber(), ids), _ -> {})
                .getState())
        .isEqualTo(Pass.State.COMMITTED);

    int number = passes.startExceptionDeletion(TABLE, ids.subList(0, 1));

    assertThat(passes.awaitPass(TABLE, number, _ -> {}).getState()).isEqualTo(Pass.State.COMMITTED);
    assertThatThrownBy(() -> passes.startExceptionDeletion(TABLE, ids))
        .hasMessageContaining("has no exception");
  }

  @Test
  void concurrentScansMayEachMergeAnUpsert() {
    List<String> names = IntStream.range(0, 12).mapToObj(index -> TABLE + index).toList();
    for (String padding : List.of("", "x".repeat(4_000))) {
      List<List<String>> rows =
          IntStream.range(0, 4_000)
              .mapToObj(row -> List.of("" + row, "02134", row + padding))
              .toList();
      names.forEach(name -> loadRows(name, rows));
    }

    List<CompletableFuture<Long>> counts =
        names.stream()
            .map(client::openTable)
            .map(table ->
                CompletableFuture.supplyAsync(
                    () -> table.count(Filter.ALL), Thread::startVirtualThread))
            .toList();

    assertThat(counts).map(CompletableFuture::join).containsOnly(4_000L);
  }

  @Test
  void manyTablesMayUndoAtOnce() {
    List<String> names = IntStream.range(0, 24).mapToObj(index -> TABLE + index).toList();
    List<List<String>> rows =
        IntStream.range(0, 1_200)
            .mapToObj(row ->
                List.of(
                    "" + row,
                    "" + row / 4,
                    row / 4 + (row % 4 == 0 ? "x".repeat(20_000) : " City")))
            .toList();
    PassClient passes = client.getPassClient();
    for (String name : names) {
      loadRows(name, rows);
      client.getAdminClient().setRules(name, "zip -> city");
      assertThat(
              passes
                  .repairTable(name, PassOptions.newBuilder().setMaxRewriteShare(1).build())
                  .getAbortReason())
          .isEmpty();
    }

    List<CompletableFuture<Pass>> undos =
        names.stream()
            .map(name ->
                CompletableFuture.supplyAsync(
                    () -> passes.awaitPass(name, passes.startUndo(name, 1), _ -> {}),
                    Thread::startVirtualThread))
            .toList();

    assertThat(undos).map(undo -> undo.join().getState()).containsOnly(Pass.State.COMMITTED);
  }

  private void loadRows(String table, List<List<String>> rows) {
    client
        .getLoader()
        .loadRows(
            LoadRequest.of(table, List.of("id"), List.of()),
            new ListRowSource(List.of("id", "zip", "city"), rows),
            _ -> {});
  }

  /**
   * Creates a table with the key (part, id) and {@code valueColumnCount} columns named c0, c1 and
   * so on.
   */
  @CanIgnoreReturnValue
  private Table createTable(String name, int valueColumnCount) {
    List<String> columns =
        Stream.concat(
                Stream.of("part", "id"),
                IntStream.range(0, valueColumnCount).mapToObj(index -> "c" + index))
            .toList();
    client
        .getAdminClient()
        .createTable(name, Schema.of(columns, List.of("part", "id"), List.of("part")));
    return client.openTable(name);
  }
}
