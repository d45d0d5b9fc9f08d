package dev.fdrepair.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.TableCheckpoint;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replay applies a whole log without a compaction. */
class MemtableBacklogTest {
  private static final int COLUMN_COUNT = 65;
  private static final int ROW_COUNT = 1_000;
  private static final long START_TIME = 1_800_000_000_000L;

  private final StoreFixture fixture =
      new StoreFixture(
          Schema.of(
              IntStream.range(0, COLUMN_COUNT).mapToObj(column -> "c" + column).toList(),
              List.of("c0"),
              List.of()),
          1 << 20);

  @Test
  void backlogTakesLittleMoreHeapThanItsCells() {
    for (int row = 1; row <= ROW_COUNT; row++) {
      fixture.store.putRow(
          StoreFixture.createKey("k" + row), createCells("v" + row), row, START_TIME + row);
    }

    assertThat(fixture.store.getMemtableBytes()).isLessThan(25L * ROW_COUNT * COLUMN_COUNT);
    TableCheckpoint checkpoint = fixture.store.startCheckpoint();
    fixture.scheduler.runTasks();
    try (TableStore restored = TableStore.restore(fixture.files, fixture, checkpoint.manifest())) {
      for (TableStore store : List.of(fixture.store, restored)) {
        for (int row = 1; row <= ROW_COUNT; row++) {
          assertThat(store.getRow(StoreFixture.createKey("k" + row), List.of(1, 64)))
              .containsExactly(null, Value.of("v" + row));
        }
      }
    }
  }

  @Test
  void packedRowKeepsEveryStampAndEdit() {
    RowWrites writes =
        RowWrites.UNCHANGED
            .withDelete(new WriteStamp(1, 1))
            .withPut(createCells("a").subList(0, 5), new WriteStamp(7, START_TIME));
    for (String text : List.of("b", "b", "")) {
      writes =
          writes.withPut(
              createCells(text),
              new WriteStamp(
                  writes.cells().getFirst().lastPosition() + 3, START_TIME - text.length()));

      assertThat(
              MemtableRow.Packed.packWrites(writes, PrimaryKey.of(StoreFixture.createKey("k")))
                  .getWrites())
          .isEqualTo(writes);
    }
  }

  @Test
  void packedPutKeepsSparseCellsAndTakesOneByteForEachFurtherNull() {
    List<Cell> cells =
        Stream.concat(
                Stream.of(
                    new Cell(0, Value.of("")),
                    new Cell(2, null),
                    new Cell(3, Value.of("x".repeat(100))),
                    new Cell(200, Value.of("y"))),
                IntStream.range(300, 1_300).mapToObj(column -> new Cell(column, null)))
            .toList();
    for (RowWrites earlier :
        List.of(RowWrites.UNCHANGED, RowWrites.UNCHANGED.withDelete(new WriteStamp(0, 0)))) {
      RowWrites writes = earlier.withPut(cells, new WriteStamp(7, START_TIME));

      MemtableRow packed =
          MemtableRow.Packed.packWrites(writes, PrimaryKey.of(StoreFixture.createKey("k")));

      assertThat(packed.getWrites()).isEqualTo(writes);
      assertThat(packed.estimateHeapBytes()).isLessThan(1_200);
    }
  }

  private static List<Cell> createCells(String text) {
    return IntStream.range(1, COLUMN_COUNT)
        .mapToObj(column -> new Cell(column, column == 1 ? null : Value.of(text)))
        .toList();
  }
}
