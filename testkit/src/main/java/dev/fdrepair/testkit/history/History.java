package dev.fdrepair.testkit.history;

import dev.fdrepair.core.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Everything that the clients of one table sent and received. Times count from the start of the
 * recording. The last read is a scan that started after every other request had ended.
 *
 * @param readErrorCounts the failed reads by error code; they constrain nothing
 */
public record History(
    HistoryTable table,
    List<WriteRecord> writes,
    List<ReadRecord> reads,
    List<OperationRecord> operations,
    Map<ErrorCode, Long> readErrorCounts) {
  public List<OperationRecord.CommittedPass> getCommittedPasses() {
    return selectOperations(OperationRecord.CommittedPass.class);
  }

  public long getAcknowledgedWriteCount() {
    return writes.stream().filter(write -> write.error() == null).count();
  }

  /** Returns the number of failed writes by error code. */
  public Map<ErrorCode, Long> getWriteErrorCounts() {
    Map<ErrorCode, Long> counts = new EnumMap<>(ErrorCode.class);
    for (WriteRecord write : writes) {
      if (write.error() != null) {
        counts.merge(write.error(), 1L, Long::sum);
      }
    }
    return counts;
  }

  /** Returns the longest latency of the writes that were sent during {@code window}. */
  public Duration getMaxWriteLatency(Interval window) {
    return writes.stream()
        .map(WriteRecord::interval)
        .filter(interval ->
            interval.startNanos() >= window.startNanos()
                && interval.startNanos() < window.endNanos())
        .map(Interval::getDuration)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  @Override
  public String toString() {
    List<OperationRecord.CommittedPass> passes = getCommittedPasses();
    List<OperationRecord.LogLine> rewrites =
        passes.stream().flatMap(pass -> pass.log().values().stream()).toList();
    long undoCount = passes.stream().filter(OperationRecord.CommittedPass::isUndo).count();
    return "%d acknowledged writes (errors: %s), %d reads (errors: %s), %d repairs, %d undos, %d loads, %d aborted operations, %d rewrites (%d superseded)"
        .formatted(
            getAcknowledgedWriteCount(),
            getWriteErrorCounts(),
            reads.size(),
            readErrorCounts,
            passes.size() - undoCount,
            undoCount,
            selectOperations(OperationRecord.Load.class).size(),
            selectOperations(OperationRecord.Aborted.class).size(),
            rewrites.size(),
            rewrites.stream().filter(OperationRecord.LogLine::superseded).count());
  }

  /** Returns the operations of one {@code type}, in order. */
  public <T extends OperationRecord> List<T> selectOperations(Class<T> type) {
    return operations.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
