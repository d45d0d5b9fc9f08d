package dev.fdrepair.repair.count.aggregate;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.primitives.Longs;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.count.SummaryWriter;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.count.index.KeyIndex;
import dev.fdrepair.repair.table.ChangeLog;
import dev.fdrepair.repair.table.RowOrder;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of the split groups of a grouping. It keeps its own variants, and counts the
 * values that their hash assigns to it. A value's whole count is thus on one worker, so the key's
 * owner gets the exact summary by merging partial ones. Every worker has a copy of that summary.
 * One thread at a time uses an instance.
 */
final class SplitGroups {
  /** A change travels as values, as a partial summary and as a summary. */
  private static final int UPDATE_ROUND_COUNT = 3;

  private final GroupingChannel channel;
  private final SummaryWriter summaryWriter;
  private final @Nullable KeyIndex index;
  private final List<ValueCounter> valueCounters = new ArrayList<>();

  /** A row count here is negative if a row has left a variant that another worker represents. */
  private final GroupStore localVariants;

  private final Int2ObjectMap<ByteSlice> summariesByGroup = new Int2ObjectOpenHashMap<>();

  /** For each owned group, the latest partial summaries by position and sender. */
  private final Int2ObjectMap<Table<Integer, Integer, GroupSummary>> partsByGroup =
      new Int2ObjectOpenHashMap<>();

  private final BitSet groupsWithNewParts = new BitSet();

  /** The rounds until all summaries include the changes that any worker has sent. */
  private int remainingUpdateRoundCount;

  /** Whether any worker has kept values for a later round, so that the counts are incomplete. */
  private boolean expectsValues;

  /** The counts of one value column. */
  private final class ValueCounter {
    final int position;
    final AggregateFormat format;
    final SummaryFormat summaryFormat;
    final GroupSummarizer summarizer;
    final GroupStore counts;
    final BitSet changedGroups = new BitSet();
    final long[] aggregate;
    GroupStore unsentChanges;

    /** The earlier changes, which are sent from {@code nextVariant} of {@code nextGroup} on. */
    GroupStore outgoingChanges;

    int nextGroup;

    /** {@link GroupStore#NONE} stands for the group's first variant. */
    int nextVariant = GroupStore.NONE;

    ValueCounter(int position) {
      this.position = position;
      Grouping grouping = channel.getGrouping();
      Grouping columnGrouping =
          grouping.withValueColumns(List.of(grouping.getValueColumns().get(position)));
      format = new AggregateFormat(channel.getContext().table().getRuleSet(), columnGrouping);
      summaryFormat = new SummaryFormat(columnGrouping);
      summarizer = new GroupSummarizer(columnGrouping, format, channel::reserveSummaryBytes);
      unsentChanges = new GroupStore(format, channel.getContext().slabs());
      outgoingChanges = new GroupStore(format, channel.getContext().slabs());
      counts = new GroupStore(format, channel.getContext().slabs());
      aggregate = new long[format.getWidth()];
    }

    void addChange(ByteSlice key, ByteSlice cell, long[] variantAggregate) {
      for (int measure = 0; measure < aggregate.length; measure++) {
        aggregate[measure] =
            variantAggregate[format.mapMeasure(measure, channel.getAggregateFormat())];
      }
      unsentChanges.addAggregate(unsentChanges.findOrAddGroup(key), cell, aggregate);
    }

    boolean hasUnsentChanges() {
      return outgoingChanges.getGroupCount() > 0 || unsentChanges.getGroupCount() > 0;
    }

    /** Sends changes until the channel has queued {@code maxQueuedBytes}. */
    void sendChanges(long maxQueuedBytes) {
      long remainingBytes =
          hasUnsentChanges() ? maxQueuedBytes - channel.getChannel().getQueuedBytes() : 0;
      while (remainingBytes > 0 && hasUnsentChanges()) {
        if (outgoingChanges.getGroupCount() == 0) {
          GroupStore emptyStore = outgoingChanges;
          outgoingChanges = unsentChanges;
          unsentChanges = emptyStore;
        }
        remainingBytes -= sendNextValues(remainingBytes);
        if (nextVariant == GroupStore.NONE && ++nextGroup == outgoingChanges.getGroupCount()) {
          outgoingChanges.clear();
          nextGroup = 0;
        }
      }
    }

