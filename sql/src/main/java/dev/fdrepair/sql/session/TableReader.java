package dev.fdrepair.sql.session;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.LookupResult;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.sql.relation.BatchedRows;
import dev.fdrepair.sql.relation.Columns;
import dev.fdrepair.sql.relation.Relation;
import dev.fdrepair.sql.relation.RowStream;
import dev.fdrepair.sql.relation.Selection;
import dev.fdrepair.sql.relation.ShardedTable;
import dev.fdrepair.sql.type.SqlException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads one version of a table for one statement, with the transaction's pending writes. */
final class TableReader implements Relation, StatementCut.Reader {
  private final Transaction transaction;
  private final OpenTable table;
  private final Runnable columnCheck;
  private final Supplier<StatementCut> cutAcquirer;
  private final SessionMemory memory;
  private @Nullable StatementCut statementCut;
  private ListMultimap<Key, RowChange> changesByKey;
  private @Nullable TableView view;
  private final List<TableView> cuts = new ArrayList<>();
  private @Nullable TableView wholeCut;
  private boolean isSplit;
  private boolean isWriteTarget;

  /** If not null, these whole rows serve all reads by key. */
  private @Nullable Map<Key, Row> prefetchedRows;

  /** {@code columnCheck} runs after each read that can reveal added columns. */
  TableReader(
      Transaction transaction,
      OpenTable table,
      Runnable columnCheck,
      Supplier<StatementCut> cutAcquirer,
      SessionMemory memory) {
    this.memory = memory;
    this.cutAcquirer = cutAcquirer;
    this.columnCheck = columnCheck;
    this.transaction = transaction;
    this.table = table;
    this.changesByKey = transaction.getWrites().getChangesByKey(table);
  }

  /** Says that the statement changes the rows that it reads, if their cells are still the same. */
  TableReader markAsWriteTarget() {
    isWriteTarget = true;
    return this;
  }

  TableReader withStoredRows(Map<Key, Row> rows) {
    prefetchedRows = rows;
    return this;
  }

  @Override
  public Columns getColumns() {
    return table.columns();
  }

  @Override
  public boolean isTable() {
    return true;
  }

  @Override
  public boolean hasSameTable(Relation other) {
    return other instanceof TableReader reader && reader.table.getId() == table.getId();
  }

  @Override
  public RowStream readRows(Selection selection, List<Integer> columns, long limit) {
    Optional<List<Key>> keys = findKeys(selection);
    if (keys.isEmpty()) {
      return scanRows(selection.filter(), columns, limit);
    }
    return (selection.isKeyOnly()
            ? readKeys(keys.get(), columns)
            : RowStream.of(lookUpRows(keys.get(), columns, selection.filter())))
        .limitRows(limit);
  }

  /** The rows are in memory when this returns. */
  RowStream readKeys(List<Key> keys, List<Integer> columns) {
    if (!changesByKey.isEmpty() || prefetchedRows != null) {
      return RowStream.of(lookUpRows(keys, columns, Filter.ALL));
    }
    Collection<Row> rows =
        fetchRows(keys, getColumns().getNames(columns).toArray(String[]::new)).values();
    return RowStream.of(Iterators.transform(rows.iterator(), Row::values));
  }

  @Override
  public long countRows(Selection selection) {
    if (findKeys(selection).isPresent()) {
      return Relation.super.countRows(selection);
    }
    Filter filter = selection.filter();
    if (changesByKey.isEmpty()) {
      return tryIndexLookup(
              new Scan(getColumns().getSchema().getKeyNames(), filter, Long.MAX_VALUE))
          .map(rows -> (long) rows.size())
          .orElseGet(() -> openCut(filter).count(filter));
    }
    TableView cut = openCut(filter);
    try (RowStream rows = scanChangedShards(cut, filter, List.of())) {
      return selectUnchangedShards(cut).count(filter) + Streams.stream(rows.iterator()).count();
    }
  }

  @Override
  public Optional<ShardedTable> findShardedTable(Selection selection) {
    boolean isLocal =
        !changesByKey.isEmpty()
            || findKeys(selection).isPresent()
            || table
                .table()
                .tryIndexLookup(
                    new Scan(
                        getColumns().getSchema().getKeyNames(), selection.filter(), Long.MAX_VALUE))
                .isPresent();
    return isLocal
        ? Optional.empty()
        : Optional.of(new ShardedTable(table.table(), openCut(selection.filter())));
  }

  @Override
  public Relation openSplit(String token) {
    if (isSplit || !changesByKey.isEmpty()) {
      throw SqlException.ofUnsupported(
          "fdrepair.in_split beside another one, or after a write to its table");
    }
    var split = new TableReader(transaction, table, columnCheck, cutAcquirer, memory);
    split.view = TableSplit.parseToken(token).openView(table);
    split.isSplit = true;
    transaction.getVersions().recordRead(table, split.view);
    return split;
  }

  @Override
  public void retainVersion() {
    if (statementCut != null || prefetchedRows != null) {
      return;
    }
    statementCut = cutAcquirer.get();
    if (isSplit) {
      view = statementCut.isReadRepeatedly(table) ? getView().toRepeatableCut() : view;
    } else if (!statementCut.readsOnlySplits(table)) {
      view = statementCut.getView(table);
      wholeCut = view;
      changesByKey = ImmutableListMultimap.copyOf(changesByKey);
      columnCheck.run();
    }
  }

