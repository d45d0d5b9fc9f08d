package dev.fdrepair.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideRowMergeTest {
  private static final int COLUMN_COUNT = 500;
  private static final int ROW_COUNT = 16;
  private static final int MAX_BUILDER_BYTES = 1 << 20;

  /** A lower bound on the objects of a changed cell and its history. */
  private static final long MIN_CHANGED_CELL_BYTES = 200;

  private final StoreFixture fixture =
      new StoreFixture(
          Schema.of(
              IntStream.range(0, COLUMN_COUNT).mapToObj(column -> "c" + column).toList(),
              List.of("c0"),
              List.of()),
          MAX_BUILDER_BYTES);

  @Test
  void writerCountsAndBoundsTheDecodedHistoriesOfItsGroup() {
    fixture.loadRows(createRows(0));
    var segment = (TableSegment) fixture.store.openLive().getBatches().getFirst();
    var writer = createWriter(_ -> {});

    writer.addRow(overwriteRow(segment, 0));
    assertThat(writer.estimateHeapBytes()).isGreaterThan(MIN_CHANGED_CELL_BYTES * COLUMN_COUNT);
    for (int row = 1; row < ROW_COUNT; row++) {
      writer.addRow(overwriteRow(segment, row));
      assertThat(writer.estimateHeapBytes()).isLessThan(MAX_BUILDER_BYTES);
    }
  }

  @Test
  void columnsWithoutADecoderKeepTheirCells() {
    for (int version = 0; version < 8; version++) {
      fixture.loadRows(createRows(version));
      fixture.scheduler.runTasks();

      assertThat(fixture.scanLiveRows()).containsExactlyInAnyOrderElementsOf(createRows(version));
    }
    List<RowBatch> copies = new ArrayList<>();
    var writer = createWriter(copies::add);
    fixture
        .store
        .openLive()
        .getBatches()
        .forEach(batch -> writer.addLiveRows((TableSegment) batch));
    writer.finish();

    assertThat(fixture.scanRows(copies)).containsExactlyInAnyOrderElementsOf(createRows(7));
  }

  private MergedRowWriter createWriter(Consumer<TableSegment> output) {
    return new MergedRowWriter(
        fixture.files,
        builder -> new BaseSegment(fixture.files, "", builder.buildInMemory(Compression.NONE)),
        output);
  }

  private static MergedRow overwriteRow(TableSegment segment, int index) {
    MergedRow row = MergedRow.forMerge(new RowLocation(segment, index));
    for (int column = 1; column < COLUMN_COUNT; column++) {
      row.writeCell(new Cell(column, Value.of("x")), CellOrigin.EDIT, new WriteStamp(100, 100));
    }
    return row;
  }

  private static List<List<String>> createRows(int version) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(row -> {
          List<String> values = StoreFixture.createRow(null, "", "v" + row);
          return IntStream.range(0, COLUMN_COUNT)
              .mapToObj(
                  column -> column == 0 ? "k" + row : values.get((row + column + version) % 3))
              .toList();
        })
        .toList();
  }
}
