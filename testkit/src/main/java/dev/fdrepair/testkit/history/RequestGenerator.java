package dev.fdrepair.testkit.history;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.testkit.history.RowWrite.Kind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Draws row requests on skewed keys. One task calls it; responses arrive on any thread.
 *
 * <p>The writes cover each way in which a write can meet a rewrite: another cell of the row, a new
 * value, the value that the cell already has, a delete, and a delete followed by an insert.
 */
final class RequestGenerator {
  /** Bounds the checker's search, which is exponential in the concurrent requests of one row. */
  private static final int MAX_PENDING_REQUESTS_PER_ROW = 4;

  private static final int MAX_ROW_DRAWS = 16;
  private static final int MULTI_READ_GROUP_COUNT = 4;
  private static final int SUCCESSIVE_READ_COUNT = 3;

  private final HistoryRecorder recorder;
  private final HistoryTable table;
  private final RandomGenerator random;
  private final AtomicIntegerArray pendingCounts;

  /** Each row as the latest response implies it. Only the choice of requests depends on this. */
  private final AtomicReferenceArray<RowState> presumedRows;

  private long writeCount;

  RequestGenerator(HistoryRecorder recorder, RandomGenerator random) {
    this.recorder = recorder;
    this.table = recorder.getTable();
    this.random = random;
    this.pendingCounts = new AtomicIntegerArray(table.getRowCount());
    this.presumedRows =
        new AtomicReferenceArray<>(
            IntStream.range(0, table.getRowCount())
                .mapToObj(HistoryTable::getInitialState)
                .toArray(RowState[]::new));
  }

  void sendWrite() {
    reserveRow()
        .ifPresent(row ->
            Futures.onCompletion(
                recorder.writeRow(drawWrite(row)), (record, _) -> endWrite(record)));
  }

  void sendRead() {
    int draw = random.nextInt(10);
    if (draw == 0) {
      var _ = recorder.readRows(drawMultiRowRead());
    } else if (draw <= 2) {
      readInSuccession(drawWitnessRows(SUCCESSIVE_READ_COUNT).iterator());
    } else {
      reserveRow().ifPresent(this::readWritableRow);
    }
  }

  private RowWrite drawWrite(int row) {
    RowState presumed = presumedRows.get(row);
    String note = "write-" + writeCount++;
    if (!presumed.isPresent() && random.nextBoolean()) {
      return new RowWrite(Kind.INSERT, row, drawCity(row, note), note, null);
    }
    Kind kind =
        switch (random.nextInt(16)) {
          case 0 -> Kind.DELETE;
          case 1 -> Kind.INSERT;
          case 2, 3, 4 -> Kind.COMPARE_AND_SET;
          case 5, 6, 7 -> Kind.UPDATE;
          default -> Kind.PUT;
        };
    return new RowWrite(
        kind,
        row,
        kind == Kind.DELETE ? null : drawCity(row, note),
        note,
        kind == Kind.COMPARE_AND_SET ? presumed.note() : null);
  }

  private @Nullable String drawCity(int row, String uniqueValue) {
    return switch (random.nextInt(6)) {
      case 0, 1 -> null;
      case 2 -> presumedRows.get(row).city();
      case 3 -> HistoryTable.getCorrectCity(row);
      default -> uniqueValue;
    };
  }

  private void endWrite(WriteRecord record) {
    RowWrite write = record.write();
    if (record.isApplied()) {
      presumedRows.updateAndGet(write.row(), write::applyTo);
    }
    if (!record.isOutcomeUnknown()) {
      pendingCounts.decrementAndGet(write.row());
    }
  }

  private void readWritableRow(int row) {
    Futures.onCompletion(
        recorder.readRows(List.of(row)),
        (states, failure) -> {
          if (failure == null) {
            presumedRows.set(row, states.getFirst());
          }
          pendingCounts.decrementAndGet(row);
        });
  }

  /** Sends each point read when the previous one, usually on another shard, has returned. */
  private void readInSuccession(Iterator<Integer> rows) {
    Futures.onCompletion(
        recorder.readRows(List.of(rows.next())),
        (_, failure) -> {
          if (failure == null && rows.hasNext()) {
            readInSuccession(rows);
          }
        });
  }

  private List<Integer> drawMultiRowRead() {
    List<Integer> rows = new ArrayList<>(drawWitnessRows(MULTI_READ_GROUP_COUNT));
    rows.add(HistoryTable.getWritableRow(random.nextInt(table.getWritableRowCount())));
    return rows;
  }

  private List<Integer> drawWitnessRows(int maxCount) {
    return random
        .ints(maxCount, 0, table.groupCount())
        .distinct()
        .mapToObj(HistoryTable::getWitnessRow)
        .toList();
  }

  /** Draws a row that can take another request: first with a Zipf distribution, then uniformly. */
  private OptionalInt reserveRow() {
    int rowCount = table.getWritableRowCount();
    int index = (int) Math.pow(rowCount, random.nextDouble()) - 1;
    for (int draw = 0; draw < MAX_ROW_DRAWS; draw++) {
      int row = HistoryTable.getWritableRow(index);
      if (pendingCounts.get(row) < MAX_PENDING_REQUESTS_PER_ROW) {
        pendingCounts.incrementAndGet(row);
        return OptionalInt.of(row);
      }
      index = random.nextInt(rowCount);
    }
    return OptionalInt.empty();
  }
}
