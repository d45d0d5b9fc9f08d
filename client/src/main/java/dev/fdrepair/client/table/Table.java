package dev.fdrepair.client.table;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.memory.MemoryAccount;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the rows of one table.
 *
 * <p>Single-row reads and all writes are linearizable. Reads of several rows see one table version,
 * and all or nothing of each write. Requests fail over to a new leader until the timeout, and a
 * retried write applies once. A write that fails with OUTCOME_UNKNOWN may have been applied; after
 * any other error it was not.
 *
 * <p>Blocking methods throw FdRepairException. Each {@code Async} method reports every failure
 * through its future, whose callbacks run on a network thread and must not block. Concurrent writes
 * have no defined order. Thread-safe.
 */
public final class Table {

  private final TableContext table;

  Table(TableContext table) {
    this.table = table;
  }

  /** Returns the table's id, name and schema, and its version when the handle was opened. */
  public TableDescriptor getDescriptor() {
    return table.descriptor();
  }

  public Schema getSchema() {
    return table.schema();
  }

  /**
   * Whether a read has shown that the table has more columns than this handle. Open it again for
   * those.
   */
  public boolean hasAddedColumns() {
    return table.hasAddedColumns().get();
  }

  /**
   * Returns the count when the handle was opened. After a split, each of these shards stands for
   * its children.
   */
  public int getShardCount() {
    return table.partitioner().getShardCount();
  }

  /** Returns the shard that holds the row with {@code key}. */
  public int getShard(Key key) {
    return table.getShard(key);
  }

  /**
   * Returns a handle whose calls, and each wait for a page of a scan or a log, end after {@code
   * timeout}.
   */
  public Table withTimeout(Duration timeout) {
    return new Table(
        new TableContext(
            table.client(),
            table.descriptor(),
            table.schema(),
            table.partitioner(),
            LeaderRouter.clampTimeout(timeout),
            /* hasExplicitTimeout= */ true,
            table.resultMemory(),
            table.hasAddedColumns(),
            table.validator()));
  }

  /** Returns a handle whose reads reserve their rows from the account supplied at their start. */
  public Table withResultMemory(Supplier<MemoryAccount> resultMemory) {
    return new Table(table.withResultMemory(resultMemory));
  }

  /** Returns the row's {@code columns}, or all of its columns if none is named. */
  public Optional<Row> get(Key key, String... columns) {
    return table.await(getAsync(key, List.of(columns)));
  }

  public CompletableFuture<Optional<Row>> getAsync(Key key, List<String> columns) {
    List<String> copiedColumns = List.copyOf(columns);
    return withCurrentMemory()
        .followSplits(current ->
            new RowReader(current, current.createSelector().build()).getRow(key, copiedColumns));
  }

  /** Returns the rows that exist, in the order of {@code keys}, from one table version. */
  public Map<Key, Row> getAll(List<Key> keys, String... columns) {
    return table.await(getAllAsync(keys, List.of(columns)));
  }

  public CompletableFuture<Map<Key, Row>> getAllAsync(List<Key> keys, List<String> columns) {
    List<Key> copiedKeys = List.copyOf(keys);
    List<String> copiedColumns = List.copyOf(columns);
    return readPinnedVersion(view -> view.getAllAsync(copiedKeys, copiedColumns));
  }

  /** Writes the named cells, and creates the row if it does not exist. */
  public void put(Key key, Map<String, ? extends @Nullable String> cells) {
    write(Mutation.put(key).setAll(cells));
  }

  /** Deletes the row, and returns whether it existed. */
  @CanIgnoreReturnValue
  public boolean delete(Key key) {
    return write(Mutation.delete(key));
  }

  /**
   * Applies {@code mutation}, and returns false, having written nothing, if its condition fails.
   */
  @CanIgnoreReturnValue
  public boolean write(Mutation mutation) {
    return table.awaitWrite(() -> writeAsync(mutation));
  }

  public CompletableFuture<Boolean> writeAsync(Mutation mutation) {
    return writeAllAsync(List.of(mutation)).thenApply(result -> result.isMutationApplied(0));
  }

  /**
   * Applies {@code mutations} atomically. Each condition sees the earlier mutations. Rows in one
   * shard, as those with the same partition key are, take one round trip, and others take three.
   */
  @CanIgnoreReturnValue
  public WriteResult writeAll(List<Mutation> mutations) {
    return table.awaitWrite(() -> writeAllAsync(mutations));
  }

  public CompletableFuture<WriteResult> writeAllAsync(List<Mutation> mutations) {
    return new WriteBatch().addAll(this, mutations).commitAsync();
  }

  /**
   * Streams the matching rows of the current version, which stays pinned until the cursor closes.
   */
  public RowCursor scan(Scan scan) {
    Optional<List<Row>> rows = tryIndexLookup(scan);
    if (rows.isPresent()) {
      return RowCursor.ofRows(
          table, Projection.resolve(table.schema(), scan.columns()), rows.get());
    }
    TableView view = pinVersion();
    try {
      RowCursor cursor = view.scan(scan);
      cursor.addCloseAction(view::close);
      return cursor;
    } catch (RuntimeException failure) {
      view.close();
      throw failure;
    }
  }

