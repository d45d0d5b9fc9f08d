package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.count.codec.TallyFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds up changes to the tallies of variants, and sends them to the resolvers in one message for
 * each key. Many rewrites take several rounds. One thread at a time uses it.
 */
final class ChangeSender {
  static final long NO_ADDRESS = -1;

  /** Keeps the pending changes in the CPU cache, and still merges those of a frequent key. */
  private static final int MAX_PENDING_GROUP_COUNT = 1 << 10;

  /** The rewritten rows between two tests of the round's size each get this much of its limit. */
  private static final int BYTES_PER_ROW = 1 << 10;

  private final GroupingChannel channel;
  private final @Nullable RowLocator locator;
  private final @Nullable SplitGroups splitGroups;
  private final LongArrayList addresses = new LongArrayList();
  private final long[] tally;
  private GroupStore changes;
  private Consumer<ByteSlice> keyListener = _ -> {};

  // The rewrites of the current call.
  private int[] rewrittenRows = IntArrays.EMPTY_ARRAY;
  private int sentRowCount;
  private int countedVersion;

  /** Whether the current round has had {@link MessageType#MORE_CHANGES}. */
  private boolean hasReceivedBacklog;

  /** Creates a sender for a grouping without split groups, whose rows no search selects. */
  ChangeSender(GroupingChannel channel) {
    this(channel, null, null);
  }

  /** Without a {@code locator}, the changes have no addresses. */
  ChangeSender(
      GroupingChannel channel, @Nullable RowLocator locator, @Nullable SplitGroups splitGroups) {
    this.channel = channel;
    this.locator = locator;
    this.splitGroups = splitGroups;
    tally = new long[channel.getTallyFormat().getWidth()];
    changes = new GroupStore(channel);
  }

  /** Queues a change. {@code address} locates the rows that it adds, or is {@link #NO_ADDRESS}. */
  void addChange(ByteSlice key, ByteSlice values, long[] changeTally, long address) {
    int variant = changes.addTally(changes.findOrAddGroup(key), values, changeTally);
    if (address != NO_ADDRESS && locator != null) {
      changes.addAddress(variant, address);
    }
    if (changes.getGroupCount() > MAX_PENDING_GROUP_COUNT) {
      sendPendingGroups();
      changes.clear();
    }
  }

  /** Returns one address for all of {@code list}, or {@link #NO_ADDRESS} if it is empty. */
  long mergeAddresses(LongList list) {
    return switch (list.size()) {
      case 0 -> NO_ADDRESS;
      case 1 -> list.getLong(0);
      default -> Objects.requireNonNull(locator).storeList(list);
    };
  }

  /** Returns the rows that have been rewritten under this grouping since {@code oldVersion}. */
  int[] findChangedRows(int oldVersion) {
    return channel
        .getContext()
        .table()
        .getChangeLog()
        .findChangedRows(channel.getGrouping().listColumns(), oldVersion);
  }

  /** Makes {@code listener} receive the old and the new key of each rewrite. */
  void setKeyListener(Consumer<ByteSlice> listener) {
    keyListener = listener;
  }

  /** Starts to send the rewrites since {@code oldVersion}, and sends any other queued change. */
  void sendRewrites(int oldVersion) {
    rewrittenRows = findChangedRows(oldVersion);
    sentRowCount = 0;
    countedVersion = oldVersion;
    sendChanges();
    sendBacklog();
  }

  /** Is called for {@link MessageType#MORE_CHANGES}. */
  void handleBacklog() {
    hasReceivedBacklog = true;
  }

  /**
   * Sends further rewrites, and returns whether the next round brings any worker's. The result is
   * equal on all workers.
   */
  boolean finishRound() {
    sendBacklog();
    boolean expectsChanges = hasReceivedBacklog;
    hasReceivedBacklog = false;
    return expectsChanges;
  }

  private void sendBacklog() {
    int sliceSize = Math.clamp(channel.getMaxRoundBytes() / BYTES_PER_ROW, 1, 1 << 16);
    while (sentRowCount < rewrittenRows.length) {
      int start = sentRowCount;
      sentRowCount = Math.min(rewrittenRows.length, start + sliceSize);
      moveRows(
          Arrays.copyOfRange(rewrittenRows, start, sentRowCount),
          countedVersion,
          key -> {
            keyListener.accept(key);
            return true;
          });
      if (sentRowCount < rewrittenRows.length && channel.isFull()) {
        var _ = channel.startBroadcast(MessageType.MORE_CHANGES);
        return;
      }
    }
    rewrittenRows = IntArrays.EMPTY_ARRAY;
  }

