package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.codec.AggregateFormat;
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
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends changes to the aggregates of variants to the resolvers. Successive changes of one key share
 * a message. Those of a key that has occurred recently are added up first, so that a frequent key
 * takes few messages. Many rewrites take several rounds. One thread at a time uses it.
 */
final class ChangeSender {
  static final long NO_ADDRESS = -1;

  /** Keeps the pending changes in the CPU cache, and still merges those of a frequent key. */
  private static final int MAX_RECENT_KEY_COUNT = 1 << 11;

  private static final int RECENT_KEY_BIT_COUNT = 16 * MAX_RECENT_KEY_COUNT;

  /** The rewritten rows between two tests of the round's size each get this much of its limit. */
  private static final int BYTES_PER_ROW = 1 << 10;

  private final GroupingChannel channel;
  private final @Nullable RowLocator locator;
  private final @Nullable SplitGroups splitGroups;
  private final LongArrayList addresses = new LongArrayList();
  private final long[] aggregate;
  private final ChangeCodec codec;
  private GroupStore changes;
  private Consumer<ByteSlice> keyListener = _ -> {};

  /** A Bloom filter with one bit per key hash. */
  private final BitSet recentKeys = new BitSet();

  private int recentKeyCount;

  /** The key of the last change, or empty if no change is queued. No encoded key is empty. */
  private final MessageWriter currentKey = new MessageWriter();

  private long currentKeyHash;

  /** That key's group in {@link #changes}, or NONE if its changes go straight to {@link #codec}. */
  private int currentGroup = GroupStore.NONE;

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
    aggregate = new long[channel.getAggregateFormat().getWidth()];
    codec = new ChangeCodec(channel);
    changes = new GroupStore(channel);
  }

  /** Queues a change. {@code address} locates the rows that it adds, or is {@link #NO_ADDRESS}. */
  void addChange(ByteSlice key, ByteSlice values, long[] changeAggregate, long address) {
    if (!key.hasSameBytes(currentKey.asSlice())) {
      selectKey(key);
    }
    if (currentGroup == GroupStore.NONE) {
      codec.appendChange(values, changeAggregate, locator == null ? NO_ADDRESS : address);
      return;
    }
    int variant = changes.addAggregate(currentGroup, values, changeAggregate);
    if (address != NO_ADDRESS && locator != null) {
      changes.addAddress(variant, address);
    }
  }

  private void selectKey(ByteSlice key) {
    finishCurrentKey();
    if (Math.max(recentKeyCount, changes.getGroupCount()) >= MAX_RECENT_KEY_COUNT) {
      sendPendingGroups();
      changes.clear();
      recentKeys.clear();
      recentKeyCount = 0;
    }
    currentKey.writeRawBytes(key);
    currentKeyHash = channel.hashKey(key);
    currentGroup =
        tryAddRecentKey(currentKeyHash)
                && (splitGroups == null || !splitGroups.isSplit(currentKeyHash))
            ? GroupStore.NONE
            : changes.findOrAddGroup(key, currentKeyHash);
  }

  private void finishCurrentKey() {
    codec.sendMessage(currentKey.asSlice(), currentKeyHash);
    currentKey.clear();
  }

  /** Returns false if {@link #recentKeys} already has {@code keyHash}. */
  private boolean tryAddRecentKey(long keyHash) {
    int bit = (int) keyHash & (RECENT_KEY_BIT_COUNT - 1);
    if (recentKeys.get(bit)) {
      return false;
    }
    recentKeyCount++;
    recentKeys.set(bit);
    return true;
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

  /** Sends the changes that {@code producer} adds, in as many rounds as they need. */
  void sendInRounds(Runnable producer) {
    codec.startDeferring();
    producer.run();
    sendChanges();
    sendBacklog();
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

  /** A rewrite must not overtake the change that has added its row's old tuple. */
  private void sendBacklog() {
    if (!codec.trySendDeferredMessages()) {
      var _ = channel.startBroadcast(MessageType.MORE_CHANGES);
      return;
    }
    int sliceSize = Math.clamp(channel.getMaxRoundBytes() / BYTES_PER_ROW, 1, 1 << 16);
    while (sentRowCount < rewrittenRows.length) {
      int end = Math.min(rewrittenRows.length, sentRowCount + sliceSize);
      sentRowCount +=
          moveFirstRows(
              Arrays.copyOfRange(rewrittenRows, sentRowCount, end),
              channel.getMaxRoundBytes(),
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
    var _ = moveFirstRows(rows, Long.MAX_VALUE, oldVersion, filter);
  }

  /**
   * Like {@link #moveRows}, but stops once the tuples have {@code maxTupleBytes}, and returns the
   * number of moved rows.
   */
  private int moveFirstRows(
      int[] rows, long maxTupleBytes, int oldVersion, Predicate<ByteSlice> filter) {
    WorkingTable table = channel.getContext().table();
    ChangeLog log = table.getChangeLog();
    AggregateFormat format = channel.getAggregateFormat();
    long[] rowAggregate = new long[format.getWidth()];
    TupleCursor cursor = channel.getContext().openCachedCursor(channel.getGrouping(), rows);
    int rowCount = 0;
    for (long tupleBytes = 0; tupleBytes < maxTupleBytes && cursor.advanceRow(); rowCount++) {
      int latestChange = cursor.findLatestChange();
      long weight = format.measureRow(format.getWeightMeasure(), table, cursor.getRow());
      long address = locator == null ? NO_ADDRESS : locator.getRewrittenAddress(latestChange);
      if (cursor.encodeTuple(log.findChangeInVersion(latestChange, oldVersion))
          && filter.test(cursor.getKey())) {
        rowAggregate[AggregateFormat.ROW_COUNT] = -1;
        rowAggregate[format.getWeightMeasure()] = -weight;
        addChange(cursor.getKey(), cursor.getValues(), rowAggregate, NO_ADDRESS);
        tupleBytes += (long) cursor.getKey().getLength() + cursor.getValues().getLength();
      }
      if (cursor.encodeTuple(latestChange) && filter.test(cursor.getKey())) {
        rowAggregate[AggregateFormat.ROW_COUNT] = 1;
        rowAggregate[format.getWeightMeasure()] = weight;
        addChange(cursor.getKey(), cursor.getValues(), rowAggregate, address);
        tupleBytes += (long) cursor.getKey().getLength() + cursor.getValues().getLength();
      }
    }
    sendChanges();
    return rowCount;
  }

  /** Sends the queued changes, and releases their memory. */
  void sendChanges() {
    finishCurrentKey();
    sendPendingGroups();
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
        appendVariants(group);
        codec.sendMessage(key, keyHash);
      }
    }
  }

  /** Reads the changes that follow the key in a {@link MessageType#CHANGES} message. */
  void readChanges(MessageReader reader, int sender, GroupStore store, int group) {
    codec.readChanges(reader.readSlice(), sender, store, group);
  }

  private void applyLocally(ByteSlice key, int group, SplitGroups target) {
    for (int variant = changes.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = changes.getNextVariant(variant)) {
      changes.readAggregate(variant, aggregate);
      target.addChange(key, changes.getValues(variant), aggregate, getAddress(variant));
    }
  }

  private void appendVariants(int group) {
    for (int variant = changes.getFirstVariant(group);
        variant != GroupStore.NONE;
        variant = changes.getNextVariant(variant)) {
      changes.readAggregate(variant, aggregate);
      codec.appendChange(changes.getValues(variant), aggregate, getAddress(variant));
    }
  }

  private long getAddress(int variant) {
    addresses.clear();
    changes.listAddresses(variant, addresses);
    return mergeAddresses(addresses);
  }
}