  @Override
  public OpenTable getTable() {
    return table;
  }

  /** The rows of a write can take several requests per shard. */
  @Override
  public int getShardReadCount() {
    return isWriteTarget ? 2 : 1;
  }

  @Override
  public boolean hasOwnCut() {
    return isSplit;
  }

  @Override
  public void close() {
    cuts.forEach(TableView::close);
    if (view != null) {
      view.close();
    }
    if (statementCut != null) {
      statementCut.removeUser();
      statementCut = null;
    }
  }

  private TableView getView() {
    if (view == null) {
      view = transaction.openView(table);
      columnCheck.run();
    }
    return view;
  }

  /**
   * Returns a view whose reads agree on other sessions' transactions, also with earlier reads of
   * all shards.
   */
  private TableView openCut(Filter filter) {
    if (wholeCut != null) {
      return wholeCut;
    }
    cuts.add(getView().openSingleReadCut(filter));
    if (getView().selectShards(filter).equals(getView().selectShards(Filter.ALL))) {
      wholeCut = cuts.getLast();
    }
    return cuts.getLast();
  }

  /** A lookup names its version, so even the first read of a transaction needs no pin. */
  private Optional<List<Row>> tryIndexLookup(Scan scan) {
    if (view != null || transaction.keepsVersion(table)) {
      return Optional.empty();
    }
    Optional<LookupResult> result = table.table().tryVersionedLookup(scan);
    if (result.isPresent() && transaction.recordsVersions()) {
      transaction.getVersions().recordRead(table, table.table().openView(result.get().version()));
    }
    if (result.isPresent()) {
      columnCheck.run();
    }
    return result.map(LookupResult::rows);
  }

  private boolean allowsLiveRead() {
    return view == null && transaction.allowsLiveRead(table, isWriteTarget);
  }

  private Optional<List<Key>> findKeys(Selection selection) {
    // A lookup would find the rows of other shards too.
    return isSplit ? Optional.empty() : selection.findKeys(getColumns().getSchema());
  }

  private RowStream scanRows(Filter filter, List<Integer> columns, long limit) {
    var scan = new Scan(getColumns().getNames(columns), filter, limit);
    if (!changesByKey.isEmpty()) {
      TableView cut = openCut(filter);
      return scanChangedShards(cut, filter, columns)
          .concatRows(streamRows(selectUnchangedShards(cut).scan(scan)))
          .limitRows(limit);
    }
    Optional<List<Row>> rows = tryIndexLookup(scan);
    return rows.isPresent()
        ? RowStream.of(Iterators.transform(rows.get().iterator(), Row::values))
        : streamRows(openCut(filter).scan(scan));
  }

  /**
   * Reads the changed rows and their shards' other rows in one scan, so atomic writes are whole.
   */
  private RowStream scanChangedShards(TableView cut, Filter filter, List<Integer> columns) {
    var overlay = new PendingOverlay(getColumns().getSchema(), changesByKey, filter, columns);
    RowStream storedRows =
        streamRows(cut.withShards(findChangedShards()::contains).scan(overlay.getScan()));
    return new RowStream(
        getColumns().scanRows(overlay.applyChanges(storedRows.iterator()), columns, filter),
        storedRows::close);
  }

  private TableView selectUnchangedShards(TableView cut) {
    Set<Integer> changedShards = findChangedShards();
    return cut.withShards(shard -> !changedShards.contains(shard));
  }

  private Set<Integer> findChangedShards() {
    return changesByKey.keySet().stream().map(table.table()::getShard).collect(Collectors.toSet());
  }

  private RowStream streamRows(RowCursor cursor) {
    MemoryAccount encodingMemory = memory.getMessageAccount().openChild();
    return new RowStream(
            new BatchedRows(
                () -> {
                  try {
                    return cursor.readBatch();
                  } catch (FdRepairException failure) {
                    throw SqlException.translateMissingTable(failure, table.getName());
                  }
                },
                encodingMemory),
            cursor::close)
        .withCloseAction(encodingMemory::close);
  }

  /** Fetches whole rows, applies the pending writes, and evaluates the filter on this node. */
  private Iterator<List<@Nullable Value>> lookUpRows(
      List<Key> keys, List<Integer> columns, Filter filter) {
    Map<Key, Row> storedRows = prefetchedRows != null ? prefetchedRows : fetchRows(keys);
    List<List<@Nullable Value>> rows = new ArrayList<>();
    for (Key key : keys) {
      Row storedRow = storedRows.get(key);
      List<@Nullable Value> row =
          RowChange.applyAll(
              changesByKey.get(key),
              getColumns().getSchema(),
              storedRow == null ? null : storedRow.values());
      if (row != null) {
        rows.add(row);
      }
    }
    return getColumns().scanRows(rows.iterator(), columns, filter);
  }

  /** A read of one row without a pin does not involve the controller. */
  Map<Key, Row> fetchRows(List<Key> keys, String... columns) {
    Map<Key, Row> rows =
        keys.size() == 1 && allowsLiveRead()
            ? table.fetchRow(keys.getFirst(), columns)
            : getView().getAll(keys, columns);
    columnCheck.run();
    return rows;
  }
}