  /**
   * Moves each of the ascending {@code rows} from its variant in {@code oldVersion} to its current
   * one, where the key passes {@code filter}.
   */
  void moveRows(int[] rows, int oldVersion, Predicate<ByteSlice> filter) {
    WorkingTable table = channel.getContext().table();
    ChangeLog log = table.getChangeLog();
    int[] latestChanges = log.findLatestChanges(rows);
    TallyFormat format = channel.getTallyFormat();
    long[] rowTally = new long[format.getWidth()];
    TupleCursor cursor = channel.getContext().openCachedCursor(channel.getGrouping(), rows);
    while (cursor.advanceRow()) {
      int latestChange = latestChanges[cursor.getIndex()];
      long weight = format.measureRow(format.getWeightMeasure(), table, cursor.getRow());
      long address = locator == null ? NO_ADDRESS : locator.getRewrittenAddress(latestChange);
      if (cursor.encodeTuple(log.findChangeInVersion(latestChange, oldVersion))
          && filter.test(cursor.getKey())) {
        rowTally[TallyFormat.ROW_COUNT] = -1;
        rowTally[format.getWeightMeasure()] = -weight;
        addChange(cursor.getKey(), cursor.getValues(), rowTally, NO_ADDRESS);
      }
      if (cursor.encodeTuple(latestChange) && filter.test(cursor.getKey())) {
        rowTally[TallyFormat.ROW_COUNT] = 1;
        rowTally[format.getWeightMeasure()] = weight;
        addChange(cursor.getKey(), cursor.getValues(), rowTally, address);
      }
    }
    sendChanges();
  }

  /** Sends the queued changes, and releases their memory. */
  void sendChanges() {
    if (changes.getGroupCount() > 0) {
      sendPendingGroups();
    }
    changes.releaseMemory();
    changes = new GroupStore(channel);
  }

  private void sendPendingGroups() {
    for (int group = 0; group < changes.getGroupCount(); group++) {
      ByteSlice key = changes.getKey(group);
      long keyHash = changes.getKeyHash(group);
      if (splitGroups != null && splitGroups.isSplit(keyHash)) {
        applyLocally(key, group, splitGroups);
      } else {
        sendGroup(key, group, channel.getContext().getOwner(keyHash));
      }
    }
  }

  /** Reads the changes that follow the key in a {@link MessageType#CHANGES} message. */
  void readChanges(MessageReader reader, int sender, GroupStore store, int group) {
    ByteSlice values = ByteSlice.EMPTY;
    for (int remaining = reader.readElementCount(); remaining > 0; remaining--) {
      values = readDifference(reader, values);
      GroupingChannel.readTally(reader, tally);
      int variant = store.addTally(group, values, tally);
      if (reader.readBoolean()) {
        store.addAddress(variant, RowAddresses.readAddress(reader, sender));
      }
    }
  }

  private void applyLocally(ByteSlice key, int group, SplitGroups target) {
    for (int variant = changes.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = changes.getNextVariant(variant)) {
      changes.readTally(variant, tally);
      target.addChange(key, changes.getValues(variant), tally, getAddress(variant));
    }
  }

  private void sendGroup(ByteSlice key, int group, int owner) {
    MessageWriter writer = channel.startMessage(MessageType.CHANGES, owner);
    writer.writeByteString(key);
    writer.writeVarint(changes.countVariants(group));
    ByteSlice previousValues = ByteSlice.EMPTY;
    for (int variant = changes.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = changes.getNextVariant(variant)) {
      ByteSlice values = changes.getValues(variant);
      writeDifference(values, previousValues, writer);
      previousValues = values;
      changes.readTally(variant, tally);
      GroupingChannel.writeTally(tally, writer);
      long address = getAddress(variant);
      writer.writeBoolean(address != NO_ADDRESS);
      if (address != NO_ADDRESS) {
        RowAddresses.writeAddress(address, writer);
      }
    }
  }

  private long getAddress(int variant) {
    addresses.clear();
    changes.listAddresses(variant, addresses);
    return mergeAddresses(addresses);
  }

  private static void writeDifference(ByteSlice values, ByteSlice previous, MessageWriter writer) {
    int prefixLength = values.getCommonPrefixLength(previous);
    int suffixLength =
        values.getRange(prefixLength, values.getLength()).getCommonSuffixLength(previous);
    writer.writeVarint(prefixLength);
    writer.writeVarint(suffixLength);
    writer.writeByteString(values.getRange(prefixLength, values.getLength() - suffixLength));
  }

  private static ByteSlice readDifference(MessageReader reader, ByteSlice previous) {
    int prefixLength = reader.readInt();
    int suffixLength = reader.readInt();
    ByteSlice middle = reader.readSlice();
    if (prefixLength == 0 && suffixLength == 0) {
      return middle;
    }
    ByteSlice prefix = previous.getRange(0, prefixLength);
    ByteSlice suffix = previous.getRange(previous.getLength() - suffixLength, previous.getLength());
    var values = new MessageWriter(prefixLength + middle.getLength() + suffixLength);
    values.writeRawBytes(prefix);
    values.writeRawBytes(middle);
    values.writeRawBytes(suffix);
    return values.asSlice();
  }
}
