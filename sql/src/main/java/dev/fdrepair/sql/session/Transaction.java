package dev.fdrepair.sql.session;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.WriteBatch;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A session's current transaction. Outside BEGIN it is implicit and lasts for one batch: a Query
 * message, or the messages up to a Sync. Its writes are pending until the commit, unless a
 * statement is the whole transaction.
 */
public final class Transaction {
  public static final String READ_ONLY_PARAMETER = "transaction_read_only";

  private static final int MAX_SAVEPOINTS = 10_000;
  private static final long SAVEPOINT_OVERHEAD_BYTES = 128;

  /** The states that ReadyForQuery reports. */
  public enum State {
    IMPLICIT,
    /** After BEGIN. */
    EXPLICIT,
    /** After an error in an explicit transaction, until a rollback. */
    FAILED
  }

  /** {@code totalBytes} is the heap of this savepoint and all earlier ones. */
  private record Savepoint(
      String name,
      long sequence,
      int writeCount,
      int skippedChangeCount,
      boolean hasSkippedChange,
      Settings settings,
      Settings sessionSettings,
      boolean isReadOnly,
      long totalBytes) {}

  private final AdminClient admin;
  private final Cancellation cancellation;
  private final ReadVersions versions = new ReadVersions();
  private final PendingWrites writes = new PendingWrites();
  private final SkippedChanges skippedChanges = new SkippedChanges(writes, versions);
  private final BatchProgress batchProgress = new BatchProgress();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<Runnable> endActions = new ArrayList<>();

  /** What each name means until the transaction ends, whatever other sessions drop or create. */
  private final Map<String, OpenTable> usedTablesByName = new HashMap<>();

  /** The cursor that precedes the first splits of each table. */
  private final Map<Long, ChangeCursor> splitCursorsByTableId = new HashMap<>();

  private State state = State.IMPLICIT;
  private Settings committedSettings;
  private Settings settings;

  /** Like {@link #settings}, without those of SET LOCAL. */
  private Settings sessionSettings;

  private boolean isReadOnly;
  private boolean isAtEndOfBatch;

  /** Whether the running statement commits by itself, although its batch has others. */
  private boolean commitsAlone;

  /** Whether the batch is one transaction only as far as it fits in one. */
  private boolean isBatchDivisible;

  /** Whether the running statement is a write that was the whole transaction when it began. */
  private boolean isAtomicWriteStatement;

  private boolean hasSkippedChange;
  private long savepointSequence;

  Transaction(FdRepairClient client, Cancellation cancellation, Settings settings) {
    this.admin = client.getAdminClient();
    this.cancellation = cancellation;

    this.committedSettings = settings;
    this.settings = settings;
    this.sessionSettings = settings;
    this.isReadOnly = settings.isEnabled(Setting.DEFAULT_TRANSACTION_READ_ONLY);
  }

  public State getState() {
    return state;
  }

  public Settings getSettings() {
    return settings;
  }

  public void resetSettings(Settings newSettings) {
    settings = newSettings;
    sessionSettings = newSettings;
  }

  /** A setting that {@code isLocal} lasts until the transaction ends. */
  public void assignSetting(Setting setting, String value, boolean isLocal) {
    settings = settings.withValue(setting, value);
    if (!isLocal) {
      sessionSettings = sessionSettings.withValue(setting, value);
    }
  }

  public boolean isReadOnly() {
    return isReadOnly;
  }

  public void setReadOnly(boolean newIsReadOnly) {
    isReadOnly = newIsReadOnly;
  }

  /**
   * {@code canReportPartialBatch} says whether the driver can report a part of this batch as
   * committed.
   */
  public void beginStatement(boolean isLastOfBatch, boolean canReportPartialBatch) {
    isAtEndOfBatch = isLastOfBatch;
    boolean isAtomic = settings.isEnabled(Setting.ATOMIC_BATCHES);
    commitsAlone = !isAtomic && canReportPartialBatch;
    isBatchDivisible = !isAtomic && !canReportPartialBatch && state == State.IMPLICIT;
    batchProgress.beginStatement();
    isAtomicWriteStatement = false;
    if (commitsAlone && state == State.IMPLICIT) {
      commit();
    }
  }

  public BatchProgress getBatchProgress() {
    return batchProgress;
  }

  public void begin() {
    state = State.EXPLICIT;
  }

