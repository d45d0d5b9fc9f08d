package dev.fdrepair.client.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.table.proto.CutState;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table at one pinned version, or the snapshot of one pass.
 *
 * <p>All reads of a view lie on the same side of every pass, load and undo. A pass's snapshot is
 * immutable. A pinned version keeps receiving row writes until the next version is committed. Each
 * read of several shards sees all or nothing of each write. Reads fail with VERSION_EXPIRED once
 * the shards have released the view. Thread-safe.
 */
public final class TableView implements AutoCloseable {
  private final TableContext table;
  private final ViewSelector selector;
  private final RowReader reader;
  private final @Nullable Lease lease;
  private final IntPredicate isShardScanned;

  TableView(TableContext table, ViewSelector selector, @Nullable Lease lease) {
    this(table, selector, lease, _ -> true);
  }

  private TableView(
      TableContext table,
      ViewSelector selector,
      @Nullable Lease lease,
      IntPredicate isShardScanned) {
    this.isShardScanned = isShardScanned;
    this.table = table;
    this.selector = selector;
    this.reader = new RowReader(table, selector);
    this.lease = lease;
  }

  /** Returns the message with which {@link Table#openView} opens this view in another process. */
  public ViewSelector getSelector() {
    return selector;
  }

  /**
   * Like {@link #getSelector()}, for requests to only {@code shard}; see {@link
   * #withRequestShards}.
   */
  public ViewSelector getSelector(int shard) {
    return TransactionCuts.selectShard(selector, shard);
  }

  /**
   * Returns a view in which all reads of the rows that match {@code filter}, also of single shards,
   * together see all or nothing of each write. It has every write that was acknowledged before this
   * call, and no later one of several shards. It must be closed, and this view must stay open.
   */
  public TableView openCut(Filter filter) {
    return openCut(listShards(filter));
  }

  private TableView openCut(List<Integer> shards) {
    CompletableFuture<TableView> cut = openCutAsync(shards);
    try {
      return table.awaitPage(cut);
    } catch (FdRepairException failure) {
      var _ = cut.thenAccept(TableView::close);
      throw failure;
    }
  }

  private CompletableFuture<TableView> openCutAsync(List<Integer> shards) {
    if (shards.size() <= 1
        || !selector.hasVersion()
        || selector.getTransactionPositionsCount() > 0) {
      return CompletableFuture.completedFuture(withoutLease());
    }
    var target = new CutSearch.Target(table, selector, shards, 0);
    return CutSearch.fetchCut(List.of(target))
        .thenApply(states -> adoptCut(target, states.getFirst()));
  }

  /** Returns the view of the cut in which the shards of {@code target} have {@code states}. */
  TableView adoptCut(CutSearch.Target target, List<CutState> states) {
    ViewSelector.Builder cut = selector.toBuilder();
    Streams.forEachPair(
        target.shards().stream(),
        states.stream(),
        (shard, state) -> {
          cut.putTransactionPositions(shard, state.getTransactionPosition());
          if (target.readerId() != 0) {
            cut.putWritePositions(shard, state.getWritePosition());
          }
        });
    ViewSelector cutSelector = cut.build();
    return new TableView(
        table,
        cutSelector,
        TransactionCuts.startLease(table, cutSelector, target.readerId()),
        isShardScanned);
  }

  /** The account of the result belongs to the calling thread. */
  private <T> CompletableFuture<T> readCut(
      Supplier<List<Integer>> shards, Function<TableView, CompletableFuture<T>> read) {
    MemoryAccount memory = table.resultMemory().get();
    var view = new TableView(table.withResultMemory(() -> memory), selector, null, isShardScanned);
    return TableContext.startOperation(() ->
        view.openCutAsync(shards.get())
            .thenCompose(cut ->
                TableContext.startOperation(() -> read.apply(cut))
                    .whenComplete((_, _) -> cut.close())));
  }

  /** Returns a view whose scans and counts omit {@code shard}. This view must stay open. */
  public TableView withoutShard(int shard) {
    return withShards(other -> other != shard);
  }

  /** Returns a view whose scans and counts have only some shards. This view must stay open. */
  public TableView withShards(IntPredicate isIncluded) {
    return new TableView(
        table,
        selector,
        null,
        isShardScanned.and(shard -> isIncluded.test(table.getHandleShard(shard))));
  }

  /**
   * Returns this view with the shard numbers of its requests, which go up to the shard count of its
   * selector. Those of its table's handle may precede a split. This view must stay open.
   */
  public TableView withRequestShards() {
    return new TableView(table.withRequestShards(), selector, null, isShardScanned);
  }

  /** Returns the pinned version. The view must not be the snapshot of a pass. */
  public long getVersion() {
    checkIsPinnedVersion();
    return selector.getVersion();
  }

  /** Returns the row's {@code columns}, or all of its columns if none is named. */
  public Optional<Row> get(Key key, String... columns) {
    return table.await(getAsync(key, List.of(columns)));
  }

  public CompletableFuture<Optional<Row>> getAsync(Key key, List<String> columns) {
    return reader.getRow(key, columns);
  }

  /** Returns the rows that exist, in the order of {@code keys}. */
  public Map<Key, Row> getAll(List<Key> keys, String... columns) {
    return table.await(getAllAsync(keys, List.of(columns)));
  }

  public CompletableFuture<Map<Key, Row>> getAllAsync(List<Key> keys, List<String> columns) {
    List<Key> copiedKeys = List.copyOf(keys);
    List<String> copiedColumns = List.copyOf(columns);
    return readCut(
        () -> copiedKeys.stream().map(table::getShard).distinct().toList(),
        cut -> cut.reader.getRows(copiedKeys, copiedColumns));
  }

