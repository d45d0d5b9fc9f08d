package dev.fdrepair.bench.job;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the {@link AuditCounts} of one shard, on one thread. */
final class ShardAudit {
  private final Workload workload;
  private final Map<CellId, RewriteEntry> unmatchedEntries = new HashMap<>();
  private final Baseline baseline;
  private final ListMultimap<Long, WrongCell> snapshotErrorsByRowId = ArrayListMultimap.create();
  private long rows;
  private long wrongCellsBefore;
  private long wrongCellsAfter;
  private long changedCells;
  private long correctedCells;
  private long logMismatches;

  private record CellId(Value rowId, int column) {}

  private record WrongCell(int column, @Nullable Value value) {}

  /** The source of the rows before the pass. */
  enum Baseline {
    /** The workload's dirty rows. */
    GENERATOR,
    /** The pass's snapshot, which costs a second scan. */
    SNAPSHOT
  }

  private ShardAudit(Workload workload, Baseline baseline) {
    this.baseline = baseline;
    this.workload = workload;
  }

  /** Audits {@code shards} of the repaired snapshot of {@code pass}, in parallel. */
  static AuditCounts auditShards(
      Table table, Workload workload, Pass pass, Baseline baseline, IntStream shards) {
    return shards
        .parallel()
        .mapToObj(shard -> new ShardAudit(workload, baseline).auditShard(table, pass, shard))
        .reduce(AuditCounts.ZERO, AuditCounts::plus);
  }

  private AuditCounts auditShard(Table table, Pass pass, int shard) {
    for (RewriteEntry entry : table.getRewriteLog().readShard(pass, shard)) {
      if (unmatchedEntries.put(new CellId(entry.key().values().getFirst(), entry.column()), entry)
          != null) {
        logMismatches++;
      }
    }
    if (baseline == Baseline.SNAPSHOT) {
      scanAndClose(table.openBeforePass(pass.getNumber()), shard, this::recordSnapshotErrors);
    }
    scanAndClose(table.openAfterPass(pass.getNumber()), shard, this::auditRow);
    return new AuditCounts(
        rows,
        wrongCellsBefore,
        wrongCellsAfter,
        changedCells,
        correctedCells,
        logMismatches + unmatchedEntries.size());
  }

  private static void scanAndClose(
      TableView view, int shard, Consumer<List<@Nullable Value>> rowConsumer) {
    try (view;
        RowCursor cursor = view.scanShard(shard, Scan.ALL)) {
      cursor.forEach(row -> rowConsumer.accept(row.values()));
    }
  }

  private void recordSnapshotErrors(List<@Nullable Value> row) {
    long rowId = Long.parseLong(String.valueOf(row.getFirst()));
    @Nullable Value[] cleanRow = workload.getCleanRow(rowId);
    for (int column = 0; column < cleanRow.length; column++) {
      if (!Objects.equals(row.get(column), cleanRow[column])) {
        snapshotErrorsByRowId.put(rowId, new WrongCell(column, row.get(column)));
      }
    }
  }

  private @Nullable Value[] getRowBeforePass(long rowId, @Nullable Value[] cleanRow) {
    if (baseline == Baseline.GENERATOR) {
      return workload.getDirtyRow(rowId);
    }
    @Nullable Value[] row = cleanRow.clone();
    snapshotErrorsByRowId.get(rowId).forEach(cell -> row[cell.column()] = cell.value());
    return row;
  }

  private void auditRow(List<@Nullable Value> repairedRow) {
    Value key = Objects.requireNonNull(repairedRow.getFirst());
    long rowId = Long.parseLong(key.toString());
    @Nullable Value[] cleanRow = workload.getCleanRow(rowId);
    @Nullable Value[] dirtyRow = getRowBeforePass(rowId, cleanRow);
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
