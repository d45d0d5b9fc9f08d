package dev.fdrepair.server.sql.session;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.WriteResult;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import java.util.ArrayList;
import java.util.List;

/**
 * A session's current transaction. Outside BEGIN it is implicit and lasts for one batch: a Query
 * message, or the messages up to a Sync. Its writes are pending until the commit, unless a
 * statement is the whole transaction.
 */
public final class Transaction {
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
      String name, int writeCount, Settings settings, boolean isReadOnly, long totalBytes) {}

  private final Cancellation cancellation;
  private final PinnedVersions versions;
  private final PendingWrites writes = new PendingWrites();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<Runnable> endActions = new ArrayList<>();
  private State state = State.IMPLICIT;
  private Settings committedSettings;
  private Settings settings;
  private boolean isReadOnly;
  private boolean isAtEndOfBatch;

  Transaction(Scheduler scheduler, Cancellation cancellation, Settings settings) {
    this.cancellation = cancellation;
    this.versions = new PinnedVersions(scheduler);
    this.committedSettings = settings;
    this.settings = settings;
    this.isReadOnly = settings.isEnabled(Setting.DEFAULT_TRANSACTION_READ_ONLY);
  }

  public State getState() {
    return state;
  }

  public Settings getSettings() {
    return settings;
  }

  public void setSettings(Settings newSettings) {
    settings = newSettings;
  }

  public boolean isReadOnly() {
    return isReadOnly;
  }

  public void setReadOnly(boolean newIsReadOnly) {
    isReadOnly = newIsReadOnly;
  }

  public void beginStatement(boolean isLastOfBatch) {
    isAtEndOfBatch = isLastOfBatch;
    if (!settings.isEnabled(Setting.ATOMIC_BATCHES) && state == State.IMPLICIT) {
      commit();
    }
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
            writes.size(),
            settings,
            isReadOnly,
            getSavepointBytes() + SAVEPOINT_OVERHEAD_BYTES + 2L * name.length()));
  }

  public void releaseSavepoint(String name) {
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  public void rollBackToSavepoint(String name) {
    savepoints.subList(findSavepoint(name) + 1, savepoints.size()).clear();
    Savepoint savepoint = savepoints.getLast();
    writes.truncate(savepoint.writeCount());
    settings = savepoint.settings();
    isReadOnly = savepoint.isReadOnly();
    state = State.EXPLICIT;
  }

  /** Runs a COPY, CREATE TABLE or DROP TABLE when the transaction commits. */
  public void submitOperation(Runnable operation) {
    if (isSingleStatement()) {
      cancellation.beginWrite();
      operation.run();
    } else {
      writes.setOperation(operation);
    }
  }

  /** Whether the running statement is the whole transaction. */
  boolean isSingleStatement() {
    return state == State.IMPLICIT
        && (isAtEndOfBatch || !settings.isEnabled(Setting.ATOMIC_BATCHES))
        && writes.size() == 0
        && versions.isEmpty();
  }

  long estimateHeapBytes() {
    return writes.estimateHeapBytes() + getSavepointBytes();
  }

  PendingWrites getWrites() {
    return writes;
  }

  PinnedVersions getVersions() {
    return versions;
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

  /** Ends the transaction, also if its writes fail. */
  void commit() {
    try {
      if (writes.size() > 0) {
        cancellation.beginWrite();
        writes.commit(this::writeMutations);
      }
      committedSettings = settings;
    } finally {
      rollBack();
    }
  }

  void rollBack() {
    writes.truncate(0);
    versions.releaseAll();
    savepoints.clear();
    endActions.forEach(Runnable::run);
    endActions.clear();
    state = State.IMPLICIT;
    settings = committedSettings;
    isReadOnly = settings.isEnabled(Setting.DEFAULT_TRANSACTION_READ_ONLY);
  }

  /** Writes that may depend on the rows of a pinned version require that it is still current. */
  private WriteResult writeMutations(OpenTable table, List<Mutation> mutations) {
    try {
      return versions.isPinned(table)
          ? versions.pinVersion(table).writeAll(mutations)
          : table.table().writeAll(mutations);
    } catch (FdRepairException failure) {
      if (failure.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw failure;
      }
      throw table.createReplacementError();
    }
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
