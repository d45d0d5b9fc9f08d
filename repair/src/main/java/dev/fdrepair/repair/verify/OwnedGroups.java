package dev.fdrepair.repair.verify;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The groups that one worker owns in a range of partitions. The range shrinks when any worker runs
 * out of its budget. One task owns an instance.
 */
final class OwnedGroups {
  private final int firstPartition;
  private final List<GroupTable> tables = new ArrayList<>();
  private final long maxHeapBytes;
  private final int extraBytesPerGroup;

  /**
   * @param extraBytesPerGroup the heap that a later step needs, which counts as part of the tables
   */
  OwnedGroups(
      PartitionRange range, List<TupleLayout> layouts, long maxHeapBytes, int extraBytesPerGroup) {
    this.maxHeapBytes = maxHeapBytes;
    this.extraBytesPerGroup = extraBytesPerGroup;
    firstPartition = range.start();
    Stream.generate(() -> new GroupTable(layouts::get)).limit(range.getSize()).forEach(tables::add);
  }

  PartitionRange getRange() {
    return new PartitionRange(firstPartition, firstPartition + tables.size());
  }

  List<GroupTable> getTables() {
    return tables;
  }

  long getHeapBytes() {
    return tables.stream().mapToLong(this::getTableBytes).sum();
  }

  private long getTableBytes(GroupTable table) {
    return table.getHeapBytes() + (long) table.getGroupCount() * extraBytesPerGroup;
  }

  /** Returns the longest prefix of the range that fits in the budget, or else one partition. */
  PartitionRange findFittingRange() {
    long heapBytes = getHeapBytes();
    int count = tables.size();
    while (count > 1 && heapBytes > maxHeapBytes) {
      heapBytes -= getTableBytes(tables.get(--count));
    }
    return new PartitionRange(firstPartition, firstPartition + count);
  }

  /** Evicts the partitions that some sender cannot hold, and adds the records of the others. */
  void addMessages(List<RoundMessage> messages, Scheduler scheduler) {
    for (RoundMessage message : messages) {
      while (getRange().end() > message.getStatus().endPartition()) {
        tables.removeLast();
      }
    }
    scheduler.runInParallel(
        tables.size(), i -> addPartition(messages, firstPartition + i, tables.get(i)));
  }

  private static void addPartition(List<RoundMessage> messages, int partition, GroupTable table) {
    GroupRecord[] block = GroupTable.createBlock();
    int count = 0;
    for (RoundMessage message : messages) {
      var reader = new MessageReader(message.getBytes());
      reader.skipBytes(message.getPartitionOffset(partition));
      while (reader.getPosition() < message.getPartitionOffset(partition + 1)) {
        block[count++].readFrom(reader, message.getBytes());
        if (count == block.length) {
          table.addRecords(block, count);
          count = 0;
        }
      }
    }
    table.addRecords(block, count);
  }
}
