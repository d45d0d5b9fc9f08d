package dev.fdrepair.testkit.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.Interval;
import dev.fdrepair.testkit.history.JdbcConnectionPool;
import dev.fdrepair.testkit.history.ListRowSource;
import dev.fdrepair.testkit.history.Outcome;
import dev.fdrepair.testkit.history.Retries;
import dev.fdrepair.testkit.transaction.TransactionHistory.Cells;
import dev.fdrepair.testkit.transaction.TransactionHistory.Read;
import dev.fdrepair.testkit.transaction.TransactionHistory.Scope;
import dev.fdrepair.testkit.transaction.TransactionHistory.TokenLookup;
import dev.fdrepair.testkit.transaction.TransactionHistory.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces a {@link TransactionHistory}. It uses only the client's scheduler. */
public final class TransactionWorkload {
  private static final int WRITER_COUNT = 4;
  private static final int MAX_ACCOUNTS_PER_TRANSACTION = 4;
  private static final int ZIP_COUNT = 3;
  private static final Duration MAX_REQUEST_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_SCAN_DELAY = Duration.ofMillis(800);
  private static final Duration MAX_OPERATION_DELAY = Duration.ofMillis(1_500);
  private static final int RECENT_TOKEN_COUNT = 8;
  private static final Duration PASS_TIMEOUT = Duration.ofMinutes(2);

  private final FdRepairClient client;
  private final Scheduler scheduler;
  private final String tableName;
  private final Table table;
  private final List<TransactionClient> clients;
  private final Queue<Transaction> transactions = new ConcurrentLinkedQueue<>();
  private final Queue<TokenLookup> lookups = new ConcurrentLinkedQueue<>();
  private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private final AtomicLong tokenCount = new AtomicLong();
  private volatile boolean isStopping;

  private TransactionWorkload(
      FdRepairClient client, String tableName, @Nullable JdbcConnectionPool pool) {
    this.client = client;
    this.tableName = tableName;
    scheduler = client.getEnvironment().scheduler();
    loadAccounts(
        AccountTable.COLUMNS,
        index -> List.of("zip-" + index % ZIP_COUNT, "city", AccountTable.INITIAL_TOKEN, "load"));
    client.getAdminClient().setRules(tableName, AccountTable.RULES);
    client.getAdminClient().createIndex(tableName, AccountTable.TOKEN, tableName + "_token");
    table = client.openTable(tableName);
    var javaClient = new JavaTransactionClient(table);
    clients =
        pool == null
            ? List.of(javaClient)
            : List.of(javaClient, new JdbcTransactionClient(pool, tableName));
  }

