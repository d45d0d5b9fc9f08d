package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.repair.screen.ProjectionIndex;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.wire.ByteStringList;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.ObjIntConsumer;

/**
 * The holder's role for one determinant: it supplies the exact snapshot values of its entries. It
 * queues the fetches of one round, and then reads their rows in bulk.
 */
final class RowHolder {
  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;

  // The entry of each fetch, and the remaining fields of its body.
  private final IntArrayList screenNumbers = new IntArrayList();
  private final IntArrayList owners = new IntArrayList();
  private final IntArrayList ordinals = new IntArrayList();
  private final ByteStringList remainders = new ByteStringList();

  RowHolder(GroupingContext context, ScreenedKeys screenedKeys) {
    this.context = context;
    this.screenedKeys = screenedKeys;
  }

  void queueFetch(CountMessage fetch, int owner) {
    MessageReader reader = fetch.body().openReader();
    screenNumbers.add(reader.readInt());
    owners.add(owner);
    ordinals.add(reader.readInt());
    remainders.addString(reader.readRemainingBytes());
  }

  /** Passes the update that answers each queued fetch to {@code consumer}, with its resolver. */
  void answerFetches(ObjIntConsumer<CountMessage> consumer) {
    var order = RowOrder.sortRows(findRows());
    var cursor = new TupleCursor(context, order.rows());
    var writer = new UpdateWriter(context.getTallyFormat());
    while (cursor.advanceRow()) {
      boolean isInGroup = cursor.encodeTuple(ChangeLog.NO_CHANGE);
      checkState(isInGroup, "the indexed row %s is in no group", cursor.getRow());
      int fetch = order.originalIndexes()[cursor.getIndex()];
      MessageReader reader = remainders.getString(fetch).openReader();
      boolean isSoleEntry = reader.readBoolean();
      int resolver = reader.readInt();
      Tally tally = context.getTallyFormat().readTally(reader);
      RowAddress address =
          tally.rowCount() == 1
              ? new RowAddress(
                  RowAddress.Kind.ROW, context.getWorker().getIndex(), 0, cursor.getRow())
              : getVariantAddress(owners.getInt(fetch), ordinals.getInt(fetch), isSoleEntry);
      writer.addDelta(cursor.getValues(), tally, address);
      consumer.accept(writer.finishUpdate(cursor.getKey()), resolver);
    }
  }

  /** This loop does nothing else, so that its cache misses overlap. */
  private int[] findRows() {
    int[] rows = new int[owners.size()];
    for (int fetch = 0; fetch < rows.length; fetch++) {
      ProjectionIndex index = screenedKeys.getIndex(screenNumbers.getInt(fetch));
      rows[fetch] = index.getRow(owners.getInt(fetch), ordinals.getInt(fetch));
    }
    return rows;
  }

  /** Returns the address that reaches all rows of an entry's variant in the fewest hops. */
  private RowAddress getVariantAddress(int owner, int ordinal, boolean isSoleEntry) {
    int holder = context.getWorker().getIndex();
    return isSoleEntry
        ? new RowAddress(RowAddress.Kind.ENTRY, holder, owner, ordinal)
        : new RowAddress(RowAddress.Kind.VARIANT, owner, holder, ordinal);
  }
}
