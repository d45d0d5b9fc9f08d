package dev.fdrepair.sql.session;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.sql.copy.Spool;
import dev.fdrepair.sql.fragment.FragmentExecutor;
import dev.fdrepair.sql.plan.Planner;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RelationName;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.type.Datum;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One authenticated connection. Its client has the node's privileges, so every statement that
 * writes must call {@link #checkWriteAccess}.
 */
public final class Session implements AutoCloseable {
  /** A statement that is its own transaction is repeated this long after conflicts. */
  private static final Duration CONFLICT_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_BACKOFF_MILLIS = 100;

  /** The errors that a dropped table's id or schema can cause. Each precedes any write. */
  private static final ImmutableSet<SqlState> STALE_TABLE_STATES =
      Sets.immutableEnumSet(
          SqlState.UNDEFINED_TABLE,
          SqlState.UNDEFINED_COLUMN,
          SqlState.AMBIGUOUS_COLUMN,
          SqlState.DUPLICATE_COLUMN,
          SqlState.SYNTAX_ERROR,
          SqlState.NOT_NULL_VIOLATION,
          SqlState.INVALID_COLUMN_REFERENCE,
          SqlState.CARDINALITY_VIOLATION,
          SqlState.GROUPING_ERROR,
          SqlState.FEATURE_NOT_SUPPORTED);

  /** The table caches of 100 sessions then take a tenth of the heap. */
  private static final int TABLE_CACHE_HEAP_DIVISOR = 1_000;

  private static final Duration TABLE_CHECK_TIMEOUT = Duration.ofSeconds(1);

  private final FragmentExecutor executor;
  private final FdRepairClient client;
  private final Path spoolDirectory;
  private final Role role;
  private final Settings initialSettings;
  private final Cancellation cancellation = new Cancellation();
  private final Transaction transaction;
  private final NamedObjects<PreparedStatement> statements;
  private final NamedObjects<Portal> portals;
  private final SessionMemory memory;
  private final List<String> pendingNotices = new ArrayList<>();

  /** Keeps the controller off the path of row requests. The shards refuse a dropped table's id. */
  private final SequencedMap<String, OpenTable> tablesByName = new LinkedHashMap<>();

  private long tableCacheHitCount;

  /** Whether the running statement has taken a table from the cache, and can still be repeated. */
  private boolean usesCachedTable;

  /** The tables that the running statement has opened. */
  private final List<OpenTable> statementTables = new ArrayList<>();

  /** Those of the statement's tables whose columns a shard or the controller has confirmed. */
  private final Set<Long> confirmedTableIds = new HashSet<>();

  /** Lists the reads of the running statement. */
  private Supplier<List<Relation>> readLister = List::of;

  /** The value of now() for all planners of the running statement. */
  private Supplier<Instant> statementTime = Instant::now;

  private @Nullable StatementCut statementCut;
  private int processId;

  public Session(
      FragmentExecutor executor,
      Path spoolDirectory,
      Role role,
      Settings initialSettings,
      MemoryAccount account) {
    this.memory = new SessionMemory(account);
    this.statements = NamedObjects.forStatements(memory);
    this.portals = NamedObjects.forPortals(memory);
    this.executor = executor;
    this.client = executor.client();
    this.spoolDirectory = spoolDirectory;
    this.role = role;
    this.initialSettings = initialSettings;
    this.transaction = new Transaction(client, cancellation, initialSettings);
  }

  FragmentExecutor getExecutor() {
    return executor;
  }

  /** Sets the first half of the cancel key, which pg_backend_pid returns. */
  public void setProcessId(int newProcessId) {
    processId = newProcessId;
  }

  int getProcessId() {
    return processId;
  }

  public Planner createPlanner(List<Datum> arguments) {
    return new Planner(new StatementContext(this, statementTime), arguments, false);
  }

  /** Returns a planner that reads no row. */
  public Planner createDescriber(List<Datum> arguments) {
    return new Planner(new StatementContext(this, statementTime), arguments, true);
  }

  public FdRepairClient getClient() {
    return client;
  }

  /** Queues {@code notices} for the end of the batch, unless client_min_messages excludes them. */
  public void addNotices(List<String> notices) {
    String level = transaction.getSettings().getValue(Setting.CLIENT_MIN_MESSAGES);
    if (!level.equalsIgnoreCase("warning") && !level.equalsIgnoreCase("error")) {
      pendingNotices.addAll(notices);
    }
  }

  public List<String> drainNotices() {
    List<String> notices = List.copyOf(pendingNotices);
    pendingNotices.clear();
    return notices;
  }

  public SessionMemory getMemory() {
    return memory;
  }

  /** Releases what only the current message needed. */
  public void endMessage() {
    memory.endMessage(transaction.estimateHeapBytes());
    if (!statementTables.isEmpty()) {
      statementTables.clear();
      trimTableCache();
    }
  }

  private void trimTableCache() {
    long remainingBytes =
        client.getEnvironment().memory().getHeapBytes() / TABLE_CACHE_HEAP_DIVISOR;
    for (Iterator<OpenTable> tables = tablesByName.reversed().values().iterator();
        tables.hasNext(); ) {
      remainingBytes -= tables.next().estimateHeapBytes();
      if (remainingBytes < 0) {
        tables.remove();
      }
    }
  }

  public Role getRole() {
    return role;
  }

  public Settings getInitialSettings() {
    return initialSettings;
  }

  public Cancellation getCancellation() {
    return cancellation;
  }

  public Transaction getTransaction() {
    return transaction;
  }

  public NamedObjects<PreparedStatement> getStatements() {
    return statements;
  }

  public NamedObjects<Portal> getPortals() {
    return portals;
  }

  public void checkWriteAccess(String command, Role requiredRole) {
    if (!role.includes(requiredRole)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: %s requires the role %s",
          command,
          requiredRole.getUserName());
    }
    if (transaction.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction",
          command);
    }
    transaction.getWrites().checkNoOperation();
  }

  public OpenTable openTable(RelationName name) {
    transaction.getWrites().checkNoOperation();
    OpenTable usedTable = transaction.findUsedTable(name.getTableName());
    statementTables.add(usedTable != null ? usedTable : openCachedTable(name));
    return statementTables.getLast();
  }

  private OpenTable openCachedTable(RelationName name) {
    OpenTable cachedTable = tablesByName.get(name.getTableName());
    // A table that this statement has opened itself is as current as the statement needs.
    if (cachedTable != null && !statementTables.contains(cachedTable)) {
      if (cachedTable.table().hasAddedColumns()) {
        tablesByName.remove(name.getTableName());
      } else {
        tableCacheHitCount++;
        usesCachedTable = true;
      }
    }
    return tablesByName.computeIfAbsent(
        name.getTableName(),
        table ->
            new OpenTable(client.openTable(table).withResultMemory(memory::getMessageAccount)));
  }

  public void clearTableCache() {
    tablesByName.clear();
  }

  Relation openReader(OpenTable table) {
    return createReader(table);
  }

  /**
   * Opens the rows for a statement that changes them only if the cells that it read are unchanged.
   */
  public Relation openWriteTarget(OpenTable table) {
    return createReader(table).markAsWriteTarget();
  }

  /**
   * Like {@link #openWriteTarget}, for a statement that reads the rows of {@code keys} one by one.
   * They are fetched now, so they have all or nothing of each write.
   */
  public PrefetchedRows prefetchWriteTarget(OpenTable table, List<Key> keys) {
    TableReader fetcher = createReader(table).markAsWriteTarget();
    try {
      if (hasStatementCut()) {
        fetcher.retainVersion();
      }
      Map<Key, Row> storedRows = fetcher.fetchRows(keys);
      return new PrefetchedRows(
          createReader(table).withStoredRows(storedRows),
          createWriter(table).selectExistingKeys(keys, storedRows));
    } finally {
      fetcher.close();
    }
  }

  private TableReader createReader(OpenTable table) {
    return new TableReader(
        transaction, table, () -> checkCachedColumns(table), this::acquireCut, memory);
  }

  /** Returns {@code columns} of the row with {@code key}, as the transaction sees it. */
  public RowStream readRow(OpenTable table, Key key, List<Integer> columns) {
    TableReader reader = createReader(table);
    try {
      return reader.readKeys(List.of(key), columns);
    } finally {
      reader.close();
    }
  }

  /** Returns the running statement's cut, with the caller as a further user. */
  StatementCut acquireCut() {
    StatementCut cut = openStatementCut();
    cut.addUser();
    return cut;
  }

  /** Makes all further reads of the running statement see one state of its tables. */
  public void retainCut() {
    var _ = openStatementCut();
  }

  boolean hasStatementCut() {
    return statementCut != null;
  }

  private StatementCut openStatementCut() {
    if (statementCut == null) {
      statementCut = StatementCut.open(transaction, readLister.get());
    }
    return statementCut;
  }

  private void releaseCut() {
    if (statementCut != null) {
      statementCut.removeUser();
      statementCut = null;
    }
  }

  /** Has the statement repeated if its read has shown that the cached table lacks a column. */
  private void checkCachedColumns(OpenTable table) {
    if (mayBeStale(table)) {
      if (table.table().hasAddedColumns()) {
        throw createStaleTableError(table);
      }
      confirmedTableIds.add(table.getId());
    }
  }

  /**
   * Asks the controller about the cached tables that the statement has not read, because its result
   * and the rest of the transaction have their columns.
   */
  private void confirmUnreadTables() {
    for (OpenTable table : statementTables) {
      if (mayBeStale(table)
          && confirmedTableIds.add(table.getId())
          && client
              .getAdminClient()
              .findTable(table.getName())
              .filter(table::matchesDescriptor)
              .isEmpty()) {
        throw createStaleTableError(table);
      }
    }
  }

  /** Whether {@code table} may be from the cache, and the transaction is not yet bound to it. */
  private boolean mayBeStale(OpenTable table) {
    return usesCachedTable && transaction.findUsedTable(table.getName()) == null;
  }

  private static SqlException createStaleTableError(OpenTable table) {
    return new SqlException(
        SqlState.UNDEFINED_COLUMN, "columns were added to \"%s\"", table.getName());
  }

  /**
   * Runs a write that may read first. If it is the whole transaction, commits it, and repeats it
   * after a conflict with another write or a new table version.
   */
  public <T> T runAtomically(Supplier<T> write) {
    if (!transaction.isSingleStatement()) {
      int writeCount = transaction.getWrites().size();
      T result = write.get();
      if (transaction.getWrites().size() == writeCount) {
        transaction.recordSkippedChange();
      }
      return result;
    }
    transaction.markAsAtomicWriteStatement();
    Scheduler scheduler = client.getEnvironment().scheduler();
    long deadlineNanos = scheduler.getNanoTime() + CONFLICT_TIMEOUT.toNanos();
    long initialBytes = memory.getMessageAccount().getReservedBytes();
    for (int attempt = 1; ; attempt++) {
      try {
        T result = write.get();
        transaction.commitStatement();
        return result;
      } catch (SqlException | FdRepairException failure) {
        releaseCut();
        transaction.discardStatement();
        boolean isConflict =
            failure instanceof WriteConflictException
                || (failure instanceof FdRepairException cause
                    && cause.getCode() == ErrorCode.VERSION_EXPIRED);
        if (!isConflict || scheduler.getNanoTime() > deadlineNanos) {
          throw failure;
        }
        memory.getMessageAccount().forceResizeTo(initialBytes);
        scheduler.sleep(
            Duration.ofMillis(
                client
                    .getEnvironment()
                    .random()
                    .nextInt(Math.min(2 * attempt, MAX_BACKOFF_MILLIS))));
      }
    }
  }

  /** See {@link TableWriter#createDuplicateKeyError}. */
  public SqlException createDuplicateKeyError(OpenTable table, RowChange insertion) {
    return createWriter(table).createDuplicateKeyError(insertion);
  }

  /** Notes a change whose condition the statement has found not to hold. */
  public void addSkippedChange(OpenTable table, RowChange change) {
    transaction.getSkippedChanges().addChange(table, change);
  }

  /** Adds a change to the transaction whose condition the statement has found to hold. */
  public void addCheckedChange(OpenTable table, RowChange change) {
    transaction.getWrites().addChange(table, change);
  }

  /** Returns a new set of those of {@code keys} whose rows exist for the transaction. */
  public Set<Key> findExistingKeys(OpenTable table, List<Key> keys) {
    return createWriter(table).findExistingKeys(keys);
  }

  /** Makes {@code changes} in the transaction, and returns the number whose conditions held. */
  public int changeRows(ChangeSet changes) {
    var writer = createWriter(changes.getTable());
    if (!transaction.isSingleStatement()) {
      return writer.bufferChanges(changes.getChanges(), mayBeStale(changes.getTable()));
    }
    cancellation.beginWrite();
    return writer.writeChanges(changes.getChanges());
  }

  private TableWriter createWriter(OpenTable table) {
    return new TableWriter(
        transaction,
        table,
        Optional.ofNullable(statementCut).flatMap(cut -> cut.findView(table)).orElse(null),
        () -> checkCachedColumns(table));
  }

  /** Returns an empty spool that lasts until the transaction ends. */
  public Spool createSpool() {
    var spool = new Spool(spoolDirectory);
    transaction.addEndAction(spool::close);
    return spool;
  }

  public void commit() {
    closePortals();
    transaction.commit();
  }

  public void rollBack() {
    closePortals();
    transaction.rollBack();
  }

  /** Also closes the cursors that were opened after the savepoint, which show discarded writes. */
  public void rollBackToSavepoint(String name) {
    long sequence = transaction.rollBackToSavepoint(name);
    portals.removeIf(portal -> portal.hasStartedAfterSavepoint(sequence));
  }

  /** Commits the implicit transaction, if there is one. */
  public void endBatch() {
    if (transaction.getState() == Transaction.State.IMPLICIT) {
      commit();
    }
  }

  public void failTransaction() {
    clearTableCache();
    if (transaction.getState() == Transaction.State.IMPLICIT) {
      rollBack();
    } else {
      transaction.markAsFailed();
    }
  }

  @Override
  public void close() {
    rollBack();
  }

  /** A description reaches no shard, so the controller must confirm a cached table. */
  List<Field> describeResult(Statement statement, List<Datum> arguments) {
    if (!(statement instanceof Query)) {
      return List.of();
    }
    long initialHitCount = tableCacheHitCount;
    Supplier<List<Field>> describer =
        () -> statement.describeResult(this, createDescriber(arguments));
    List<Field> fields = retryIfTableIsStale(describer);
    if (tableCacheHitCount == initialHitCount
        || statementTables.stream().noneMatch(this::isKnownToBeStale)) {
      return fields;
    }
    clearTableCache();
    return describer.get();
  }

  /** Returns the types that the statement gives to its untyped parameters, by index. */
  Map<Integer, SqlType> inferParameterTypes(Statement statement, List<Datum> arguments) {
    return retryIfTableIsStale(() -> {
      Planner planner = createDescriber(arguments);
      var _ = statement.describeResult(this, planner);
      return planner.getParameterTypes();
    });
  }

  /** False if the controller does not answer, because row requests work without it. */
  private boolean isKnownToBeStale(OpenTable table) {
    TableName name = TableName.newBuilder().setName(table.getName()).build();
    var response =
        client
            .getControllerClient()
            .callLeader(ControllerMethods.GET_TABLE, name, TABLE_CHECK_TIMEOUT);
    try {
      return !table.matchesDescriptor(client.getEnvironment().scheduler().await(response));
    } catch (FdRepairException failure) {
      return failure.getCode() == ErrorCode.TABLE_NOT_FOUND;
    }
  }

  Result executeStatement(Statement statement, List<Datum> arguments, ResultCheck check) {
    if (transaction.estimateHeapBytes() > 0 && !statement.isAllowedInFailedTransaction()) {
      memory.admitTransactionGrowth();
    }
    statementTime = Suppliers.memoize(() -> Instant.now().truncatedTo(ChronoUnit.MICROS));
    Result result =
        retryIfTransactionIsFull(
            () -> retryIfTableIsStale(() -> attemptStatement(statement, arguments, check)));
    statementTables.forEach(transaction::addUsedTable);
    return result;
  }

  /**
   * Repeats a statement of a divisible batch in a new transaction if it exceeds the current one.
   */
  private Result retryIfTransactionIsFull(Supplier<Result> statement) {
    int initialWriteCount = transaction.getWrites().size();
    int initialSkippedCount = transaction.getSkippedChanges().size();
    try {
      return statement.get();
    } catch (TransactionLimitException failure) {
      if (initialWriteCount == 0 || !transaction.isBatchDivisible()) {
        throw failure;
      }
      transaction.getWrites().truncate(initialWriteCount);
      transaction.getSkippedChanges().truncate(initialSkippedCount);
      transaction.commitEarlierStatements();
      return statement.get();
    }
  }

  /** A subquery can run before the later tables are bound, so only a description has them all. */
  private Result attemptStatement(Statement statement, List<Datum> arguments, ResultCheck check) {
    readLister =
        () -> {
          Planner planner = createDescriber(arguments);
          statement.bindReads(this, planner);
          return planner.listReads();
        };
    confirmedTableIds.clear();
    Result result = null;
    try {
      result = statement.execute(this, arguments, check);
      if (!transaction.isAtomicWriteStatement()) {
        confirmUnreadTables();
      }
      return result;
    } catch (RuntimeException failure) {
      if (result != null) {
        result.closeRows();
      }
      throw failure;
    } finally {
      readLister = List::of;
      releaseCut();
    }
  }

  private void closePortals() {
    portals.clear();
    memory.getMessageAccount().releasePriority();
  }

  /**
   * Repeats an action that took a table from the cache and may have failed because another session
   * has replaced or altered that table. A table that the transaction has already used is never
   * reopened. COMMIT, which discards the pending writes when it fails, opens no table and is
   * therefore never repeated.
   */
  private <T> T retryIfTableIsStale(Supplier<T> action) {
    long initialHitCount = tableCacheHitCount;
    int initialWriteCount = transaction.getWrites().size();
    int initialSkippedCount = transaction.getSkippedChanges().size();
    statementTables.clear();
    try {
      return action.get();
    } catch (SqlException | FdRepairException failure) {
      boolean isStaleTableState =
          STALE_TABLE_STATES.contains(SqlException.from(failure).getState());
      if (isStaleTableState) {
        statementTables.stream()
            .filter(table -> transaction.findUsedTable(table.getName()) != null)
            .forEach(transaction::fetchCurrentTable);
      }
      if (tableCacheHitCount == initialHitCount || !isStaleTableState) {
        throw failure;
      }
      transaction.getWrites().truncate(initialWriteCount);
      transaction.getSkippedChanges().truncate(initialSkippedCount);
      clearTableCache();
      statementTables.clear();
      usesCachedTable = false;
      return action.get();
    } finally {
      usesCachedTable = false;
    }
  }
}