  /**
   * Creates the table, which needs a healthy cluster, and starts the requests.
   *
   * @param client has the role admin
   * @param pool if not null, sends half of the transactions and reads
   */
  public static TransactionWorkload start(
      FdRepairClient client, String tableName, long seed, @Nullable JdbcConnectionPool pool) {
    var workload = new TransactionWorkload(client, tableName, pool);
    var random = new SplittableRandom(seed);
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      workload.startLoop(random.split(), MAX_REQUEST_DELAY, workload::runTransaction);
    }
    workload.startLoop(random.split(), MAX_REQUEST_DELAY, workload::lookUpAccounts);
    workload.startLoop(random.split(), MAX_REQUEST_DELAY.dividedBy(2), workload::lookUpToken);
    workload.startLoop(random.split(), MAX_SCAN_DELAY, workload::scanRows);
    workload.startLoop(random.split(), MAX_SCAN_DELAY, workload::readChanges);
    workload.startLoop(random.split(), MAX_OPERATION_DELAY, workload::runOperation);
    return workload;
  }

  /** Awaits every response and scans the table, which needs an available cluster. */
  public TransactionHistory finish() {
    isStopping = true;
    tasks.forEach(scheduler::await);
    var _ =
        Retries.retryRequest(
            scheduler, () -> recordRead("final scan", Scope.TABLE, clients.getFirst()::scanRows));
    return new TransactionHistory(
        List.copyOf(transactions), List.copyOf(reads), List.copyOf(lookups));
  }

  /** A failed request other than a commit constrains nothing. */
  private void startLoop(
      RandomGenerator random, Duration maxDelay, Consumer<RandomGenerator> iteration) {
    Runnable loop =
        () -> {
          while (!isStopping) {
            var _ = Outcome.runChange(() -> iteration.accept(random));
            scheduler.sleep(Duration.ofNanos(random.nextLong(maxDelay.toNanos())));
          }
        };
    tasks.add(scheduler.startTask("transactions", Executors.callable(loop)));
  }

  private void runTransaction(RandomGenerator random) {
    TransactionClient rowClient = selectClient(random);
    // The first accounts are much busier than the others.
    List<String> accounts =
        random
            .doubles(random.nextInt(MAX_ACCOUNTS_PER_TRANSACTION) + 1L)
            .mapToObj(draw ->
                AccountTable.ACCOUNTS.get((int) (draw * draw * AccountTable.ACCOUNTS.size())))
            .distinct()
            .toList();
    Map<String, Cells> rows =
        recordRead("read by key", Scope.KEYS, () -> rowClient.readAccounts(accounts));
    Map<String, String> expectedTokens =
        Maps.toMap(accounts, account -> requireNonNull(rows.get(account)).token());
    String token = "t" + tokenCount.incrementAndGet();
    long startNanos = scheduler.getNanoTime();
    var isMatched = new AtomicBoolean(true);
    Outcome outcome =
        Outcome.runChange(() -> isMatched.set(rowClient.commitTransaction(token, expectedTokens)));
    transactions.add(
        new Transaction(
            token,
            expectedTokens,
            endInterval(startNanos),
            isMatched.get() ? outcome : Outcome.REFUSED));
  }

  private void lookUpAccounts(RandomGenerator random) {
    recordRead(
        "lookup",
        Scope.KEYS,
        () ->
            selectClient(random).lookUpRows(AccountTable.ZIP, "zip-" + random.nextInt(ZIP_COUNT)));
  }

  /** Prefers the transactions that are running. */
  private void lookUpToken(RandomGenerator random) {
    long number =
        tokenCount.get()
            + 1
            - random.nextLong(random.nextBoolean() ? RECENT_TOKEN_COUNT : tokenCount.get() + 1);
    String token = "t" + number;
    long startNanos = scheduler.getNanoTime();
    Map<String, Cells> rows = selectClient(random).lookUpRows(AccountTable.TOKEN, token);
    lookups.add(new TokenLookup(token, endInterval(startNanos), rows.keySet()));
  }

  private void scanRows(RandomGenerator random) {
    recordRead("scan", Scope.TABLE, selectClient(random)::scanRows);
  }

  private void readChanges(RandomGenerator random) {
    ChangeCursor cursor = table.fetchCursor();
    scheduler.sleep(Duration.ofNanos(random.nextLong(MAX_REQUEST_DELAY.toNanos())));
    recordRead(
        "read of changes",
        Scope.CHANGES,
        () -> {
          try (TableView view = table.pinVersion();
              ChangeScan changes = view.scanChanges(cursor)) {
            return JavaTransactionClient.decodeRows(
                Streams.stream(changes)
                    .filter(change -> !change.isDeleted())
                    .map(ChangeScan.Change::row)
                    .toList());
          }
        });
  }

  private void runOperation(RandomGenerator random) {
    if (random.nextInt(3) == 0) {
      String source = "load-" + tokenCount.incrementAndGet();
      loadAccounts(List.of(AccountTable.ID, AccountTable.SOURCE), _ -> List.of(source));
      return;
    }
    long startNanos = scheduler.getNanoTime();
    var options =
        PassOptions.newBuilder().setMaxRewriteShare(1).setTimeoutMillis(PASS_TIMEOUT.toMillis());
    Pass pass = client.getPassClient().repairTable(tableName, options.build());
    Interval interval = endInterval(startNanos);
    if (pass.getState() == Pass.State.COMMITTED) {
      List<Row> rows = table.openBeforePass(pass.getNumber()).scan(Scan.ALL).toList();
      reads.add(
          new Read("pass snapshot", Scope.TABLE, interval, JavaTransactionClient.decodeRows(rows)));
    }
  }

  /** {@code cells} returns those after the key, for the index of an account. */
  private void loadAccounts(List<String> columns, IntFunction<List<String>> cells) {
    List<List<String>> rows =
        IntStream.range(0, AccountTable.ACCOUNTS.size())
            .mapToObj(index ->
                Stream.concat(
                        Stream.of(AccountTable.ACCOUNTS.get(index)), cells.apply(index).stream())
                    .toList())
            .toList();
    var _ =
        client
            .getLoader()
            .loadRows(
                LoadRequest.of(tableName, List.of(AccountTable.ID), List.of()),
                new ListRowSource(columns, rows),
                _ -> {});
  }

  @CanIgnoreReturnValue
  private Map<String, Cells> recordRead(
      String description, Scope scope, Supplier<Map<String, Cells>> reader) {
    long startNanos = scheduler.getNanoTime();
    Map<String, Cells> rows = reader.get();
    reads.add(new Read(description, scope, endInterval(startNanos), rows));
    return rows;
  }

  private TransactionClient selectClient(RandomGenerator random) {
    return clients.get(random.nextInt(clients.size()));
  }

  private Interval endInterval(long startNanos) {
    return new Interval(startNanos, scheduler.getNanoTime());
  }
}
