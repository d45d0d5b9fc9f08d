package dev.fdrepair.repair.review;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.MarkedCell;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The exceptions that are in force in a snapshot, and their cells. */
public record ExceptionCounts(long exceptionCount, long cellCount) {
  private static final Reduction<Long> SUM =
      new Reduction<>(
          new RecordCodec<Long>(
              (count, writer) -> writer.writeVarint(count), MessageReader::readVarint),
          Long::sum);

  /** Returns the counts of the whole table on every worker, each of which must call it. */
  public static ExceptionCounts countExceptions(WorkerContext context) {
    Map<Value, Long> cellCountsById = new HashMap<>();
    MarkedCell.findCells(context.batches())
        .forEach(cell ->
            cellCountsById.merge(Value.wrap(Longs.toByteArray(cell.exceptionId())), 1L, Long::sum));
    Collection<Long> ownedCounts = SUM.reduceAtOwners(context.exchange(), cellCountsById).values();
    long[] totals =
        context
            .exchange()
            .sumLongs(ownedCounts.size(), ownedCounts.stream().mapToLong(Long::longValue).sum());
    return new ExceptionCounts(totals[0], totals[1]);
  }
}
