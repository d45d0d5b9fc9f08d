package dev.fdrepair.client.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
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

  /** Spares the controller the same requests for each shard. */
  private volatile @Nullable ChangeCursor checkedCursor;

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
   * call, and no later one of several shards. A second read of a shard fails with ABORTED if the
   * shard has since changed its leader and applied a write of several rows. The view must be
   * closed, and this one must stay open.
   */
  public TableView openCut(Filter filter) {
    return openCut(listShards(filter), CutKind.RETAINED);
  }

  /**
   * Like {@link #openCut(Filter)}, for a caller that uses only one read of each shard. The shards
   * then retain no rows until a transaction follows.
   */
  public TableView openSingleReadCut(Filter filter) {
    return openCut(listShards(filter), CutKind.SINGLE_READ);
  }

  /**
   * Returns this result of {@link #openCut(Filter)} as a repeatable cut; see {@link
   * CommonCut.Member}. This view must stay open.
   */
  public TableView toRepeatableCut() {
    ViewSelector repeatable =
        selector.toBuilder()
            .putAllWritePositions(selector.getPreferredWritePositionsMap())
            .clearPreferredWritePositions()
            .build();
    return new TableView(table, repeatable, null, isShardScanned);
  }

  private TableView openCut(List<Integer> shards, CutKind kind) {
    CompletableFuture<TableView> cut = openCutAsync(shards, kind);
    try {
      return table.awaitPage(cut);
    } catch (FdRepairException failure) {
      var _ = cut.thenAccept(TableView::close);
      throw failure;
    }
  }

  /** Every read of this view that takes more than one request gets its state here. */
  private CompletableFuture<TableView> openCutAsync(List<Integer> shards, CutKind kind) {
    boolean isAtomic =
        !selector.hasVersion()
            || selector.getWritePositionsCount() > 0
            || shards.size() <= (kind.allowsSeveralReads() ? 0 : 1);
    if (isAtomic) {
      return CompletableFuture.completedFuture(withoutLease());
    }
    if (selector.getTransactionPositionsCount() > 0) {
      return CompletableFuture.completedFuture(withCut(selector, kind, null));
    }
    var target = CutSearch.Target.create(table, selector, shards, kind);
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
          if (target.kind() == CutKind.REPEATABLE) {
            cut.putWritePositions(shard, state.getWritePosition());
          } else if (target.kind() == CutKind.RETAINED) {
            cut.putPreferredWritePositions(shard, state.getWritePosition());
          }
        });
    ViewSelector cutSelector = cut.build();
    return withCut(cutSelector, target.kind(), TransactionCuts.startLease(target, cutSelector));
  }

  private TableView withCut(ViewSelector cut, CutKind kind, @Nullable Lease cutLease) {
    return new TableView(
        kind == CutKind.RETAINED ? table.withValidator() : table, cut, cutLease, isShardScanned);
  }

  /**
   * Runs {@code read} in a cut of the shards that {@code requestLister} returns, once for each
   * request. The account of the result belongs to the calling thread.
   */
  private <T> CompletableFuture<T> readCut(
      Function<TableView, List<Integer>> requestLister,
      Function<TableView, CompletableFuture<T>> read) {
    return followSplits(view -> {
      List<Integer> requestShards = requestLister.apply(view);
      List<Integer> shards = requestShards.stream().distinct().toList();
      return view.openCutAsync(
              shards, shards.size() < requestShards.size() ? CutKind.RETAINED : CutKind.IMMEDIATE)
          .thenCompose(cut ->
              TableContext.startOperation(() -> read.apply(cut))
                  .whenComplete((_, _) -> cut.close()));
    });
  }

  /** A split divides the snapshot of a pass, whereas a pinned version keeps its shards. */
  private <T> CompletableFuture<T> followSplits(Function<TableView, CompletableFuture<T>> read) {
    MemoryAccount memory = table.resultMemory().get();
    TableContext context = table.withResultMemory(() -> memory);
    if (!isPassSnapshot(selector)) {
      return TableContext.startOperation(
          () -> read.apply(new TableView(context, selector, null, isShardScanned)));
    }
    return context.followSplits(current -> {
      int factor = current.getShardCount() / table.getShardCount();
      return read.apply(
          new TableView(
              current,
              selector.toBuilder().setShardCount(current.getShardCount()).build(),
              null,
              shard -> isShardScanned.test(shard / factor)));
    });
  }

  static boolean isPassSnapshot(ViewSelector view) {
    return view.hasBeforeOperationId() || view.hasAfterOperationId();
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
    List<String> copiedColumns = List.copyOf(columns);
    return followSplits(view -> view.reader.getRow(key, copiedColumns));
  }

  /** Returns the rows that exist, in the order of {@code keys}. */
  public Map<Key, Row> getAll(List<Key> keys, String... columns) {
    return table.await(getAllAsync(keys, List.of(columns)));
  }

  public CompletableFuture<Map<Key, Row>> getAllAsync(List<Key> keys, List<String> columns) {
    List<Key> copiedKeys = List.copyOf(keys);
    List<String> copiedColumns = List.copyOf(columns);
    return readCut(
        view -> view.reader.listRequestShards(copiedKeys),
        cut -> cut.reader.getRows(copiedKeys, copiedColumns));
  }

  /** Streams the matching rows from the shards that can hold any. */
  public RowCursor scan(Scan scan) {
    return scanShards(listShards(scan.filter()), scan, 0);
  }

  /** Streams the matching rows of one shard, from 0 to {@link Table#getShardCount} - 1. */
  public RowCursor scanShard(int shard, Scan scan) {
    return scanShards(table.listChildren(shard), scan, 0);
  }

  /**
   * Streams the rows that have changed since {@code cursor}, as this pinned version has them. A
   * copy that applies them can continue from a cursor that was fetched before the version was
   * pinned. Reading fails with VERSION_EXPIRED if those changes are no longer retained.
   */
  public ChangeScan scanChanges(ChangeCursor cursor) {
    return scanChanges(listShards(Filter.ALL), cursor);
  }

  /** Like {@link #scanChanges(ChangeCursor)}, for one shard. */
  public ChangeScan scanShardChanges(int shard, ChangeCursor cursor) {
    return scanChanges(table.listChildren(shard), cursor);
  }

  private ChangeScan scanChanges(List<Integer> shards, ChangeCursor cursor) {
    checkIsPinnedVersion();
    if (!cursor.equals(checkedCursor)) {
      cursor.checkTable(table);
      checkedCursor = cursor;
    }
    TableView cut = openCut(shards, CutKind.RETAINED);
    return new ChangeScan(cut.table, cut, cursor, shards);
  }

  /** Returns the number of matching rows. The shards count in parallel. */
  public long count(Filter filter) {
    return table.await(countAsync(filter));
  }

  public CompletableFuture<Long> countAsync(Filter filter) {
    return table.applyExplicitTimeout(
        readCut(view -> view.listShards(filter), cut -> cut.countShards(filter)));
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
    return scanShards(listShards(Filter.ALL), Scan.ALL, share);
  }

  private TableView withoutLease() {
    return new TableView(table, selector, null, isShardScanned);
  }

  List<Integer> listShards(Filter filter) {
    return ShardPruner.selectShards(table.schema(), table.partitioner(), filter).stream()
        .filter(isShardScanned::test)
        .toList();
  }

  /** A {@code sampleShare} of 0 selects all rows. */
  private RowCursor scanShards(List<Integer> shards, Scan scan, double sampleShare) {
    Projection projection = Projection.resolve(table.schema(), scan.columns());
    TableView cut = openCut(shards, CutKind.SINGLE_READ);
    try {
      List<ScanRequest> requests =
          Lists.transform(
              cut.createRequests(shards, scan.filter(), projection.columns()),
              request -> request.toBuilder().setSampleShare(sampleShare).build());
      var cursor = new RowCursor(cut.table, projection, requests, scan.limit());
      cursor.addCloseAction(cut::close);
      return cursor;
    } catch (RuntimeException failure) {
      cut.close();
      throw failure;
    }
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
