package dev.fdrepair.repair.count;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.RowScanner;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds up local rows into one {@link MessageType#UPDATE} per key, with one delta per variant. */
final class UpdateBuilder {

  private final GroupingContext context;
  private final WorkingTable table;
  private final @Nullable RowLists rowLists;
  private final Consumer<CountMessage> consumer;
  private final UpdateWriter writer;
  private final VariantStore deltas;
  private final LinkedLists addedRowsByVariant = new LinkedLists();
  private final IntArrayList addedRows = new IntArrayList();

  /**
   * Creates a builder that passes each update to {@code consumer}, during whose call it is valid.
   *
   * @param rowLists unless it is null, the rows that join a variant get an address there
   */
  UpdateBuilder(
      GroupingContext context, @Nullable RowLists rowLists, Consumer<CountMessage> consumer) {
    this.context = context;
    this.rowLists = rowLists;
    this.consumer = consumer;
    table = context.getWorker().table();
    writer = new UpdateWriter(context.getTallyFormat());
    deltas = new VariantStore(context.getTallyFormat());
  }

  /**
   * Moves the rows that have changed since {@code oldVersion} to their current variants, in the
   * groups whose key passes {@code keyFilter}.
   */
  void moveChangedRows(int oldVersion, Predicate<ByteSlice> keyFilter) {
    int version = table.getChangeLog().getVersion();
    int[] rows =
        table.getChangeLog().findChangedRows(context.getProjection().getColumns(), oldVersion);
    if (rowLists != null) {
      rowLists.markMoved(rows, version);
    }
    int[] latestChanges = table.getChangeLog().findLatestChanges(rows);
    var cursor = new TupleCursor(context, rows);
    while (cursor.advanceRow()) {
      moveRow(cursor, latestChanges[cursor.getIndex()], oldVersion, keyFilter);
    }
    flushUpdates(version);
  }

  /** Adds snapshot rows. */
  void addTuples(List<RowScanner.TupleRows> tuples) {
    var order =
        RowOrder.sortRows(tuples.stream().mapToInt(RowScanner.TupleRows::firstRow).toArray());
    var cursor = new TupleCursor(context, order.rows());
    while (cursor.advanceRow()) {
      addTuple(cursor, tuples.get(order.originalIndexes()[cursor.getIndex()]));
    }
    flushUpdates(ChangeLog.SNAPSHOT_VERSION);
  }

  private void moveRow(
      TupleCursor cursor, int latestChange, int oldVersion, Predicate<ByteSlice> keyFilter) {
    long weight = table.getWeight(cursor.getRow(), context.getGrouping().getTrusts());
    if (cursor.encodeTuple(table.getChangeLog().findChangeInVersion(latestChange, oldVersion))
        && keyFilter.test(cursor.getKey())) {
      addTally(cursor, context.getTallyFormat().createTally(-1, -weight));
    }
    if (cursor.encodeTuple(latestChange) && keyFilter.test(cursor.getKey())) {
      addRow(addTally(cursor, context.getTallyFormat().createTally(1, weight)), cursor.getRow());
    }
  }

  private void addTuple(TupleCursor cursor, RowScanner.TupleRows tuple) {
    if (cursor.encodeTuple(ChangeLog.NO_CHANGE)) {
      int variant = addTally(cursor, tuple.tally());
      if (rowLists != null) {
        tuple.rowVisitor().accept(row -> addRow(variant, row));
      }
    }
  }

  @CanIgnoreReturnValue
  private int addTally(TupleCursor cursor, Tally tally) {
    return deltas.addTally(deltas.findOrAddGroup(cursor.getKey()), cursor.getValues(), tally);
  }

  private void addRow(int variant, int row) {
    addedRowsByVariant.addElement(variant);
    addedRows.add(row);
  }

  /** Emits one update per key. The added rows have their tuples in {@code version}. */
  private void flushUpdates(int version) {
    var variants = new IntArrayList();
    for (int group = 0; group < deltas.getGroupCount(); group++) {
      deltas.listVariants(group, variants);
      for (int i = variants.size() - 1; i >= 0; i--) {
        int variant = variants.getInt(i);
        writer.addDelta(
            deltas.getValues(variant),
            deltas.getTallies().getTally(variant),
            createAddress(variant, version));
      }
      consumer.accept(writer.finishUpdate(deltas.getKey(group)));
    }
    deltas.clear();
    addedRowsByVariant.clear();
    addedRows.clear();
  }

  private @Nullable RowAddress createAddress(int variant, int version) {
    int first = addedRowsByVariant.getFirst(variant);
    if (rowLists == null || first == LinkedLists.END) {
      return null;
    }
    for (int index = first; index != LinkedLists.END; index = addedRowsByVariant.getNext(index)) {
      rowLists.appendRow(addedRows.getInt(index));
    }
    return rowLists.finishList(version);
  }
}
