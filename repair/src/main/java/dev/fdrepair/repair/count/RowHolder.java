package dev.fdrepair.repair.count;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.repair.screen.ProjectionIndex;
import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.ObjIntConsumer;

/**
 * The holder's role for one determinant: it supplies the exact snapshot values of its entries. It
 * queues the fetches of one round, and then reads their rows in bulk.
 */
final class RowHolder {
  private final GroupingContext context;
  private final ScreenedKeys screenedKeys;
  private final IntArrayList rows = new IntArrayList();

  /** For each of {@code rows}: its resolver, its variant's tally and its variant's address. */
  private final ByteStringList fetches = new ByteStringList();

  private final MessageWriter buffer = new MessageWriter();

  RowHolder(GroupingContext context, ScreenedKeys screenedKeys) {
    this.context = context;
    this.screenedKeys = screenedKeys;
  }

  void queueFetch(CountMessage fetch, int owner) {
    MessageReader reader = fetch.body().openReader();
    ProjectionIndex index = screenedKeys.getIndex(reader.readInt());
    int ordinal = reader.readInt();
    boolean isSoleEntry = reader.readBoolean();
    int resolver = reader.readInt();
    Tally tally = context.getTallyFormat().readTally(reader);
    int row = index.getRow(owner, ordinal);
    RowAddress address =
        tally.rowCount() == 1
            ? new RowAddress(RowAddress.Kind.ROW, context.getWorker().getIndex(), 0, row)
            : getVariantAddress(owner, ordinal, isSoleEntry);
    buffer.clear();
    buffer.writeVarint(resolver);
    context.getTallyFormat().writeTally(buffer, tally);
    AddressCodec.writeAddress(buffer, address);
    rows.add(row);
    fetches.addString(buffer.asSlice());
  }

  /** Passes the update that answers each queued fetch to {@code consumer}, with its resolver. */
  void answerFetches(ObjIntConsumer<CountMessage> consumer) {
    var order = RowOrder.sortRows(rows.toIntArray());
    var cursor = new TupleCursor(context, order.rows());
    var writer = new UpdateWriter(context.getTallyFormat());
    while (cursor.advanceRow()) {
      boolean isInGroup = cursor.encodeTuple(ChangeLog.SNAPSHOT_VERSION);
      checkState(isInGroup, "the indexed row %s is in no group", cursor.getRow());
      MessageReader fetch =
          fetches.getString(order.originalIndexes()[cursor.getIndex()]).openReader();
      int resolver = fetch.readInt();
      writer.addDelta(
          cursor.getValues(),
          context.getTallyFormat().readTally(fetch),
          AddressCodec.readAddress(fetch));
      consumer.accept(writer.finishUpdate(cursor.getKey()), resolver);
    }
  }

  /** Returns the address that reaches all rows of an entry's variant in the fewest hops. */
  private RowAddress getVariantAddress(int owner, int ordinal, boolean isSoleEntry) {
    int holder = context.getWorker().getIndex();
    return isSoleEntry
        ? new RowAddress(RowAddress.Kind.ENTRY, holder, owner, ordinal)
        : new RowAddress(RowAddress.Kind.VARIANT, owner, holder, ordinal);
  }
}
