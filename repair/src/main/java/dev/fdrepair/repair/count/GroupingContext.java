package dev.fdrepair.repair.count;

import com.google.common.primitives.Ints;
import dev.fdrepair.repair.screen.KeySpace;
import dev.fdrepair.repair.screen.Projection;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * What the roles of one worker for one grouping share: its formats, and the channel to the same
 * grouping on the other workers. One thread uses it at a time.
 */
final class GroupingContext {
  private final Worker worker;
  private final Grouping grouping;
  private final int[] keyColumns;
  private final TallyFormat tallyFormat;
  private final SummaryFormat summaryFormat;
  private final Channel channel = new Channel();

  GroupingContext(Worker worker, Grouping grouping, TallyFormat tallyFormat) {
    this.worker = worker;
    this.grouping = grouping;
    this.tallyFormat = tallyFormat;
    keyColumns = Ints.toArray(grouping.getKeyColumns());
    summaryFormat =
        new SummaryFormat(
            grouping.getValueColumns(),
            tallyFormat.isWeighted(),
            tallyFormat.getPreferredColumns());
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

  SummaryFormat getSummaryFormat() {
    return summaryFormat;
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns the key hash that the screen computes for a row with this key. */
  long hashKey(ByteSlice key) {
    MessageReader reader = key.openReader();
    long cellHashSum = 0;
    for (int column : keyColumns) {
      ByteSlice cell = reader.readValueBytes();
      cellHashSum +=
          worker.keySpace().hashCell(column, cell.array(), cell.start(), cell.getLength());
    }
    return KeySpace.finishKeyHash(cellHashSum);
  }

  int getOwner(long keyHash) {
    return worker.keySpace().getOwner(keyHash);
  }

  /** Queues {@code message} for the next round. */
  void sendMessage(int destination, CountMessage message) {
    message.writeTo(channel.getWriter(destination));
  }

  /** Passes each message of the last round to {@code handler}, with its sender. */
  void receiveMessages(ObjIntConsumer<CountMessage> handler) {
    channel.readMessages((reader, sender) ->
        CountMessage.readAll(reader, message -> handler.accept(message, sender)));
  }
}
