package dev.fdrepair.testkit.history;

import com.google.common.collect.Streams;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.OperationRecord.Aborted;
import dev.fdrepair.testkit.history.OperationRecord.CommittedPass;
import dev.fdrepair.testkit.history.OperationRecord.LogLine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs loads, passes, dry runs, undos and resolves, one at a time, and records each. After a failed
 * request it finds out what happened before it continues, so every operation has a known outcome.
 * One task uses it.
 */
final class OperationDriver {
  private static final long PASS_TIMEOUT_MILLIS = 120_000;

  /** Short enough that a pass that meets a fault aborts. */
  private static final long SHORT_PASS_TIMEOUT_MILLIS = 1_500;

  private static final int MAX_ABORT_DELAY_MILLIS = 100;
  private static final int NO_PASS = 0;

  private final FdRepairClient client;
  private final Scheduler scheduler;
  private final PassClient passes;
  private final Table table;
  private final String tableName;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;
  private final boolean resolvesGroups;
  private int lastLoadNumber;
  private int loadCount;
  private int lastPassNumber;
  private int undoablePassNumber = NO_PASS;
  private boolean hasDirtyWitnessRows;
  private volatile boolean isLoading;

  OperationDriver(
      FdRepairClient client,
      Table table,
      HistoryRecorder recorder,
      RandomGenerator random,
      boolean resolvesGroups) {
    this.resolvesGroups = resolvesGroups;
    this.client = client;
    this.scheduler = client.getEnvironment().scheduler();
    this.passes = client.getPassClient();
    this.table = table;
    this.tableName = table.getDescriptor().getName();
    this.recorder = recorder;
    this.random = random;
    this.lastLoadNumber = retryRequest(this::readLoadNumber);
  }

  /** Creates the table with its rule and its initial rows. */
  static Table createTable(FdRepairClient client, HistoryTable table) {
    client
        .getAdminClient()
        .createTable(
            table.name(),
            Schema.of(
                List.of(HistoryTable.ID, HistoryTable.ZIP, HistoryTable.CITY, HistoryTable.NOTE),
                List.of(HistoryTable.ID),
                List.of()));
    client.getAdminClient().setRules(table.name(), HistoryTable.RULES);
    loadRows(
        client,
        table.name(),
        IntStream.range(0, table.getRowCount()),
        HistoryTable::getCorrectCity);
    return client.openTable(table.name());
  }

  /** Runs an operation, usually one that changes the witness rows. */
  void runOperation() {
    if (resolvesGroups && random.nextInt(3) == 0) {
      String zip = HistoryTable.getZip(random.nextInt(recorder.getTable().getRowCount()));
      runPass(() ->
          passes.startResolve(
              tableName, "zip -> city", List.of(zip), "resolved-" + lastPassNumber));
    } else if (hasDirtyWitnessRows || random.nextInt(5) == 0) {
      runPass(this::startRepair);
    } else if (undoablePassNumber != NO_PASS && random.nextBoolean()) {
      runPass(() -> passes.startUndo(tableName, undoablePassNumber));
    } else {
      isLoading = true;
      runLoad();
      isLoading = false;
    }
  }

  /** Whether a load is running. Any thread may call this. */
  boolean isLoading() {
    return isLoading;
  }

  private void runLoad() {
    String city = "load-" + loadCount++;
    long startNanos = recorder.getElapsedNanos();
    try {
      loadRows(
          client,
          tableName,
          IntStream.range(0, recorder.getTable().getRowCount()).filter(HistoryTable::isLoaded),
          _ -> city);
    } catch (FdRepairException failure) {
      if (retryRequest(this::readLoadNumberUnderLock) == lastLoadNumber) {
        recorder.addOperation(
            new Aborted(recorder.endInterval(startNanos), city + ": " + failure.getMessage()));
        return;
      }
    }
    recorder.addOperation(new OperationRecord.Load(recorder.endInterval(startNanos), city));
    lastLoadNumber++;
    undoablePassNumber = NO_PASS;
    hasDirtyWitnessRows = true;
  }

  /** Obtaining the table's lock proves that every earlier operation has been decided. */
  private int readLoadNumberUnderLock() {
    try (var _ = client.getAdminClient().beginLoad(tableName)) {
      return readLoadNumber();
    }
  }

  private int readLoadNumber() {
    return client.getAdminClient().getLoadHistory(tableName, "").getLastNumber();
  }

