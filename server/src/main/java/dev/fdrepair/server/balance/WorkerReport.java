package dev.fdrepair.server.balance;

import com.google.common.primitives.Bytes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.server.balance.SpeedEstimator.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one worker can do.
 *
 * @param estimate unknown if the worker has too little work to measure its speed
 * @param rowCountsByShard the shards that the coordinator assigned to the worker
 * @param otherShards the other shards whose snapshots it can read
 */
record WorkerReport(
    Estimate estimate, SortedMap<Integer, Long> rowCountsByShard, List<Integer> otherShards) {
  /** Returns the reports of all workers, in one round. */
  List<WorkerReport> gatherReports(Exchange exchange) {
    var writer = new MessageWriter();
    writeFloat(writer, estimate.probeSpeed());
    writeFloat(writer, estimate.jobSpeed());
    writer.writeBoolean(estimate.isWarm());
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
    var estimate = new Estimate(readFloat(reader), readFloat(reader), reader.readBoolean());
    SortedMap<Integer, Long> rowCountsByShard = new TreeMap<>();
    for (int count = reader.readInt(); count > 0; count--) {
      rowCountsByShard.put(reader.readInt(), reader.readVarint());
    }
    return new WorkerReport(estimate, rowCountsByShard, reader.readList(reader::readInt));
  }

  private static void writeFloat(MessageWriter writer, double number) {
    writer.writeFixedInt(Float.floatToIntBits((float) number));
  }

  private static double readFloat(MessageReader reader) {
    return Float.intBitsToFloat(reader.readFixedInt());
  }
}
