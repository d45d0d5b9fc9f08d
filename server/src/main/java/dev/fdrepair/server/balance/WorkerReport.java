package dev.fdrepair.server.balance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.server.balance.WorkerShare.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one worker can do.
 *
 * @param speed 0 if the worker has too little work to measure it
 * @param rowCountsByShard the shards that the coordinator assigned to the worker
 * @param otherShards the other shards whose snapshots it can read
 * @param fixedJobId the job of the {@link FixedShare} that it can repeat
 * @param fixedWorkerCount the workers of that job, or 0 if it can repeat none
 */
record WorkerReport(
    double speed,
    SortedMap<Integer, Long> rowCountsByShard,
    List<Integer> otherShards,
    long fixedJobId,
    int fixedWorkerCount) {
  static WorkerReport describeWorker(
      double speed,
      List<Part> assignedParts,
      List<Part> otherParts,
      @Nullable FixedShare fixedShare) {
    SortedMap<Integer, Long> rowCounts = new TreeMap<>();
    assignedParts.forEach(
        part -> rowCounts.put(part.shardNumber(), part.snapshot().estimateRowCount()));
    return new WorkerReport(
        speed,
        rowCounts,
        Lists.transform(otherParts, Part::shardNumber),
        fixedShare == null ? 0 : fixedShare.jobId(),
        fixedShare == null ? 0 : fixedShare.workerCount());
  }

  /** Returns, ascending, the workers of an earlier job if all of them can repeat their shares. */
  static List<Integer> findFixedWorkers(List<WorkerReport> reports) {
    ListMultimap<Long, Integer> workersByJob = ArrayListMultimap.create();
    for (int worker = 0; worker < reports.size(); worker++) {
      List<Integer> workers = workersByJob.get(reports.get(worker).fixedJobId);
      workers.add(worker);
      if (workers.size() == reports.get(worker).fixedWorkerCount) {
        return List.copyOf(workers);
      }
    }
    return List.of();
  }

  static double[] sortMeasuredSpeeds(List<WorkerReport> reports) {
    return reports.stream()
        .mapToDouble(WorkerReport::speed)
        .filter(speed -> speed > 0)
        .sorted()
        .toArray();
  }

  WorkerReport withSpeed(double newSpeed) {
    return new WorkerReport(newSpeed, rowCountsByShard, otherShards, fixedJobId, fixedWorkerCount);
  }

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
    writer.writeFixedLong(fixedJobId);
    writer.writeVarint(fixedWorkerCount);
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
    return new WorkerReport(
        speed,
        rowCountsByShard,
        reader.readList(reader::readInt),
        reader.readFixedLong(),
        reader.readInt());
  }
}
