package dev.fdrepair.repair.count;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.screen.Projection;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.table.BulkRowReader;
import dev.fdrepair.repair.table.RowCells;
import dev.fdrepair.repair.wire.Channel;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the roles of one worker for one grouping share: how to read a row's key and values, and the
 * channel to the same grouping on the other workers. One thread uses it at a time.
 */
final class GroupingContext {
  private final Worker worker;
  private final Grouping grouping;
  private final TallyFormat tallyFormat;
  private final MessageCodec messageCodec;
  private final SummaryCodec summaryCodec;
  private final Channel channel = new Channel();

  GroupingContext(Worker worker, Grouping grouping, TallyFormat tallyFormat) {
    this.worker = worker;
    this.grouping = grouping;
    this.tallyFormat = tallyFormat;
    messageCodec = new MessageCodec(tallyFormat);
    summaryCodec = new SummaryCodec(tallyFormat.isWeighted());
  }

  Worker getWorker() {
    return worker;
  }

  Grouping getGrouping() {
    return grouping;
  }

  List<Integer> getValueColumns() {
    return grouping.getValueColumns();
  }

  Projection getProjection() {
    return new Projection(
        grouping.getKeyColumns(), grouping.getConditions(), grouping.getValueColumns(), false);
  }

  TallyFormat getTallyFormat() {
    return tallyFormat;
  }

  MessageCodec getMessageCodec() {
    return messageCodec;
  }

  SummaryCodec getSummaryCodec() {
    return summaryCodec;
  }

  Channel getChannel() {
    return channel;
  }

  /**
   * Visits each item with its row's snapshot cells in the key, conditions and {@code valueColumns}.
   */
  <T> void readRows(
      List<Integer> valueColumns,
      List<T> items,
      ToIntFunction<T> rowOfItem,
      BiConsumer<T, RowCells> visitor) {
    if (!items.isEmpty()) {
      var projection =
          new Projection(grouping.getKeyColumns(), grouping.getConditions(), valueColumns, false);
      new BulkRowReader(worker.table().getSnapshot(), projection.getColumns())
          .visitRows(items, rowOfItem, visitor);
    }
  }

  /** Returns null if the row is in no group. */
  @Nullable List<Value> findKeyValues(RowCells row) {
    return worker.table().getKey(row, grouping.getKeyColumns(), grouping.getConditions());
  }

  /** Returns the key of a row that is known to be in a group. */
  Tuple readKey(RowCells row) {
    return Tuple.ofKey(Objects.requireNonNull(findKeyValues(row)));
  }

  Tuple readValues(RowCells row) {
    return Tuple.ofCells(row, grouping.getValueColumns());
  }

  long hashKey(Tuple key) {
    List<Integer> keyColumns = grouping.getKeyColumns();
    return worker.keySpace().hashKey(keyColumns, key.decodeKey(keyColumns.size()));
  }

  int getOwner(long keyHash) {
    return worker.keySpace().getOwner(keyHash);
  }

  /** Queues {@code message} for the next round. */
  void sendMessage(int destination, CountMessage message) {
    messageCodec.writeMessage(channel.getWriter(destination), message);
    if (message.needsFollowUp()) {
      channel.requestFollowUpRound();
    }
  }

  /** Passes each message of the last round to {@code handler}, with its sender. */
  void receiveMessages(ObjIntConsumer<CountMessage> handler) {
    channel.readMessages((reader, sender) -> {
      while (reader.hasRemaining()) {
        handler.accept(messageCodec.readMessage(reader), sender);
      }
    });
  }
}
