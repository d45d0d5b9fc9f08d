package dev.fdrepair.testkit.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client against real nodes in the simulator. */
class RowApiTest {
  private static final Schema SCHEMA =
      Schema.of(
          List.of("policy", "claim", "city", "amount"),
          List.of("policy", "claim"),
          List.of("policy"));
  private static final Key FIRST = Key.of("P1", "1");
  private static final Key SECOND = Key.of("P1", "2");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 100);
  private final FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
  private final Table table =
      client.openTable(client.getAdminClient().createTable("claims", SCHEMA));

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void putWritesOnlyTheNamedCellsAndDistinguishesNullFromEmpty() {
    table.put(FIRST, Map.of("city", ""));
    assertThat(table.get(FIRST).orElseThrow().toMap().values())
        .containsExactly("P1", "1", "", null);
    table.put(FIRST, Map.of("amount", "7"));
    assertThat(table.get(FIRST, "amount", "city").orElseThrow().toMap().values())
        .containsExactly("7", "");
    table.write(Mutation.put(FIRST).set("city", null));
    assertThat(getCity(FIRST)).isNull();
  }

  @Test
  void conditionalWritesApplyOnlyIfTheirConditionHolds() {
    assertThat(table.write(Mutation.update(FIRST).set("city", "Salem"))).isFalse();
    assertThat(table.write(Mutation.insert(FIRST).set("city", "Boston"))).isTrue();
    assertThat(table.write(Mutation.insert(FIRST).set("city", "Salem"))).isFalse();
    assertThat(table.write(Mutation.delete(FIRST).onlyIf(Filter.equalTo("city", "Salem"))))
        .isFalse();
    assertThat(
            table.write(
                Mutation.update(FIRST)
                    .set("city", "Lynn")
                    .onlyIf(Filter.equalTo("city", "Boston"))))
        .isTrue();
    assertThat(getCity(FIRST)).isEqualTo("Lynn");
    assertThat(table.delete(FIRST)).isTrue();
    assertThat(table.delete(FIRST)).isFalse();
    assertThat(table.get(FIRST)).isEmpty();
  }

  @Test
  void anAtomicWriteAppliesCompletelyOrNotAtAll() {
    Mutation insert = Mutation.insert(FIRST).set("city", "Boston");
    assertThat(table.writeAll(List.of(insert, Mutation.delete(SECOND))))
        .isEqualTo(new WriteResult(false, List.of(1)));
    assertThat(table.count(Filter.ALL)).isZero();

    Mutation update =
        Mutation.update(FIRST)
            .set("city", "Lynn")
            .onlyIf(Filter.equalTo("city", "Boston").and(Filter.equalTo("claim", "1")));
    assertThat(table.writeAll(List.of(insert, Mutation.delete(SECOND).orSkip(), update)))
        .isEqualTo(new WriteResult(true, List.of(1)));
    assertThat(getCity(FIRST)).isEqualTo("Lynn");
  }

  @Test
  void refusesTextWithAnUnpairedSurrogate() {
    String text = "a" + Character.MIN_HIGH_SURROGATE;
    client.getAdminClient().createTable("a?", SCHEMA);

    assertFails(ErrorCode.INVALID_INPUT, () -> table.put(Key.of(text, "1"), Map.of()));
    assertFails(ErrorCode.INVALID_INPUT, () -> table.put(FIRST, Map.of("city", text)));
    assertFails(ErrorCode.INVALID_INPUT, () -> table.count(Filter.equalTo("city", text)));
    assertFails(ErrorCode.INVALID_INPUT, () -> client.getAdminClient().dropTable(text));
    assertThat(table.count(Filter.ALL)).isZero();
  }

  @Test
  void refusesBytesThatAreNotUtf8() {
    Value latin1 = Value.wrap("Müller".getBytes(StandardCharsets.ISO_8859_1));
    RowSource source =
        new RowSource() {
          @Override
          public List<String> getColumnNames() {
            return SCHEMA.getKeyNames();
          }

          @Override
          public int getSplitCount() {
            return 1;
          }

          @Override
          public void readSplit(int split, RowSink sink) {
            sink.addRow(latin1.getBytes(), new int[] {0, 0}, new int[] {1, latin1.getLength()}, 1);
          }
        };

    assertFails(
        ErrorCode.INVALID_INPUT, () -> table.put(new Key(List.of(latin1, latin1)), Map.of()));
    assertFails(
        ErrorCode.INVALID_INPUT, () -> table.write(Mutation.put(FIRST).setValue("city", latin1)));
    assertFails(
        ErrorCode.INVALID_INPUT,
        () ->
            client
                .getLoader()
                .loadRows(LoadRequest.of("claims", List.of(), List.of()), source, _ -> {}));
    assertThat(table.count(Filter.ALL)).isZero();
  }

  @Test
  void asynchronousReadUsesItsArgumentsAsTheyWereAtTheCall() {
    table.put(FIRST, Map.of("city", "Boston"));
    List<Key> keys = new ArrayList<>(List.of(FIRST));
    List<String> columns = new ArrayList<>(List.of("city"));

    CompletableFuture<Map<Key, Row>> rows = table.getAllAsync(keys, columns);
    keys.clear();
    columns.clear();

    assertThat(client.getEnvironment().scheduler().await(rows).values())
        .map(Row::toMap)
        .containsExactly(Map.of("city", "Boston"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller.", "rows."})
  void readsEndAtTheirTimeout(String delayedMethodPrefix) {
    Table handle = table.withTimeout(Duration.ofSeconds(1));
    simulation
        .getNetwork()
        .setRequestDelays(
            method -> Duration.ofMinutes(method.startsWith(delayedMethodPrefix) ? 5 : 0));

    for (ThrowingCallable read :
        List.<ThrowingCallable>of(
            () -> handle.getAll(List.of(FIRST)),
            () -> handle.count(Filter.ALL),
            () -> handle.scan(Scan.ALL).toList())) {
      long startNanos = simulation.getNanoTime();
      assertFails(ErrorCode.UNAVAILABLE, read);
      assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
          .isLessThan(Duration.ofMillis(1_100));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {36_500L * 86_400, Long.MAX_VALUE})
  void veryLongTimeoutDoesNotOverflow(long seconds) {
    Table handle = table.withTimeout(Duration.ofSeconds(seconds));

    handle.put(FIRST, Map.of("city", "Boston"));

    assertThat(handle.count(Filter.ALL)).isOne();
    assertThat(
            client
                .getPassClient()
                .withReadTimeout(Duration.ofSeconds(seconds))
                .listPasses("claims")
                .getPassesList())
        .isEmpty();
  }

  @Test
  void refusesInvalidWritesAndChangesNothing() {
    assertFails(
        ErrorCode.INVALID_INPUT,
        () ->
            table.writeAll(
                IntStream.range(0, 20)
                    .mapToObj(index ->
                        Mutation.put(Key.of("P" + index, "1"))
                            .set(index == 19 ? "claim" : "city", "2"))
                    .toList()));
    assertFails(ErrorCode.INVALID_INPUT, () -> table.put(Key.of("P1"), Map.of()));
    assertFails(ErrorCode.INVALID_INPUT, () -> table.put(FIRST, Map.of("claim", "2")));
    assertFails(
        ErrorCode.INVALID_INPUT,
        () ->
            table.write(Mutation.put(FIRST).onlyIf(Filter.atLeast("amount", "many").asNumeric())));
    assertFails(ErrorCode.UNKNOWN_COLUMN, () -> table.put(FIRST, Map.of("town", "Lynn")));
    assertFails(
        ErrorCode.LIMIT_EXCEEDED,
        () -> table.put(FIRST, Map.of("city", "x".repeat(RowLimits.MAX_CELL_BYTES + 1))));
    assertFails(
        ErrorCode.LIMIT_EXCEEDED,
        () ->
            table.writeAll(
                Collections.nCopies(
                    4, Mutation.put(FIRST).set("city", "x".repeat(RowLimits.MAX_CELL_BYTES)))));
    assertFails(
        ErrorCode.LIMIT_EXCEEDED,
        () ->
            table.writeAll(
                Collections.nCopies(RowLimits.MAX_MUTATIONS_PER_WRITE + 1, Mutation.put(FIRST))));
    assertThat(table.count(Filter.ALL)).isZero();
  }

  @Test
  void refusesAWriteAtOnceIfTooManyArePending() {
    for (int i = 0; i < RowLimits.MAX_PENDING_WRITES; i++) {
      assertThat(table.writeAsync(Mutation.put(FIRST))).isNotDone();
    }
    assertThat(
            FdRepairException.from(table.writeAsync(Mutation.put(FIRST)).exceptionNow()).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void filtersFollowTheNullRulesOfSql() {
    loadClaims(12, "Boston");
    table.write(Mutation.update(Key.of("P3", "1")).set("city", null));
    table.put(Key.of("P4", "1"), Map.of("city", "Lynn", "amount", "unknown"));
    table.delete(Key.of("P11", "1"));

    assertThat(findPolicies(Filter.notEqualTo("city", "Boston"))).containsExactly("P4");
    assertThat(findPolicies(Filter.isNull("city").or(Filter.in("amount", List.of("5", "11")))))
        .containsExactly("P3", "P5");
    assertThat(findPolicies(Filter.greaterThan("amount", "8"))).containsExactly("P4", "P9");
    assertThat(findPolicies(Filter.atMost("amount", "8.0").asNumeric().negate()))
        .containsExactly("P10", "P9");
    assertThat(findPolicies(Filter.NONE)).isEmpty();
    assertThat(table.count(Filter.isNotNull("city"))).isEqualTo(10);
  }

  @Test
  void partitionPruningLosesNoRow() {
    loadClaims(30, "Boston");
    assertThat(
            findPolicies(
                Filter.in("policy", List.of("P1", "P2", "P2")).and(Filter.isNotNull("city"))))
        .containsExactly("P1", "P2");
    assertThat(findPolicies(Filter.equalTo("policy", "P1").or(Filter.equalTo("policy", "P7"))))
        .containsExactly("P1", "P7");
    assertThat(findPolicies(Filter.equalTo("policy", "P1").or(Filter.isNotNull("city"))))
        .hasSize(30);
    assertThat(findPolicies(Filter.notEqualTo("policy", "P1"))).hasSize(29);
  }

  @Test
  void aScanOfManyPagesReturnsEachRowOnceAndObeysItsLimit() {
    loadLargeClaims();
    assertThat(table.scan(Scan.ALL).toList())
        .allSatisfy(row -> assertThat(row.getText("city")).startsWith(row.getText("amount") + "x"))
        .extracting(row -> row.getText("policy"))
        .hasSize(600)
        .doesNotHaveDuplicates();
    assertThat(table.scan(Scan.ALL.withLimit(150)).toList()).hasSize(150);
  }

  @Test
  void aScanReturnsEachRowOnceIfItsNodeDies() {
    loadLargeClaims();
    try (RowCursor cursor = table.scan(Scan.ALL.withColumns(List.of("city")))) {
      assertThat(cursor.iterator()).hasNext();
      cluster.getProcess(client.getControllerClient().getRouter().getPresumedLeader(0)).kill();
      assertThat(cursor.toList())
          .hasSize(600)
          .doesNotHaveDuplicates()
          .allMatch(row -> row.values().size() == 1);
    }
  }

  @Test
  void anInterruptedScanFailsInsteadOfReturningPartOfAnAtomicWrite() {
    loadLargeClaims();
    try (TableView view = table.pinVersion();
        RowCursor cursor = view.scanShard(0, Scan.ALL)) {
      table.writeAll(
          cursor.stream()
              .limit(2)
              .map(row -> Mutation.delete(Key.of(row.getText(0), row.getText(1))))
              .toList());
      cluster.getProcess(client.getControllerClient().getRouter().getPresumedLeader(0)).kill();
      assertFails(ErrorCode.UNAVAILABLE, cursor::toList);
    }
    assertThat(table.scan(Scan.ALL).toList()).hasSize(598);
  }

  @Test
  void anInterruptedScanResumesAfterWritesThatChangeOneRow() {
    loadLargeClaims();
    try (TableView view = table.pinVersion();
        RowCursor cursor = view.scanShard(0, Scan.ALL)) {
      int rowCount = view.scanShard(0, Scan.ALL).toList().size();
      List<Key> keys =
          cursor.stream().limit(2).map(row -> Key.of(row.getText(0), row.getText(1))).toList();
      Mutation update = Mutation.update(keys.getFirst()).set("amount", "7");
      table.writeAll(List.of(update, Mutation.insert(keys.getFirst()).orSkip()));
      table.writeAll(List.of(update, update, Mutation.insert(keys.getLast()).orSkip()));
      assertThat(table.writeAll(List.of(update, Mutation.insert(keys.getLast()))).isApplied())
          .isFalse();
      cluster.getProcess(client.getControllerClient().getRouter().getPresumedLeader(0)).kill();

      assertThat(cursor.toList()).hasSize(rowCount - keys.size());
    }
  }

  @Test
  void aScanThatStallsAfterItsFirstPageEndsAtItsTimeout() {
    loadLargeClaims();
    try (TableView view = table.withTimeout(Duration.ofSeconds(1)).pinVersion();
        RowCursor cursor = view.scanShard(0, Scan.ALL)) {
      assertThat(cursor.iterator().hasNext()).isTrue();
      simulation
          .getNetwork()
          .setRequestDelays(method -> Duration.ofMinutes(method.startsWith("rows.") ? 5 : 0));
      long startNanos = simulation.getNanoTime();

      assertFails(ErrorCode.UNAVAILABLE, cursor::toList);
      assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
          .isLessThan(Duration.ofMillis(1_100));
    }
  }

  @Test
  void anInterruptedPinIsNotRenewed() {
    Environment environment = client.getEnvironment();
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (_, method, arguments) -> {
              if (method.getName().equals("await")) {
                throw FdRepairException.from(new InterruptedException());
              }
              return method.invoke(environment.scheduler(), arguments);
            });
    Table interrupted =
        FdRepairClient.create(
                new Environment(
                    scheduler, environment.disk(), environment.random(), environment.memory()),
                client.getTransport(),
                client.getControllerClient())
            .openTable(table.getDescriptor());
    TableView closedView = table.pinVersion();
    closedView.close();

    assertFails(ErrorCode.ABORTED, interrupted::pinVersion);
    loadClaims(10, "Boston");
    simulation.runFor(ControllerClient.PIN_LEASE_DURATION.multipliedBy(3));

    assertFails(ErrorCode.VERSION_EXPIRED, () -> closedView.get(FIRST));
  }

  @Test
  void aPinnedVersionOutlivesLaterLoadsUntilItIsClosed() {
    loadClaims(10, "Boston");
    TableView view = table.pinVersion();
    loadClaims(20, "Lynn");
    simulation.runFor(ControllerClient.PIN_LEASE_DURATION.multipliedBy(3));

    assertThat(view.count(Filter.equalTo("city", "Boston"))).isEqualTo(10);
    assertThat(view.getAll(List.of(FIRST, Key.of("P15", "1")))).containsOnlyKeys(FIRST);
    assertFails(ErrorCode.VERSION_EXPIRED, () -> view.writeAll(List.of(Mutation.delete(FIRST))));
    assertThat(getCity(FIRST)).isEqualTo("Lynn");

    view.close();
    simulation.runFor(ControllerClient.PIN_LEASE_DURATION.multipliedBy(3));
    assertFails(ErrorCode.VERSION_EXPIRED, () -> view.get(FIRST));
  }

  @Test
  void aRowsRewritesSpanItsCommittedPassesButNoDryRun() {
    loadClaims(10, "Boston");
    table.put(FIRST, Map.of("city", "Bostn"));
    client.getAdminClient().setRules("claims", "claim -> city");
    PassClient passes = client.getPassClient();
    int dryRun =
        passes.repairTable("claims", PassOptions.newBuilder().setDryRun(true).build()).getNumber();
    int repair = passes.repairTable("claims", PassOptions.getDefaultInstance()).getNumber();
    int undo = passes.awaitPass("claims", passes.startUndo("claims", repair), _ -> {}).getNumber();

    assertThat(table.getRewriteLog().readPass(dryRun))
        .extracting(RewriteEntry::key)
        .containsExactly(FIRST);
    assertThat(table.getRewriteLog().findRewrites(FIRST))
        .extracting(entry -> entry.pass() + " " + entry.newValue())
        .containsExactly(repair + " Boston", undo + " Bostn");
  }

  @Test
  void aHandleDoesNotReachALaterTableOfTheSameName() {
    client.getAdminClient().dropTable("claims");
    client.getAdminClient().createTable("claims", SCHEMA);
    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> table.put(FIRST, Map.of()));
    assertFails(ErrorCode.TABLE_NOT_FOUND, () -> table.count(Filter.ALL));
  }

  private @Nullable String getCity(Key key) {
    return table.get(key).orElseThrow().getText("city");
  }

  private List<String> findPolicies(Filter filter) {
    return table.scan(Scan.ALL.withColumns(List.of("policy")).withFilter(filter)).toList().stream()
        .map(row -> requireNonNull(row.getText(0)))
        .sorted()
        .toList();
  }

  /** The cells are distinct, because a page holds a repeated cell only once. */
  private void loadLargeClaims() {
    loadClaims(600, index -> index + "x".repeat(40_000));
  }

  private void loadClaims(int rowCount, String city) {
    loadClaims(rowCount, _ -> city);
  }

  private void loadClaims(int rowCount, IntFunction<String> cities) {
    List<List<String>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                index -> List.of("P" + index, "1", cities.apply(index), Integer.toString(index)))
            .toList();
    var _ =
        client
            .getLoader()
            .loadRows(
                LoadRequest.of("claims", List.of(), List.of()),
                new ListRowSource(SCHEMA.columnNames(), rows),
                _ -> {});
  }

  private static void assertFails(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
