package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.CountContext;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * An index whose groups are small, through which {@link RoutedCounter}s find rows. The index
 * describes the rows as they were scanned. So the owner of a key also collects the addresses of the
 * rows that have that key, or had it, and have changed in a <em>tracked</em> column.
 *
 * <p>A message is the low half of a key hash and an address. Any thread may list addresses while no
 * other method runs.
 */
final class Route {
  /** Each requester would receive the values of all rows, so a larger group is rejected. */
  private static final int MAX_ROW_COUNT = 4096;

  /** The qualifiers of the addresses of changed rows. */
  enum Change {
    /** A row of the indexed snapshot that the pass's snapshot lacks or has with another key. */
    REMOVED(0),
    /** A row of the pass's snapshot that the indexed one lacks or has with another key. */
    ADDED(1),
    /** A row of the pass's snapshot that the pass has rewritten. */
    REWRITTEN(2),

    /**
     * A row of the indexed snapshot that the pass's snapshot has with the same key and other cells.
     */
    UPDATED(3);

    private static final List<Change> CHANGES = List.of(values());

    private final int code;

    Change(int code) {
      this.code = code;
    }

    static Change fromAddress(long address) {
      return CHANGES.get(RowAddresses.getQualifier(address));
    }
  }

  private final CountContext context;
  private final KeyIndex index;
  private final Grouping keyGrouping;
  private final Channel channel = new Channel();
  private final BitSet trackedColumns = new BitSet();
  private final BitSet newColumns = new BitSet();
  private boolean isUpdating;

  /** Numbers the low halves of the key hashes. */
  private final SlotTable keyNumbers;

  /** By key number, the offset of its last pair in {@link #changedRows}. */
  private final SpillableLongList lastOffsets;

  /** Pairs of an address and the offset of the previous pair of its key hash, or -1. */
  private final SpillableLongList changedRows;

  Route(CountContext context, KeyIndex index) {
    this.context = context;
    this.index = index;
    keyGrouping = index.getKeyGrouping();
    keyNumbers = new SlotTable(context.slabs());
    lastOffsets = new SpillableLongList(context.slabs());
    changedRows = new SpillableLongList(context.slabs());
  }

  KeyIndex getIndex() {
    return index;
  }

  Channel getChannel() {
    return channel;
  }

  /** All workers call this between the same rounds, and then {@link #receiveMessages}. */
  void trackColumns(BitSet columns) {
    newColumns.or(columns);
    newColumns.andNot(trackedColumns);
  }

  boolean tracksColumns(BitSet columns) {
    return columns.stream().allMatch(trackedColumns::get);
  }

  /** Whether the next round brings the changes of newly tracked columns. */
  boolean isUpdating() {
    return isUpdating;
  }

  void sendRewrites(int oldVersion) {
    if (!trackedColumns.isEmpty()) {
      sendRewrittenRows(trackedColumns, oldVersion, new Long2IntOpenHashMap());
    }
  }

  boolean hasWork() {
    return channel.hasReceivedMessages() || isUpdating || !newColumns.isEmpty();
  }

  void receiveMessages() {
    channel.readMessages((reader, sender) -> {
      while (reader.hasRemaining()) {
        addChangedRow(reader.readFixedInt(), RowAddresses.readAddress(reader, sender));
      }
    });
    isUpdating = !newColumns.isEmpty();
    if (isUpdating) {
      var countsByKeyHash = new Long2IntOpenHashMap();
      if (trackedColumns.isEmpty()) {
        index.visitChangedKeys((key, _, aggregate, row) ->
            sendRow(
                hashKey(key),
                aggregate[AggregateFormat.ROW_COUNT] < 0 ? Change.REMOVED : Change.ADDED,
                row,
                countsByKeyHash));
      }
      BitSet sentColumns = keyGrouping.listColumns();
      sentColumns.or(trackedColumns);
      index.visitUpdatedRows(
          newColumns,
          sentColumns,
          (key, row) -> sendRow(hashKey(key), Change.UPDATED, row, countsByKeyHash));
      sendRewrittenRows(newColumns, ChangeLog.SNAPSHOT_VERSION, countsByKeyHash);
      trackedColumns.or(newColumns);
      newColumns.clear();
    }
  }

  /**
   * Replaces {@code addresses} by the distinct entries and changed rows that may have a key that
   * this worker owns. Returns false if they have too many rows.
   */
  boolean tryListAddresses(long keyHash, LongArrayList addresses) {
    addresses.clear();
    int number = findKeyNumber((int) keyHash);
    for (int offset = number == SlotTable.NO_ID ? -1 : (int) lastOffsets.get(number);
        offset >= 0;
        offset = (int) changedRows.get(offset + 1)) {
      if (addresses.size() == MAX_ROW_COUNT) {
        return false;
      }
      addresses.add(changedRows.get(offset));
    }
    if (addresses.size() > 1) {
      long[] distinctAddresses = addresses.longStream().distinct().toArray();
      addresses.clear();
      addresses.addElements(0, distinctAddresses);
    }
    return index.tryListEntries(keyHash, MAX_ROW_COUNT, addresses);
  }

  private void sendRewrittenRows(
      BitSet columns, int oldVersion, Long2IntOpenHashMap countsByKeyHash) {
    ChangeLog log = context.table().getChangeLog();
    int[] rows = log.findChangedRows(columns, oldVersion);
    BitSet keyColumns = keyGrouping.listColumns();
    TupleCursor cursor = context.openCachedCursor(keyGrouping, rows);
    while (cursor.advanceRow()) {
      if (cursor.encodeTuple(ChangeLog.NO_CHANGE)) {
        sendRow(hashKey(cursor.getKey()), Change.REWRITTEN, cursor.getRow(), countsByKeyHash);
      }
      int latestChange = cursor.findLatestChange();
      if (log.findColumnChange(latestChange, keyColumns) != ChangeLog.NO_CHANGE
          && cursor.encodeTuple(latestChange)) {
        sendRow(hashKey(cursor.getKey()), Change.REWRITTEN, cursor.getRow(), countsByKeyHash);
      }
    }
  }

  private long hashKey(ByteSlice key) {
    return context.hasher().hashKey(keyGrouping, key);
  }

  /** Omits the rows of a key that its owner rejects anyway. */
  private void sendRow(long keyHash, Change change, int row, Long2IntOpenHashMap countsByKeyHash) {
    int owner = context.getOwner(keyHash);
    if (!index.isSplit(keyHash) && countsByKeyHash.addTo(keyHash, 1) <= MAX_ROW_COUNT) {
      MessageWriter writer = channel.getWriter(owner);
      writer.writeFixedInt((int) keyHash);
      RowAddresses.writeAddress(
          RowAddresses.createAddress(
              context.getWorkerIndex(), RowAddresses.Kind.ROW, change.code, row),
          writer);
    }
  }

  private int findKeyNumber(int keyHash) {
    return keyNumbers.getId(keyNumbers.findFirstSlot(keyHash));
  }

  private void addChangedRow(int keyHash, long address) {
    int number = findKeyNumber(keyHash);
    if (number == SlotTable.NO_ID) {
      number = lastOffsets.getSize();
      keyNumbers.addId(keyHash, number);
      lastOffsets.add(-1);
    }
    changedRows.add(address);
    changedRows.add(lastOffsets.get(number));
    lastOffsets.set(number, changedRows.getSize() - 2L);
  }
}
