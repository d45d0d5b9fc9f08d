package dev.fdrepair.testkit.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.Retries;
import dev.fdrepair.testkit.read.ReadHistory.ColumnAddition;
import dev.fdrepair.testkit.read.ReadHistory.Increment;
import dev.fdrepair.testkit.read.ReadHistory.Read;
import dev.fdrepair.testkit.read.ReadHistory.TeamRow;
import dev.fdrepair.testkit.read.ReadHistory.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Produces a {@link ReadHistory}. It uses only the client's scheduler. */
public final class ReadWorkload {
  private static final int WRITER_COUNT = 3;
  private static final Duration MAX_WRITE_DELAY = Duration.ofMillis(60);
  private static final Duration MAX_READ_DELAY = Duration.ofMillis(300);
  private static final Duration MAX_OPERATION_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ADDED_COLUMN_COUNT = 20;
  private static final List<String> WRITTEN_TEAMS =
      ImmutableList.<String>builder()
          .addAll(TeamTable.FIXED_TEAMS)
          .add(TeamTable.LOADED_TEAM)
          .build();

  private final FdRepairClient client;
  private final Scheduler scheduler;
  private final String tableName;
  private final Table table;
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final Queue<Increment> increments = new ConcurrentLinkedQueue<>();
  private final Queue<ColumnAddition> columnAdditions = new ConcurrentLinkedQueue<>();
  private final Queue<Long> violationCounts = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private final AtomicLong tokenCount = new AtomicLong();

  /** The rows that the changes up to {@link #cursor} have given a follower, by owner and item. */
  private final Map<List<?>, Row> copiedRows = new LinkedHashMap<>();

  private ChangeCursor cursor;
  private int loadedRowCount = 1;
  private volatile boolean isStopping;

  private ReadWorkload(FdRepairClient client, String tableName) {
    this.client = client;
    this.tableName = tableName;
    scheduler = client.getEnvironment().scheduler();
    long startNanos = scheduler.getNanoTime();
    List<List<String>> rows = new ArrayList<>();
    TeamTable.FIXED_TEAMS.forEach(team ->
        rows.addAll(
            TeamTable.createRows(team, TeamTable.MEMBER_COUNT + 1, TeamTable.INITIAL_TOKEN)));
    rows.addAll(
        TeamTable.createRows(TeamTable.LOADED_TEAM, loadedRowCount, TeamTable.INITIAL_TOKEN));
    rows.addAll(TeamTable.createRows(TeamTable.COUNTER_TEAM, 1, TeamTable.INITIAL_TOKEN));
    loadRows(rows);
    WRITTEN_TEAMS.forEach(team ->
        writes.add(
            new Write(team, TeamTable.INITIAL_TOKEN, endInterval(startNanos), Outcome.APPLIED)));
    client.getAdminClient().setRules(tableName, TeamTable.RULES);
    table = client.openTable(tableName);
    cursor = table.fetchCursor();
    table.scan(Scan.ALL).toList().forEach(row -> copiedRows.put(getKeyCells(row), row));
  }

