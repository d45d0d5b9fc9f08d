package dev.fdrepair.bench.job;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes that run beside a pass, with Zipf-distributed keys (exponent 1).
 *
 * <p>A read fetches a whole row. A write stores its id, and sets one dependent cell to its
 * generated value, so the pass's snapshot still equals the generated table.
 */
final class LiveTraffic {
  private static final int KEYS_PER_CHECK = 1_000;

  private final Table table;
  private final Workload workload;
  private final @Nullable SqlRowPool sqlPool;
  private final int[] writableColumns;
  private final WriteHistory history =
      new WriteHistory(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));

  LiveTraffic(Table table, Workload workload) {
    this(table, workload, null);
  }

  /** Sends its requests through {@code sqlPool} unless that is null. */
  LiveTraffic(Table table, Workload workload, @Nullable SqlRowPool sqlPool) {
    this.sqlPool = sqlPool;
    this.table = table;
    this.workload = workload;
    this.writableColumns =
        workload.parseRules().rules().stream()
            .mapToInt(Rule::dependent)
            .distinct()
            .filter(column -> !table.getSchema().isKeyColumn(column))
            .toArray();
  }

  CompletableFuture<?> sendRead() {
    return sqlPool != null
        ? sqlPool.readRow(Long.toString(drawRowId()))
        : table.getAsync(getKey(drawRowId()), List.of()).thenApply(Optional::orElseThrow);
  }

  CompletableFuture<?> sendWrite(LongPredicate isWritableRow) {
    long rowId =
        LongStream.generate(this::drawRowId).filter(isWritableRow).findFirst().orElseThrow();
    int column = drawColumn();
    return writeCell(rowId, column, workload.getDirtyRow(rowId)[column]);
  }

  int drawColumn() {
    return writableColumns[ThreadLocalRandom.current().nextInt(writableColumns.length)];
  }

  CompletableFuture<?> writeCell(long rowId, int column, @Nullable Value value) {
    long writeId = history.beginWrite(rowId);
    String name = table.getSchema().getColumnName(column);
    CompletableFuture<?> write =
        sqlPool != null
            ? sqlPool.updateRow(Long.toString(rowId), writeId, name, value)
            : table.writeAsync(
                Mutation.put(getKey(rowId))
                    .set(GeneratedRowProvider.WRITE_ID_COLUMN, Long.toString(writeId))
                    .setValue(name, value));
    return write.thenRun(() -> history.acknowledgeWrite(rowId, writeId));
  }

  /** Reads every written row, and counts those that have lost an acknowledged write. */
  long countLostWrites() {
    return Lists.partition(history.getWrittenRowIds(), KEYS_PER_CHECK).parallelStream()
        .mapToLong(this::countLostWrites)
        .sum();
  }

  private long countLostWrites(List<Long> rowIds) {
    Map<Key, Row> rows =
        table.getAll(
            rowIds.stream().map(LiveTraffic::getKey).toList(),
            GeneratedRowProvider.WRITE_ID_COLUMN);
    return rowIds.stream()
        .filter(rowId -> !hasPossibleFinalWrite(rowId, rows.get(getKey(rowId))))
        .count();
  }

  private boolean hasPossibleFinalWrite(long rowId, @Nullable Row row) {
    String writeId = row == null ? null : row.getText(0);
    return writeId != null && history.isPossibleFinalWrite(rowId, Long.parseLong(writeId));
  }

  private long drawRowId() {
    long rank =
        (long) Math.pow(workload.getRowCount() + 1.0, ThreadLocalRandom.current().nextDouble());
    return Math.floorMod(Hashes.mixBits(rank), workload.getRowCount());
  }

  private static Key getKey(long rowId) {
    return Key.of(Long.toString(rowId));
  }
}