    /**
     * Sends values of {@code nextGroup} until they reach {@code maxBytes}, and returns their size.
     */
    private long sendNextValues(long maxBytes) {
      ByteSlice key = outgoingChanges.getKey(nextGroup);
      long keyHash = channel.hashKey(key);
      var valuesByWorker = new Int2ObjectOpenHashMap<MessageWriter>();
      long byteCount = 0;
      if (nextVariant == GroupStore.NONE) {
        nextVariant = outgoingChanges.getFirstVariant(nextGroup);
      }
      for (;
          nextVariant != GroupStore.NONE && byteCount < maxBytes;
          nextVariant = outgoingChanges.getNextVariant(nextVariant)) {
        outgoingChanges.readAggregate(nextVariant, aggregate);
        if (Longs.min(aggregate) != 0 || Longs.max(aggregate) != 0) {
          ByteSlice cell = outgoingChanges.getValues(nextVariant);
          MessageWriter values =
              valuesByWorker.computeIfAbsent(
                  channel.getContext().getOwner(keyHash + cell.hashBytes()),
                  _ -> new MessageWriter());
          values.writeRawBytes(cell);
          GroupingChannel.writeAggregate(aggregate, values);
          byteCount += cell.getLength();
        }
      }
      valuesByWorker.forEach(
          (worker, values) -> sendMessage(MessageType.SPLIT_VALUES, worker, key, values.asSlice()));
      return byteCount;
    }

    void countValues(ByteSlice key, MessageReader values) {
      int group = counts.findOrAddGroup(key);
      changedGroups.set(group);
      while (values.hasRemaining()) {
        ByteSlice cell = values.readEncodedValue();
        GroupingChannel.readAggregate(values, aggregate);
        counts.addAggregate(group, cell, aggregate);
      }
    }

    void sendPartialSummaries() {
      changedGroups.stream()
          .forEach(group -> {
            ByteSlice key = counts.getKey(group);
            sendMessage(
                MessageType.PARTIAL_SUMMARY,
                channel.getOwner(key),
                key,
                summarizer.summarizeGroup(counts, group));
          });
      changedGroups.clear();
    }

    private void sendMessage(MessageType type, int destination, ByteSlice key, ByteSlice body) {
      MessageWriter writer = channel.startMessage(type, destination);
      writer.writeByteString(key);
      writer.writeVarint(position);
      writer.writeByteString(body);
    }
  }

  /** Without an {@code index}, no key is split. */
  SplitGroups(GroupingChannel channel, @Nullable KeyIndex index) {
    this.channel = channel;
    this.index = index;
    summaryWriter = new SummaryWriter(channel.getSummaryFormat(), channel::reserveSummaryBytes);
    localVariants = new GroupStore(channel.getAggregateFormat(), channel.getContext().slabs());
    if (index != null && index.hasSplitKeys()) {
      for (int position = 0;
          position < channel.getGrouping().getValueColumns().size();
          position++) {
        valueCounters.add(new ValueCounter(position));
      }
      loadEntries(index);
    }
  }

  boolean isSplit(long keyHash) {
    return index != null && index.isSplit(keyHash);
  }

  /**
   * Returns this worker's variants. The store has every split group that {@linkplain #hasSummary
   * has a summary}.
   */
  GroupStore getLocalVariants() {
    return localVariants;
  }

  /** Returns the summary of a group of {@link #getLocalVariants}, or of {@link GroupStore#NONE}. */
  ByteSlice getSummary(int group) {
    ByteSlice summary = summariesByGroup.get(group);
    return summary == null
        ? new GroupSummarizer(
                channel.getGrouping(), channel.getAggregateFormat(), channel::reserveSummaryBytes)
            .summarizeAbsentGroup()
        : summary;
  }

  /**
   * Whether the group's summary has been broadcast. It has not if all of its rows left before the
   * first round, and then only their former holders know the group.
   */
  boolean hasSummary(int group) {
    return summariesByGroup.containsKey(group);
  }

  boolean isOwned(int group) {
    return channel.getOwner(localVariants.getKey(group)) == channel.getContext().getWorkerIndex();
  }

  /** Applies a change of this worker's rows, which {@link #sendMessages} passes on. */
  void addChange(ByteSlice key, ByteSlice values, long[] aggregate, long address) {
    int variant = localVariants.addAggregate(localVariants.findOrAddGroup(key), values, aggregate);
    if (address != ChangeSender.NO_ADDRESS) {
      localVariants.addAddress(variant, address);
    }
    MessageReader cells = values.openReader();
    for (ValueCounter counter : valueCounters) {
      counter.addChange(key, cells.readEncodedValue(), aggregate);
    }
  }