  public void checkExplicit(String command) {
    if (state == State.IMPLICIT) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "%s can only be used in transaction blocks", command);
    }
  }

  public void addSavepoint(String name) {
    checkExplicit("SAVEPOINT");
    RowLimits.checkLimit("the number of savepoints", savepoints.size() + 1L, MAX_SAVEPOINTS);
    savepoints.add(
        new Savepoint(
            name,
            ++savepointSequence,
            writes.size(),
            skippedChanges.size(),
            hasSkippedChange,
            settings,
            sessionSettings,
            isReadOnly,
            getSavepointBytes() + SAVEPOINT_OVERHEAD_BYTES + 2L * name.length()));
  }

  public void releaseSavepoint(String name) {
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  /** Returns the sequence number of the savepoint. */
  long rollBackToSavepoint(String name) {
    savepoints.subList(findSavepoint(name) + 1, savepoints.size()).clear();
    Savepoint savepoint = savepoints.getLast();
    writes.truncate(savepoint.writeCount());
    skippedChanges.truncate(savepoint.skippedChangeCount());
    hasSkippedChange = savepoint.hasSkippedChange();
    settings = savepoint.settings();
    sessionSettings = savepoint.sessionSettings();
    isReadOnly = savepoint.isReadOnly();
    state = State.EXPLICIT;
    return savepoint.sequence();
  }

  /** Returns the sequence number of the latest savepoint, even if that has been released. */
  long getSavepointSequence() {
    return savepointSequence;
  }

  /** Runs a COPY, CREATE TABLE or DROP TABLE when the transaction commits. */
  public void submitOperation(Runnable operation) {
    if (isBatchDivisible) {
      commitEarlierStatements();
      cancellation.beginWrite();
      operation.run();
      batchProgress.recordRunningStatement();
    } else if (isSingleStatement()) {
      cancellation.beginWrite();
      operation.run();
    } else {
      writes.setOperation(() -> {
        usedTablesByName.values().forEach(this::checkCurrent);
        operation.run();
      });
    }
  }

  /**
   * Like {@link #submitOperation(Runnable)}, for a change of {@code table}. The operation must pass
   * its argument to the controller, which checks it in the command that takes the table's lock.
   */
  public void submitOperation(TableDescriptor table, Consumer<ExpectedTable> operation) {
    ExpectedTable expectedTable = versions.getExpectedTable(table.getTableId());
    submitOperation(() -> {
      try {
        operation.accept(expectedTable);
      } catch (FdRepairException failure) {
        throw SqlException.translateMissingTable(failure, table.getName());
      }
    });
  }

  /** Whether the running statement is the whole transaction. */
  public boolean isSingleStatement() {
    return state == State.IMPLICIT
        && (isAtEndOfBatch || commitsAlone)
        && writes.size() == 0
        && skippedChanges.size() == 0
        && versions.isEmpty();
  }

  long estimateHeapBytes() {
    return writes.estimateHeapBytes()
        + skippedChanges.estimateHeapBytes()
        + getSavepointBytes()
        + usedTablesByName.values().stream().mapToLong(OpenTable::estimateHeapBytes).sum();
  }

  PendingWrites getWrites() {
    return writes;
  }

  SkippedChanges getSkippedChanges() {
    return skippedChanges;
  }

  ReadVersions getVersions() {
    return versions;
  }

  /** Pins a version of {@code table} for the running statement, which must close the view. */
  TableView openView(OpenTable table) {
    return versions.openView(table, settings.isEnabled(Setting.PIN_VERSION));
  }

  /**
   * Whether a write may depend on the running statement's reads, and so requires their versions.
   */
  boolean recordsVersions() {
    return isAtomicWriteStatement || !isSingleStatement();
  }

  /**
   * Whether a read of one row of {@code table} needs no pinned version. If that row {@code
   * isWriteTarget}, the shard checks its cells again in the write.
   */
  boolean allowsLiveRead(OpenTable table, boolean isWriteTarget) {
    return (isWriteTarget ? isSingleStatement() : !recordsVersions())
        || (versions.findFirstView(table).isPresent() && !keepsVersion(table));
  }

  boolean isAtomicWriteStatement() {
    return isAtomicWriteStatement;
  }

  void markAsAtomicWriteStatement() {
    isAtomicWriteStatement = true;
  }

  /** Whether all further reads of {@code table} must have one version. */
  boolean keepsVersion(OpenTable table) {
    return !isSingleStatement()
        && (versions.findPinnedView(table).isPresent() || settings.isEnabled(Setting.PIN_VERSION));
  }

  /**
   * Runs before {@code table} is divided into splits, which can be read until the transaction ends.
   */
  void retainCursor(OpenTable table) {
    splitCursorsByTableId.put(table.getId(), fetchCursor(table));
  }

  /** Returns a cursor that follows no change that a read of the transaction's splits could lack. */
  ChangeCursor fetchCursor(OpenTable table) {
    ChangeCursor splitCursor = splitCursorsByTableId.get(table.getId());
    return splitCursor != null ? splitCursor : table.table().fetchCursor();
  }

  @Nullable OpenTable findUsedTable(String name) {
    return usedTablesByName.get(name);
  }

  void addUsedTable(OpenTable table) {
    usedTablesByName.put(table.getName(), table);
  }

  /** A statement that has changed no row requires the versions that were read, as a write does. */
  void recordSkippedChange() {
    hasSkippedChange = true;
  }

  void checkAccepts(Statement statement) {
    if (state == State.FAILED && !statement.isAllowedInFailedTransaction()) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void addEndAction(Runnable action) {
    endActions.add(action);
  }

  void markAsFailed() {
    state = State.FAILED;
  }

  boolean isBatchDivisible() {
    return isBatchDivisible;
  }

  /** Ends a transaction of a divisible batch before the running statement. */
  void commitEarlierStatements() {
    boolean hasWrites = writes.size() > 0;
    commitStatement();
    usedTablesByName.clear();
    if (hasWrites) {
      committedSettings = sessionSettings;
      batchProgress.recordEarlierStatements();
    }
  }

  /** Commits the writes of a statement that is the whole transaction, and keeps its settings. */
  void commitStatement() {
    if (writes.size() > 0) {
      cancellation.beginWrite();
      writes.commit(this::writeMutations);
    }
    discardStatement();
  }

  void discardStatement() {
    writes.truncate(0);
    skippedChanges.truncate(0);
    versions.releaseAll();
    hasSkippedChange = false;
  }

  /** Ends the transaction, also if its writes fail. */
  void commit() {
    try {
      if (writes.size() == 0 && hasSkippedChange && !versions.isEmpty()) {
        usedTablesByName.values().forEach(this::checkCurrent);
      }
      commitStatement();
      committedSettings = sessionSettings;
    } finally {
      rollBack();
    }
  }

  void rollBack() {
    discardStatement();
    usedTablesByName.clear();
    splitCursorsByTableId.clear();
    savepoints.clear();
    endActions.forEach(Runnable::run);
    endActions.clear();
    state = State.IMPLICIT;
    resetSettings(committedSettings);
    isReadOnly = settings.isEnabled(Setting.DEFAULT_TRANSACTION_READ_ONLY);
  }

  /** Writes that may depend on the rows of a version require that it is still current. */
  private WriteResult writeMutations(List<ChangeSet> changeSets) {
    skippedChanges.confirmChanges();
    var batch = new WriteBatch();
    for (ChangeSet changes : changeSets) {
      OpenTable table = changes.getTable();
      versions
          .findFirstView(table)
          .ifPresentOrElse(
              view -> batch.addAll(view, changes.toMutations()),
              () -> batch.addAll(table.table(), changes.toMutations()));
    }
    usedTablesByName.values().stream()
        .filter(table -> writes.getChangesByKey(table).isEmpty())
        .forEach(this::checkCurrent);
    try {
      return batch.commit();
    } catch (FdRepairException failure) {
      throw SqlException.translateMissingTable(
          failure,
          changeSets.stream()
              .map(changes -> changes.getTable().getName())
              .collect(Collectors.joining("\" or \"")));
    }
  }

  /** Throws if {@code table} has been dropped, or has a later version than the first one read. */
  void checkCurrent(OpenTable table) {
    versions.getExpectedTable(table.getId()).checkVersion(fetchCurrentTable(table));
  }

  /** Returns {@code table} with its current version, or throws if it has been dropped. */
  @CanIgnoreReturnValue
  TableDescriptor fetchCurrentTable(OpenTable table) {
    return admin
        .findTable(table.getName())
        .filter(found -> found.getTableId() == table.getId())
        .orElseThrow(() -> SqlException.ofReplacedTable(table.getName()));
  }

  private long getSavepointBytes() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().totalBytes();
  }

  private int findSavepoint(String name) {
    checkExplicit("a savepoint");
    int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist", name);
    }
    return index;
  }
}
