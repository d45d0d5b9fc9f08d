package dev.fdrepair.server.balance;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one worker can do.
 *
 * @param speed 0 if the worker has too little work to measure it
 * @param rowCountsByShard the shards that the coordinator assigned to the worker
 * @param otherShards the other shards whose snapshots it can read
 */
record WorkerReport(
    double speed, SortedMap<Integer, Long> rowCountsByShard, List<Integer> otherShards) {
  /** Returns the reports of all workers, in one round. */
  List<WorkerReport> gatherReports(Exchange exchange) {
    var writer = new MessageWriter();
    writer.writeFixedLong(Double.doubleToLongBits(speed));
    writer.writeList(
        rowCountsByShard.entrySet(),
        shard -> {
          writer.writeVarint(shard.getKey());
          writer.writeVarint(shard.getValue());
        });
    writer.writeList(otherShards, shard -> writer.writeVarint(shard));
    var reader = new MessageReader(exchange.reduceAll(writer.toByteArray(), Bytes::concat));
    List<WorkerReport> reports = new ArrayList<>();
    while (reader.hasRemaining()) {
      reports.add(readFrom(reader));
    }
    return reports;
  }

  private static WorkerReport readFrom(MessageReader reader) {
    double speed = Double.longBitsToDouble(reader.readFixedLong());
    SortedMap<Integer, Long> rowCountsByShard = new TreeMap<>();
    for (int count = reader.readInt(); count > 0; count--) {
      rowCountsByShard.put(reader.readInt(), reader.readVarint());
    }
    return new WorkerReport(speed, rowCountsByShard, reader.readList(reader::readInt));
  }
}
