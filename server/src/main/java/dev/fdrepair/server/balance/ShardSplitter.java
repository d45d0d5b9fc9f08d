package dev.fdrepair.server.balance;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import dev.fdrepair.server.balance.WorkerShare.Part;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;

/** The two rounds in which the readers of each shard divide its rows. One task owns it. */
final class ShardSplitter {
  /** Compactions soon replace a segment of less than this share of the largest one's rows. */
  private static final double MIN_RELATIVE_SEGMENT_SIZE = 0.2;

  private final WorkerShare share;
  private final Map<Integer, Part> partsByShard = new LinkedHashMap<>();
  private final Outbox outbox;

  /** {@code share} has whole shards. */
  ShardSplitter(WorkerShare share) {
    this.share = share;
    outbox = new Outbox(share.exchange());
    share.parts().forEach(part -> partsByShard.put(part.shardNumber(), part));
  }

  /** Returns up to {@code rowShare} of a shard's rows, from its first or last large segments. */
  static Map<String, BitSet> chooseRows(
      SequencedMap<String, BitSet> rowsBySegment, double rowShare, boolean startsAtEnd) {
    var sizes = rowsBySegment.values().stream().mapToInt(BitSet::cardinality).summaryStatistics();
    long missingCount = Math.round(rowShare * sizes.getSum());
    Map<String, BitSet> chosenRows = new LinkedHashMap<>();
    for (var segment : (startsAtEnd ? rowsBySegment.reversed() : rowsBySegment).entrySet()) {
      var rows = (BitSet) segment.getValue().clone();
      int rowCount = rows.cardinality();
      if (missingCount > 0 && rowCount >= MIN_RELATIVE_SEGMENT_SIZE * sizes.getMax()) {
        if (rowCount > missingCount) {
          long skippedCount = startsAtEnd ? rowCount - missingCount : missingCount;
          int splitRow = rows.stream().skip(skippedCount).findFirst().orElseThrow();
          rows.clear(startsAtEnd ? 0 : splitRow, startsAtEnd ? splitRow : rows.length());
        }
        chosenRows.put(segment.getKey(), rows);
        missingCount -= rowCount;
      }
    }
    return chosenRows;
  }

  /**
   * Returns the share without the rows that other workers read. Every worker calls it.
   *
   * @param requestsByShard for each shard of which this worker is a secondary, the rows that it
   *     reads if both it and the primary still have them
   */
  WorkerShare splitShards(Scheduler scheduler, Map<Integer, Map<String, BitSet>> requestsByShard) {
    requestsByShard.forEach(
        (shard, rows) -> updateSnapshot(shard, snapshot -> snapshot.selectSegments(rows.keySet())));
    getShare().mergeOverlays(scheduler);
    requestsByShard.forEach((shard, rows) -> sendRows(getPart(shard).primaryWorker(), shard, rows));
    outbox.exchangeRecords((reader, secondary) -> {
      int shard = reader.readInt();
      Map<String, BitSet> grantedRows = sendRows(secondary, shard, readRows(reader));
      updateSnapshot(shard, snapshot -> snapshot.removeRows(grantedRows));
    });
    outbox.exchangeRecords((reader, _) ->
        updateSnapshot(reader.readInt(), snapshot -> snapshot.retainRows(readRows(reader))));
    return getShare();
  }

  private WorkerShare getShare() {
    return new WorkerShare(share.exchange(), List.copyOf(partsByShard.values()), share.layout());
  }

  private Part getPart(int shard) {
    return requireNonNull(partsByShard.get(shard));
  }

  private void updateSnapshot(int shard, UnaryOperator<TableSnapshot> filter) {
    Part part = getPart(shard);
    partsByShard.put(shard, part.withSnapshot(filter.apply(part.snapshot())));
  }

  /** Sends and returns those of {@code requestedRows} that this worker has. */
  @CanIgnoreReturnValue
  private Map<String, BitSet> sendRows(int receiver, int shard, Map<String, BitSet> requestedRows) {
    Map<String, BitSet> rowsBySegment = getPart(shard).snapshot().listDurableRows();
    rowsBySegment.keySet().retainAll(requestedRows.keySet());
    rowsBySegment.forEach((name, rows) -> rows.and(requireNonNull(requestedRows.get(name))));
    MessageWriter writer = outbox.getWriter(receiver);
    writer.writeVarint(shard);
    writer.writeList(
        rowsBySegment.entrySet(),
        segment -> {
          writer.writeByteString(segment.getKey().getBytes(StandardCharsets.UTF_8));
          writer.writeByteString(segment.getValue().toByteArray());
        });
    return rowsBySegment;
  }

  private static Map<String, BitSet> readRows(MessageReader reader) {
    Map<String, BitSet> rowsBySegment = new LinkedHashMap<>();
    for (int count = reader.readInt(); count > 0; count--) {
      rowsBySegment.put(
          new String(reader.readByteString(), StandardCharsets.UTF_8),
          BitSet.valueOf(reader.readByteString()));
    }
    return rowsBySegment;
  }
}
