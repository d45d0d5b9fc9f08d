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
  private static final int BLOCK_RECORD_COUNT = 64;

  private final int firstPartition;
  private final List<GroupTable> tables = new ArrayList<>();
  private final long maxHeapBytes;

  OwnedGroups(PartitionRange range, boolean keepsVariants, long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    firstPartition = range.start();
    Stream.generate(() -> new GroupTable(keepsVariants))
        .limit(range.getSize())
        .forEach(tables::add);
  }

  PartitionRange getRange() {
    return new PartitionRange(firstPartition, firstPartition + tables.size());
  }

  List<GroupTable> getTables() {
    return tables;
  }

  long getHeapBytes() {
    return tables.stream().mapToLong(GroupTable::getHeapBytes).sum();
  }

  /** Returns the longest prefix of the range that fits in the budget, or else one partition. */
  PartitionRange findFittingRange() {
    long heapBytes = getHeapBytes();
    int count = tables.size();
    while (count > 1 && heapBytes > maxHeapBytes) {
      heapBytes -= tables.get(--count).getHeapBytes();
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
    var block = new GroupRecord[BLOCK_RECORD_COUNT];
    int count = 0;
    for (RoundMessage message : messages) {
      var reader = new MessageReader(message.getBytes());
      reader.skipBytes(message.getPartitionOffset(partition));
      while (reader.getPosition() < message.getPartitionOffset(partition + 1)) {
        if (block[count] == null) {
          block[count] = new GroupRecord();
        }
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