  /**
   * Creates the table, which needs a healthy cluster, and starts the requests.
   *
   * @param client has the role admin
   * @param pool if not null, sends SQL statements too
   */
  public static ReadWorkload start(
      FdRepairClient client, String tableName, long seed, @Nullable JdbcConnectionPool pool) {
    var workload = new ReadWorkload(client, tableName);
    var random = new SplittableRandom(seed);
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      workload.startLoop(random.split(), MAX_WRITE_DELAY, workload::writeTeam);
    }
    workload.startLoop(random.split(), MAX_READ_DELAY, workload::getManyKeys);
    workload.startLoop(random.split(), MAX_READ_DELAY, _ -> workload.readChanges());
    workload.startLoop(random.split(), MAX_READ_DELAY, workload::readCutInParts);
    workload.startLoop(random.split(), MAX_OPERATION_DELAY, _ -> workload.verifyTable());
    workload.startLoop(random.split(), MAX_OPERATION_DELAY, workload::runOperation);
    if (pool != null) {
      workload.startStatements(new JdbcTeamClient(pool, tableName), random);
    }
    return workload;
  }

  /** Returns what has been recorded so far. Only the result of {@link #finish} can be checked. */
  public ReadHistory getHistory() {
    return new ReadHistory(
        List.copyOf(writes),
        List.copyOf(reads),
        List.copyOf(increments),
        List.copyOf(columnAdditions),
        List.copyOf(violationCounts));
  }

  /** Whether a request has failed with an internal error, which {@link #finish} throws. */
  public boolean hasFailed() {
    return tasks.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  /** Awaits every response and scans the table, which needs an available cluster. */
  public ReadHistory finish() {
    isStopping = true;
    tasks.forEach(scheduler::await);
    var _ =
        Retries.retryRequest(
            scheduler,
            () -> recordRows("final scan", WRITTEN_TEAMS, () -> table.scan(Scan.ALL).toList()));
    return getHistory();
  }

  private void startStatements(JdbcTeamClient sql, SplittableRandom random) {
    startLoop(
        random.split(),
        MAX_WRITE_DELAY,
        choices -> {
          String team =
              choices.nextBoolean()
                  ? TeamTable.LOADED_TEAM
                  : chooseElement(choices, TeamTable.FIXED_TEAMS);
          recordWrite(team, token -> sql.updateTeam(team, token));
        });
    for (int writer = 0; writer < 2; writer++) {
      startLoop(
          random.split(),
          MAX_WRITE_DELAY,
          _ -> {
            var value = new AtomicLong();
            Outcome outcome = Outcome.runChange(() -> value.set(sql.incrementCounter()));
            increments.add(new Increment(outcome, value.get()));
          });
    }
    JdbcTeamClient.QUERIES.forEach((description, query) ->
        startLoop(
            random.split(),
            MAX_READ_DELAY,
            choices ->
                recordRead(
                    description,
                    WRITTEN_TEAMS,
                    () -> sql.runQuery(query, /* isInTransaction= */ choices.nextBoolean()))));
    startLoop(
        random.split(),
        MAX_READ_DELAY,
        _ -> recordRead("SQL splits", WRITTEN_TEAMS, sql::readSplits));
    startLoop(
        random.split(),
        MAX_READ_DELAY,
        choices -> {
          String team = chooseElement(choices, TeamTable.FIXED_TEAMS);
          recordRead(
              "SQL keys",
              List.of(team),
              () -> sql.readKeys(team, /* isInTransaction= */ choices.nextBoolean()));
        });
    startLoop(
        random.split(),
        MAX_WRITE_DELAY,
        _ ->
            recordWrite(
                TeamTable.LOADED_TEAM,
                token -> sql.updateTeamByKeys(TeamTable.LOADED_TEAM, token)));
  }

  /** A failed request other than a write constrains nothing. */
  private void startLoop(
      RandomGenerator random, Duration maxDelay, Consumer<RandomGenerator> iteration) {
    Runnable loop =
        () -> {
          while (!isStopping) {
            var _ = Outcome.runChange(() -> iteration.accept(random));
            scheduler.sleep(Duration.ofNanos(random.nextLong(maxDelay.toNanos())));
          }
        };
    tasks.add(scheduler.startTask("reads", Executors.callable(loop)));
  }

  private void writeTeam(RandomGenerator random) {
    String team = chooseElement(random, TeamTable.FIXED_TEAMS);
    int deletedItem = TeamTable.MEMBER_COUNT + random.nextInt(2);
    recordWrite(
        team,
        token ->
            table.writeAll(
                IntStream.range(0, TeamTable.MEMBER_COUNT + 2)
                    .mapToObj(item ->
                        item == deletedItem
                            ? Mutation.delete(TeamTable.createKey(team, item)).orSkip()
                            : Mutation.put(TeamTable.createKey(team, item))
                                .set(TeamTable.TEAM, team)
                                .set(TeamTable.TOKEN, token))
                    .toList()));
  }

  /** The keys of absent rows put the team's rows into different requests. */
  private void getManyKeys(RandomGenerator random) {
    String team = chooseElement(random, TeamTable.FIXED_TEAMS);
    List<Key> keys = new ArrayList<>(listKeys(team));
    keys.addAll(
        2,
        IntStream.range(0, RowLimits.MAX_KEYS_PER_REQUEST)
            .mapToObj(index -> Key.of(TeamTable.getOwner(team, 0), "absent-" + index))
            .toList());
    recordRows("getAll", List.of(team), () -> table.getAll(keys).values());
  }

  private void readCutInParts(RandomGenerator random) {
    String team = chooseElement(random, TeamTable.FIXED_TEAMS);
    recordRows(
        "gets of one cut",
        List.of(team),
        () -> {
          try (TableView version = table.pinVersion();
              TableView cut = version.openCut(Filter.ALL)) {
            List<Row> rows = new ArrayList<>();
            for (Key key : listKeys(team)) {
              scheduler.sleep(Duration.ofNanos(random.nextLong(MAX_WRITE_DELAY.toNanos())));
              cut.get(key).ifPresent(rows::add);
            }
            return rows;
          }
        });
  }

  private void readChanges() {
    recordRows(
        "copy by changes",
        WRITTEN_TEAMS,
        () -> {
          ChangeCursor nextCursor = table.fetchCursor();
          try (TableView version = table.pinVersion();
              ChangeScan changes = version.scanChanges(cursor)) {
            for (ChangeScan.Change change : Lists.newArrayList(changes)) {
              if (change.isDeleted()) {
                copiedRows.remove(getKeyCells(change.row()));
              } else {
                copiedRows.put(getKeyCells(change.row()), change.row());
              }
            }
          }
          cursor = nextCursor;
          return copiedRows.values();
        });
  }

  private void verifyTable() {
    violationCounts.add(client.getPassClient().verifyTable(tableName, 0, _ -> {}).getViolations());
  }

  private void runOperation(RandomGenerator random) {
    if (random.nextInt(3) > 0 || columnAdditions.size() == MAX_ADDED_COLUMN_COUNT) {
      int rowCount = ++loadedRowCount;
      recordWrite(
          TeamTable.LOADED_TEAM,
          token -> loadRows(TeamTable.createRows(TeamTable.LOADED_TEAM, rowCount, token)));
      return;
    }
    long startNanos = scheduler.getNanoTime();
    client.getAdminClient().addColumns(tableName, List.of("added_" + tokenCount.incrementAndGet()));
    columnAdditions.add(new ColumnAddition(endInterval(startNanos)));
  }

  private void loadRows(List<List<String>> rows) {
    var request =
        LoadRequest.of(
            tableName, List.of(TeamTable.OWNER, TeamTable.ITEM), List.of(TeamTable.OWNER));
    var _ =
        client.getLoader().loadRows(request, new ListRowSource(TeamTable.COLUMNS, rows), _ -> {});
  }

  private void recordWrite(String team, Consumer<String> tokenWriter) {
    String token = "t" + tokenCount.incrementAndGet();
    long startNanos = scheduler.getNanoTime();
    Outcome outcome = Outcome.runChange(() -> tokenWriter.accept(token));
    writes.add(new Write(team, token, endInterval(startNanos), outcome));
  }

  @CanIgnoreReturnValue
  private Read recordRows(
      String description, List<String> teams, Supplier<Collection<Row>> reader) {
    return recordRead(
        description,
        teams,
        () ->
            new JdbcTeamClient.Rows(
                reader.get().stream()
                    .map(row ->
                        new TeamRow(
                            requireNonNull(row.getText(TeamTable.TEAM)),
                            requireNonNull(row.getText(TeamTable.TOKEN)),
                            List.of()))
                    .toList(),
                0));
  }

  @CanIgnoreReturnValue
  private Read recordRead(
      String description, List<String> teams, Supplier<JdbcTeamClient.Rows> reader) {
    long startNanos = scheduler.getNanoTime();
    JdbcTeamClient.Rows result = reader.get();
    var read =
        new Read(description, endInterval(startNanos), teams, result.rows(), result.columnCount());
    reads.add(read);
    return read;
  }

  private static List<Key> listKeys(String team) {
    return IntStream.range(0, TeamTable.MEMBER_COUNT + 2)
        .mapToObj(item -> TeamTable.createKey(team, item))
        .toList();
  }

  private static List<?> getKeyCells(Row row) {
    return row.values().subList(0, 2);
  }

  private static <T> T chooseElement(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Interval endInterval(long startNanos) {
    return new Interval(startNanos, scheduler.getNanoTime());
  }
}
