package dev.fdrepair.server.balance;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.storage.TableSnapshot;
import dev.fdrepair.storage.TableSnapshot.RowRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The two rounds in which the readers of each shard divide its rows. One task owns it. */
final class ShardSplitter {
  private final WorkerShare share;
  private final WorkPlan plan;

  /** For each worker of the exchange, its index in the plan. */
  private final List<Integer> planWorkers;

  private final Map<Integer, Part> partsByShard = new LinkedHashMap<>();
  private final Map<Integer, RangeAllocator> allocatorsByShard = new TreeMap<>();
  private final Outbox outbox;

  /**
   * In {@code share}, a primary has the whole shard, and a secondary the segments that it offers.
   */
  ShardSplitter(WorkerShare share, WorkPlan plan) {
    this.share = share;
    this.plan = plan;
    planWorkers = plan.listRemainingWorkers();
    outbox = new Outbox(share.exchange());
    share.parts().forEach(part -> partsByShard.put(part.shardNumber(), part));
  }

  /** Returns the share without the rows that other workers read. Every worker calls it. */
  WorkerShare splitShards() {
    for (Part part : share.parts()) {
      if (!share.isPrimary(part)) {
        sendRanges(part.primaryWorker(), part, part.snapshot().listDurableRanges());
      }
    }
    outbox.exchangeRecords((reader, secondary) ->
        allocateRows(getPart(reader.readInt()), secondary, readRanges(reader)));
    outbox.exchangeRecords((reader, _) ->
        updateSnapshot(reader.readInt(), snapshot -> snapshot.retainRanges(readRanges(reader))));
    allocatorsByShard.forEach((shard, allocator) ->
        updateSnapshot(shard, snapshot -> snapshot.removeRanges(allocator.getAllocatedRanges())));
    return new WorkerShare(share.exchange(), List.copyOf(partsByShard.values()), true, false);
  }

  private void allocateRows(Part part, int secondary, List<RowRange> offeredRanges) {
    int shard = part.shardNumber();
    int planWorker = planWorkers.get(secondary);
    double rowCount =
        part.snapshot().getBatches().stream().mapToDouble(RowBatch::getRowCount).sum();
    List<RowRange> ranges =
        allocatorsByShard
            .computeIfAbsent(shard, _ -> new RangeAllocator(part.snapshot().listDurableRanges()))
            .allocateRows(
                offeredRanges.stream().map(RowRange::segmentId).collect(Collectors.toSet()),
                Math.round(rowCount * plan.getRowShare(shard, planWorker)),
                plan.startsAtEnd(shard, planWorker));
    sendRanges(secondary, part, ranges);
  }

  private Part getPart(int shard) {
    return requireNonNull(partsByShard.get(shard));
  }

  private void updateSnapshot(int shard, UnaryOperator<TableSnapshot> filter) {
    Part part = getPart(shard);
    partsByShard.put(shard, part.withSnapshot(filter.apply(part.snapshot())));
  }

  private void sendRanges(int receiver, Part part, List<RowRange> ranges) {
    MessageWriter writer = outbox.getWriter(receiver);
    writer.writeVarint(part.shardNumber());
    writer.writeList(
        ranges,
        range -> {
          writer.writeByteString(range.segmentId().asBytes());
          writer.writeVarint(range.startRow());
          writer.writeVarint(range.endRow());
        });
  }

  private static List<RowRange> readRanges(MessageReader reader) {
    return reader.readList(() ->
        new RowRange(
            HashCode.fromBytes(reader.readByteString()), reader.readInt(), reader.readInt()));
  }
}
