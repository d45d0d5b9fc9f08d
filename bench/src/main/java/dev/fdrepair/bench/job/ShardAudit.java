package dev.fdrepair.bench.job;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.Value;
import dev.fdrepair.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the {@link AuditCounts} of one shard, on one thread. */
final class ShardAudit {
  private final Workload workload;
  private final Map<CellId, RewriteEntry> unmatchedEntries = new HashMap<>();
  private long rows;
  private long wrongCellsBefore;
  private long wrongCellsAfter;
  private long changedCells;
  private long correctedCells;
  private long logMismatches;

  private record CellId(Value rowId, int column) {}

  private ShardAudit(Workload workload) {
    this.workload = workload;
  }

  /** Audits {@code shards} of the repaired snapshot of {@code pass}, in parallel. */
  static AuditCounts auditShards(Table table, Workload workload, Pass pass, IntStream shards) {
    return shards
        .parallel()
        .mapToObj(shard -> new ShardAudit(workload).auditShard(table, pass, shard))
        .reduce(AuditCounts.ZERO, AuditCounts::plus);
  }

  private AuditCounts auditShard(Table table, Pass pass, int shard) {
    for (RewriteEntry entry : table.getRewriteLog().readShard(pass, shard)) {
      if (unmatchedEntries.put(new CellId(entry.key().values().getFirst(), entry.column()), entry)
          != null) {
        logMismatches++;
      }
    }
    try (TableView view = table.openAfterPass(pass.getNumber());
        RowCursor cursor = view.scanShard(shard, Scan.ALL)) {
      cursor.forEach(row -> auditRow(row.values()));
    }
    return new AuditCounts(
        rows,
        wrongCellsBefore,
        wrongCellsAfter,
        changedCells,
        correctedCells,
        logMismatches + unmatchedEntries.size());
  }

  private void auditRow(List<@Nullable Value> repairedRow) {
    Value key = Objects.requireNonNull(repairedRow.getFirst());
    long rowId = Long.parseLong(key.toString());
    @Nullable Value[] dirtyRow = workload.getDirtyRow(rowId);
    @Nullable Value[] cleanRow = workload.getCleanRow(rowId);
    rows++;
    for (int column = 0; column < dirtyRow.length; column++) {
      Value repaired = repairedRow.get(column);
      boolean isCorrect = Objects.equals(repaired, cleanRow[column]);
      wrongCellsBefore += Objects.equals(dirtyRow[column], cleanRow[column]) ? 0 : 1;
      wrongCellsAfter += isCorrect ? 0 : 1;
      if (!Objects.equals(repaired, dirtyRow[column])) {
        changedCells++;
        correctedCells += isCorrect ? 1 : 0;
        matchLogEntry(new CellId(key, column), dirtyRow[column], repaired);
      }
    }
  }

  private void matchLogEntry(CellId cell, @Nullable Value oldValue, @Nullable Value newValue) {
    RewriteEntry entry = unmatchedEntries.remove(cell);
    if (entry == null
        || !Objects.equals(entry.oldValue(), oldValue)
        || !Objects.equals(entry.newValue(), newValue)) {
      logMismatches++;
    }
  }
}