  private int startRepair() {
    var options =
        PassOptions.newBuilder()
            .setMaxRewriteShare(1)
            .setFull(random.nextBoolean())
            .putTuning("balance", Boolean.toString(lastPassNumber % 2 == 0))
            .setTimeoutMillis(PASS_TIMEOUT_MILLIS);
    return switch (random.nextInt(8)) {
      case 0 ->
          passes.startApply(
              tableName,
              passes.repairTable(tableName, options.setDryRun(true).build()).getNumber());
      case 1 ->
          passes.startRepair(
              tableName,
              options.setRequireAllNodes(true).setTimeoutMillis(SHORT_PASS_TIMEOUT_MILLIS).build());
      case 2 -> startAndAbortRepair(options.build());
      default -> passes.startRepair(tableName, options.build());
    };
  }

  private int startAndAbortRepair(PassOptions options) {
    int passNumber = passes.startRepair(tableName, options);
    scheduler.sleep(Duration.ofMillis(random.nextInt(MAX_ABORT_DELAY_MILLIS)));
    var _ = passes.abortPass(tableName);
    return passNumber;
  }

  private void runPass(Supplier<Integer> starter) {
    long startNanos = recorder.getElapsedNanos();
    try {
      lastPassNumber = starter.get();
    } catch (FdRepairException failure) {
      int passCount =
          retryRequest(() -> passes.listPasses(tableName)).getPassesList().stream()
              .mapToInt(Pass::getNumber)
              .max()
              .orElse(NO_PASS);
      if (passCount == lastPassNumber) {
        recorder.addOperation(
            new Aborted(
                recorder.endInterval(startNanos), "a pass did not start: " + failure.getMessage()));
        return;
      }
      lastPassNumber = passCount;
    }
    Pass pass = retryRequest(this::awaitLastPass);
    recordPass(pass, recorder.endInterval(startNanos));
  }

  /** Throws the failure of the poll itself, so that only a transient one is retried. */
  private Pass awaitLastPass() {
    try {
      return passes.awaitPass(tableName, lastPassNumber, _ -> {});
    } catch (FdRepairException failure) {
      throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
              && failure.getCause() instanceof FdRepairException cause
          ? cause
          : failure;
    }
  }

  private void recordPass(Pass pass, Interval interval) {
    int number = pass.getNumber();
    if (pass.getState() != Pass.State.COMMITTED) {
      recorder.addOperation(new Aborted(interval, "pass " + number + ": " + pass.getAbortReason()));
      return;
    }
    PassKind kind = PassKind.of(pass);
    boolean isUndo = kind == PassKind.UNDO;
    Resolution resolution = pass.getResolution();
    recorder.addOperation(
        new CommittedPass(
            interval,
            number,
            isUndo,
            retryRequest(() -> scanView(table.openBeforePass(number))),
            retryRequest(() -> scanView(table.openAfterPass(number))),
            retryRequest(() -> readLog(number)),
            kind == PassKind.RESOLVE
                ? Map.of(resolution.getKey(0), resolution.getValue())
                : Map.of()));
    undoablePassNumber = kind == PassKind.REPAIR ? number : NO_PASS;
    if (kind != PassKind.RESOLVE) {
      hasDirtyWitnessRows = isUndo;
    }
  }

  private List<RowState> scanView(TableView view) {
    return recorder.listAllStates(JavaHistoryClient.decodeRows(view.scan(Scan.ALL).toList()));
  }

  private Map<Integer, LogLine> readLog(int passNumber) {
    return Streams.stream(table.getRewriteLog().readPass(passNumber))
        .collect(
            Collectors.toMap(
                entry -> Integer.valueOf(entry.key().values().getFirst().toString()),
                entry ->
                    new LogLine(
                        table.getSchema().getColumnName(entry.column()),
                        Objects.toString(entry.oldValue(), null),
                        Objects.toString(entry.newValue(), null),
                        entry.superseded())));
  }

  private <T> T retryRequest(Supplier<T> request) {
    return Retries.retryRequest(scheduler, request);
  }

  private static void loadRows(
      FdRepairClient client, String tableName, IntStream rows, IntFunction<String> cities) {
    var source =
        new ListRowSource(
            List.of(HistoryTable.ID, HistoryTable.ZIP, HistoryTable.CITY),
            rows.mapToObj(row ->
                    List.of(Integer.toString(row), HistoryTable.getZip(row), cities.apply(row)))
                .toList());
    var _ =
        client
            .getLoader()
            .loadRows(LoadRequest.of(tableName, List.of(), List.of()), source, _ -> {});
  }
}