  /** Streams the matching rows from the shards that can hold any. */
  public RowCursor scan(Scan scan) {
    List<Integer> shards = listShards(scan.filter());
    TableView cut = openCut(shards);
    try {
      RowCursor cursor = cut.scanShards(shards, scan);
      cursor.addCloseAction(cut::close);
      return cursor;
    } catch (RuntimeException failure) {
      cut.close();
      throw failure;
    }
  }

  /** Streams the matching rows of one shard, from 0 to {@link Table#getShardCount} - 1. */
  public RowCursor scanShard(int shard, Scan scan) {
    return scanShards(table.listChildren(shard), scan);
  }

  /**
   * Streams the rows that have changed since {@code cursor}, as this pinned version has them. A
   * copy that applies them can continue from a cursor that was fetched before the version was
   * pinned. Reading fails with VERSION_EXPIRED if those changes are no longer retained.
   */
  public ChangeScan scanChanges(ChangeCursor cursor) {
    checkIsPinnedVersion();
    cursor.checkTable(table);
    return new ChangeScan(table, openCut(Filter.ALL), cursor, listShards(Filter.ALL));
  }

  /** Like {@link #scanChanges}, for one shard. */
  public ChangeScan scanShardChanges(int shard, ChangeCursor cursor) {
    checkIsPinnedVersion();
    cursor.checkTable(table);
    return new ChangeScan(table, withoutLease(), cursor, table.listChildren(shard));
  }

  /** Returns the number of matching rows. The shards count in parallel. */
  public long count(Filter filter) {
    return table.await(countAsync(filter));
  }

  public CompletableFuture<Long> countAsync(Filter filter) {
    return table.applyExplicitTimeout(
        readCut(() -> listShards(filter), cut -> cut.countShards(filter)));
  }

  private CompletableFuture<Long> countShards(Filter filter) {
    CompletableFuture<Long> total = CompletableFuture.completedFuture(0L);
    for (ScanRequest request : createRequests(listShards(filter), filter, List.of())) {
      CompletableFuture<ScanPage> page = ShardScan.fetchFirstPage(table, request, () -> false);
      total = total.thenCombine(page.thenApply(TableView::countRows), Long::sum);
    }
    return total;
  }

  /**
   * Like {@link Table#writeAll}, but fails with VERSION_EXPIRED, and writes nothing, if the pinned
   * version is no longer the table's current one.
   */
  @CanIgnoreReturnValue
  public WriteResult writeAll(List<Mutation> mutations) {
    return table.awaitWrite(() -> writeAllAsync(mutations));
  }

  public CompletableFuture<WriteResult> writeAllAsync(List<Mutation> mutations) {
    return new WriteBatch().addAll(this, mutations).commitAsync();
  }

  /** Stops renewing the pin or the cut. */
  @Override
  public void close() {
    if (lease != null) {
      lease.close();
    }
  }

  private static long countRows(ScanPage page) {
    return page.getChunksList().stream().mapToLong(RowChunk::getRowCount).sum();
  }

  /** Yields the node that has just served this view of {@code shard}. */
  public CompletableFuture<Integer> findLeaderAsync(int handleShard) {
    int shard = table.listChildren(handleShard).getFirst();
    ScanRequest emptyScan =
        ScanRequest.newBuilder().setView(getSelector(shard)).setShard(shard).build();
    return table
        .getRouter()
        .callLeader(shard, RowMethods.START_SCAN, emptyScan, table.getPageTimeout())
        .thenApply(_ -> table.getRouter().getPresumedLeader(shard));
  }

  /** Returns the shards that can hold rows that match {@code filter}. */
  public List<Integer> selectShards(Filter filter) {
    return listShards(filter).stream().map(table::getHandleShard).distinct().toList();
  }

  /** Returns all columns of each row with the probability {@code share}, which is above 0. */
  public RowCursor scanSample(double share) {
    checkArgument(share > 0 && share <= 1, "share %s is not above 0 and at most 1", share);
    Projection projection = Projection.resolve(table.schema(), List.of());
    List<ScanRequest> requests =
        createRequests(listShards(Filter.ALL), Filter.ALL, projection.columns());
    return new RowCursor(
        table,
        projection,
        requests.stream()
            .map(request -> request.toBuilder().setSampleShare(share).build())
            .toList(),
        Long.MAX_VALUE);
  }

  private TableView withoutLease() {
    return new TableView(table, selector, null, isShardScanned);
  }

  List<Integer> listShards(Filter filter) {
    return ShardPruner.selectShards(table.schema(), table.partitioner(), filter).stream()
        .filter(isShardScanned::test)
        .toList();
  }

  private RowCursor scanShards(List<Integer> shards, Scan scan) {
    Projection projection = Projection.resolve(table.schema(), scan.columns());
    return new RowCursor(
        table,
        projection,
        createRequests(shards, scan.filter(), projection.columns()),
        scan.limit());
  }

  private List<ScanRequest> createRequests(
      List<Integer> shards, Filter filter, List<Integer> columns) {
    var request =
        ScanRequest.newBuilder()
            .addAllColumns(columns)
            .setFilter(filter.toMessage(table.schema()))
            .setLimit(Long.MAX_VALUE);
    return shards.stream()
        .map(shard -> request.setShard(shard).setView(getSelector(shard)).build())
        .toList();
  }

  TableContext getContext() {
    return table;
  }

  void checkIsPinnedVersion() {
    checkState(selector.hasVersion(), "the view is not a pinned version");
  }
}