  /**
   * Returns the result of {@link #scan} if indexes supply it without a cursor, and otherwise
   * nothing.
   */
  public Optional<List<Row>> tryIndexLookup(Scan scan) {
    return tryVersionedLookup(scan).map(LookupResult::rows);
  }

  /** Like {@link #tryIndexLookup}, with the version that a dependent write can require. */
  public Optional<LookupResult> tryVersionedLookup(Scan scan) {
    return table.awaitPage(
        withCurrentMemory().followSplits(current -> IndexLookup.findRows(current, scan)));
  }

  /** Returns the number of matching rows in the current version. */
  public long count(Filter filter) {
    return table.await(countAsync(filter));
  }

  public CompletableFuture<Long> countAsync(Filter filter) {
    return readPinnedVersion(view -> view.countAsync(filter));
  }

  /** Returns a cursor for {@link TableView#scanChanges} that follows every acknowledged change. */
  public ChangeCursor fetchCursor() {
    return table.readFollowingSplits(ChangeCursor::fetchCursor);
  }

  /** Pins the current version, which stays readable until the view is closed. */
  public TableView pinVersion() {
    CompletableFuture<TableView> view = pinVersionAsync();
    try {
      return table.await(view);
    } catch (FdRepairException failure) {
      // After an interrupt the pin may still be granted, and no caller could close it.
      var _ = view.thenAccept(TableView::close);
      throw failure;
    }
  }

  public CompletableFuture<TableView> pinVersionAsync() {
    return table
        .client()
        .getController()
        .pinVersion(table.descriptor().getName(), table.timeout())
        .thenApply(this::openPinnedView);
  }

  /** Returns the snapshot that pass number {@code pass} read. */
  public TableView openBeforePass(int pass) {
    Pass retainedPass = getRetainedPass(pass);
    return openView(
        table
            .await(table.fetchShardCount())
            .createSelector()
            .setBeforeOperationId(retainedPass.getOperationId())
            .setStartTimeMillis(retainedPass.getSnapshotTimeMillis())
            .build());
  }

  /**
   * Returns the snapshot of pass number {@code pass} with its rewrites, without later writes. The
   * view of a dry run expires when a reject changes that dry run.
   */
  public TableView openAfterPass(int pass) {
    Pass retainedPass = getRetainedPass(pass);
    return openView(
        table
            .await(table.fetchShardCount())
            .createSelector()
            .setAfterOperationId(retainedPass.getOperationId())
            .setStartTimeMillis(retainedPass.getSnapshotTimeMillis())
            .setOpenedVersion(table.fetchOpenedVersion(retainedPass))
            .build());
  }

  /** Opens a view that another handle, possibly in another process, keeps pinned. */
  public TableView openView(ViewSelector selector) {
    table.checkSameTable(selector.getTableId());
    TableContext viewed =
        selector.getShardCount() == 0 ? table : table.withShardCount(selector.getShardCount());
    return new TableView(
        selector.getPreferredWritePositionsCount() > 0 ? viewed.withValidator() : viewed,
        selector.toBuilder().setShardCount(viewed.getShardCount()).build(),
        null);
  }

  /** Runs {@code request}, whose view another handle keeps pinned. */
  public ChunkCursor scanChunks(ScanRequest request) {
    table.checkSameTable(request.getView().getTableId());
    return new ChunkCursor(table, request);
  }

  public RewriteLogReader getRewriteLog() {
    return new RewriteLogReader(table);
  }

  /** Returns the reader of decisions and exceptions. */
  public ReviewReader getReviewReader() {
    return new ReviewReader(table);
  }

  TableContext getContext() {
    return table;
  }

  private TableView openPinnedView(TableDescriptor pinned) {
    TableContext viewed = table.adoptShardCount(pinned);
    table.recordColumnCount(pinned.getSchema().getColumnNamesCount());
    long version = pinned.getVersion();
    return new TableView(
        viewed,
        viewed
            .createSelector()
            .setVersion(version)
            .setStartTimeMillis(pinned.getVersionStartTimeMillis())
            .build(),
        Lease.start(
            table.client().getScheduler(),
            ControllerClient.PIN_LEASE_DURATION.dividedBy(3),
            () -> {
              var _ = table.client().getController().renewPin(table.getTableId(), version);
            }));
  }

  private <T> CompletableFuture<T> readPinnedVersion(
      Function<TableView, CompletableFuture<T>> read) {
    MemoryAccount memory = table.resultMemory().get();
    return table.applyExplicitTimeout(
        withResultMemory(() -> memory)
            .pinVersionAsync()
            .thenCompose(view -> read.apply(view).whenComplete((_, _) -> view.close())));
  }

  /** A read that follows a split continues on another thread than the one whose account it uses. */
  private TableContext withCurrentMemory() {
    MemoryAccount memory = table.resultMemory().get();
    return table.withResultMemory(() -> memory);
  }

  private Pass getRetainedPass(int passNumber) {
    Pass pass = table.getPasses().getPass(table.descriptor().getName(), passNumber);
    RewriteLogReader.checkHasResult(pass);
    if (!pass.getSnapshotRetained()) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED,
          "the snapshot of pass " + passNumber + " is no longer retained");
    }
    return pass;
  }
}
