package dev.fdrepair.repair.count;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.RowScanner;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds up local rows into one {@link MessageType#UPDATE} per key, with one delta per variant. */
final class UpdateBuilder {
  private final GroupingContext context;
  private final WorkingTable table;
  private final @Nullable RowLists rowLists;
  private final VariantStore deltas;
  private final LinkedLists addedRowsByVariant = new LinkedLists();
  private final IntArrayList addedRows = new IntArrayList();

  /** The version of the table in which the added rows have their tuples. */
  private int targetVersion = ChangeLog.SNAPSHOT_VERSION;

  /** Unless {@code rowLists} is null, the rows that join a variant get an address there. */
  UpdateBuilder(GroupingContext context, @Nullable RowLists rowLists) {
    this.context = context;
    this.rowLists = rowLists;
    table = context.getWorker().table();
    deltas = new VariantStore(context.getTallyFormat());
  }

  /** Moves the rows that have changed since {@code version} from their variants in that version. */
  void moveChangedRows(int version) {
    ChangeLog changes = table.getChangeLog();
    targetVersion = changes.getVersion();
    var cursor =
        new TupleCursor(
            context, changes.findChangedRows(context.getProjection().getColumns(), version));
    while (cursor.advanceRow()) {
      int row = cursor.getRow();
      long weight = table.getWeight(row, context.getGrouping().getTrusts());
      if (rowLists != null) {
        rowLists.markMoved(row, targetVersion);
      }
      if (cursor.encodeTuple(version)) {
        addTally(cursor, context.getTallyFormat().createTally(-1, -weight));
      }
      if (cursor.encodeTuple(targetVersion)) {
        addRow(addTally(cursor, context.getTallyFormat().createTally(1, weight)), row);
      }
    }
  }

  /** Adds snapshot rows. */
  void addTuples(List<RowScanner.TupleRows> tuples) {
    var order =
        RowOrder.sortRows(tuples.stream().mapToInt(RowScanner.TupleRows::firstRow).toArray());
    var cursor = new TupleCursor(context, order.rows());
    while (cursor.advanceRow()) {
      RowScanner.TupleRows tuple = tuples.get(order.originalIndexes()[cursor.getIndex()]);
      if (cursor.encodeTuple(ChangeLog.SNAPSHOT_VERSION)) {
        int variant = addTally(cursor, tuple.tally());
        if (rowLists != null) {
          tuple.rowVisitor().accept(row -> addRow(variant, row));
        }
      }
    }
  }

  /** Passes each update to {@code consumer}, during whose call it is valid. Call it only once. */
  void emitUpdates(Consumer<CountMessage> consumer) {
    var writer = new UpdateWriter(context.getTallyFormat());
    var variants = new IntArrayList();
    for (int group = 0; group < deltas.getGroupCount(); group++) {
      deltas.listVariants(group, variants);
      for (int i = variants.size() - 1; i >= 0; i--) {
        int variant = variants.getInt(i);
        writer.addDelta(
            deltas.getValues(variant),
            deltas.getTallies().getTally(variant),
            createAddress(variant));
      }
      consumer.accept(writer.finishUpdate(deltas.getKey(group)));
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

  private @Nullable RowAddress createAddress(int variant) {
    int first = addedRowsByVariant.getFirst(variant);
    if (rowLists == null || first == LinkedLists.END) {
      return null;
    }
    for (int index = first; index != LinkedLists.END; index = addedRowsByVariant.getNext(index)) {
      rowLists.appendRow(addedRows.getInt(index));
    }
    return rowLists.finishList(targetVersion);
  }
}