  void handleMessage(MessageType type, MessageReader reader, int sender) {
    if (type == MessageType.SPLIT_UPDATE) {
      remainingUpdateRoundCount = UPDATE_ROUND_COUNT;
      expectsValues |= reader.readInt() != 0;
      return;
    }
    ByteSlice key = reader.readSlice();
    int group = localVariants.findOrAddGroup(key);
    if (type == MessageType.SPLIT_SUMMARY) {
      summariesByGroup.put(group, ByteSlice.of(reader.readByteString()));
      return;
    }
    ValueCounter counter = valueCounters.get(reader.readInt());
    if (type == MessageType.SPLIT_VALUES) {
      counter.countValues(key, reader.readSlice().openReader());
    } else {
      GroupSummary part = counter.summaryFormat.wrapSummary(ByteSlice.of(reader.readByteString()));
      partsByGroup
          .computeIfAbsent(group, _ -> HashBasedTable.create())
          .put(counter.position, sender, part);
      groupsWithNewParts.set(group);
    }
  }

  /** Whether a summary may lack a change that a worker has sent. It is equal on all workers. */
  boolean isUpdating() {
    return remainingUpdateRoundCount > 0;
  }

  /** Makes all workers wait for the changes that this one sends in the next round. */
  void announceUpdate() {
    broadcastUpdate(/* hasBacklog= */ false);
  }

  private void broadcastUpdate(boolean hasBacklog) {
    channel.startBroadcast(MessageType.SPLIT_UPDATE).writeVarint(hasBacklog ? 1 : 0);
  }

  private boolean hasUnsentChanges() {
    return valueCounters.stream().anyMatch(ValueCounter::hasUnsentChanges);
  }

  /** Acts on the messages of a round. */
  void finishRound() {
    // The partial summaries wait for the announced values, even if those have come in this round.
    remainingUpdateRoundCount = Math.max(0, remainingUpdateRoundCount - (expectsValues ? 0 : 1));
    if (remainingUpdateRoundCount > 1) {
      channel.getChannel().requestFollowUpRound();
    }
    sendMessages();
    expectsValues = false;
  }

  /** Takes the pending changes one step further. Values beyond a round's size stay for the next. */
  void sendMessages() {
    if (hasUnsentChanges()) {
      long maxQueuedBytes = channel.getChannel().getQueuedBytes() + channel.getMaxRoundBytes();
      valueCounters.forEach(counter -> counter.sendChanges(maxQueuedBytes));
      broadcastUpdate(hasUnsentChanges());
    }
    if (!expectsValues) {
      valueCounters.forEach(ValueCounter::sendPartialSummaries);
    }
    groupsWithNewParts.stream().forEach(this::broadcastSummary);
    groupsWithNewParts.clear();
  }

  void searchGroups(ViolationSearch search) {
    for (int group = 0; group < localVariants.getGroupCount(); group++) {
      if (search.needsSummary(localVariants, group)) {
        var _ = search.examineGroup(localVariants, group, getSummary(group), /* isSplit= */ true);
      } else {
        search.selectNamedGroup(localVariants, group, /* isSplit= */ true);
      }
    }
  }

  private void loadEntries(KeyIndex entryIndex) {
    long[] entries = entryIndex.listSplitEntries();
    RowOrder order = RowOrder.sortRows(entryIndex.getRows(entries));
    TupleCursor cursor = entryIndex.openCursor(order.rows());
    long[] aggregate = new long[channel.getAggregateFormat().getWidth()];
    while (cursor.advanceRow()) {
      checkState(cursor.encodeTuple(ChangeLog.NO_CHANGE), "an indexed row is in no group");
      long entry = entries[order.originalIndexes()[cursor.getIndex()]];
      entryIndex.readSplitAggregate(entry, aggregate);
      addChange(cursor.getKey(), cursor.getValues(), aggregate, entry);
    }
  }

  private void broadcastSummary(int group) {
    Table<Integer, Integer, GroupSummary> parts = partsByGroup.get(group);
    for (ValueCounter counter : valueCounters) {
      int column = channel.getGrouping().getValueColumns().get(counter.position);
      var builder = new ColumnSummaryBuilder(column);
      parts
          .row(counter.position)
          .values()
          .forEach(part -> builder.addSummary(part.decodeColumn(column)));
      summaryWriter.addColumn(builder.buildSummary());
    }
    Collection<GroupSummary> firstColumnParts = parts.row(0).values();
    MessageWriter writer = channel.startBroadcast(MessageType.SPLIT_SUMMARY);
    writer.writeByteString(localVariants.getKey(group));
    writer.writeByteString(
        summaryWriter.finishSummary(
            firstColumnParts.stream().mapToLong(GroupSummary::rowCount).sum(),
            firstColumnParts.stream().mapToLong(GroupSummary::weight).sum()));
  }
}
