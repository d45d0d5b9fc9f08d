package dev.fdrepair.storage;

import static dev.fdrepair.storage.StoreFixture.createKey;
import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.copy.RecordCache;
import dev.fdrepair.storage.copy.RowCopy;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.segment.SegmentLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCopyTest {
  private static final Path PATH = Path.of("/copies/copy.rows");

  private final SplittableRandom random = new SplittableRandom(1);
  private final SegmentLimits limits = new SegmentLimits(1 << 17, 1 << 28);
  private final StoreFixture fixture =
      new StoreFixture(StoreFixture.SCHEMA, new StorageLimits(limits, limits, 12, 1 << 20));
  private final RecordCache cache = new RecordCache(0);
  private final List<List<String>> rows = new ArrayList<>();

  @Test
  void readsByKeyNeedNoColumnOfTheSegment() {
    loadRows(40_000, id -> id % 7 == 0 ? null : id % 11 == 0 ? "" : createText(id % 40));
    RowCopy copy = createCopy();

    byte[] segment = fixture.disk.contents.get(getSegment().getFileName());
    int keyIndexAndHashBytes = 16 * rows.size();
    Arrays.fill(segment, Long.BYTES, segment.length - keyIndexAndHashBytes, (byte) 0);

    checkRows();
    assertThat(copy.isDamaged()).isFalse();
  }

  @Test
  void batchesReadScatteredCellsFromTheCopyAndDenseOnesFromTheColumns() {
    loadRows(40_000, id -> id % 7 == 0 ? null : createText(id % 40));
    RowCopy copy = createCopy();
    fixture.putCell("id1000", 2, "changed");
    rows.get(1_000).set(2, "changed");
    RowBatch batch = Iterables.getOnlyElement(fixture.store.openLive().getBatches());

    for (int step : new int[] {1, 20, 500, 100}) {
      int[] selected = IntStream.range(0, rows.size() / step).map(i -> i * step).toArray();
      int[] columns = random.ints(selected.length, 0, 3).toArray();
      assertThat(StoreFixture.toStrings(StoreFixture.visitCells(batch.getColumn(2), selected)))
          .isEqualTo(Arrays.stream(selected).mapToObj(row -> rows.get(row).get(2)).toList());
      assertThat(StoreFixture.toStrings(Arrays.asList(batch.getValues(selected, columns))))
          .isEqualTo(
              IntStream.range(0, selected.length)
                  .mapToObj(i -> rows.get(selected[i]).get(columns[i]))
                  .toList());
      assertThat(copy.findCachedRow(1_500) != null).isEqualTo(step >= 100);
    }
    assertThat(copy.isDamaged()).isFalse();
  }

  @Test
  void threadsThatOverwriteEachOthersCachedRowsReadTheRightCells() {
    loadRows(2_000, id -> createText(id % 200));
    RowCopy copy = createCopy();

    assertThat(
            random
                .ints(400_000, 0, rows.size())
                .parallel()
                .filter(
                    row -> !copy.readRow(row).getValue(2).toString().equals(rows.get(row).get(2)))
                .count())
        .isZero();
    assertThat(copy.isDamaged()).isFalse();
  }

  @Test
  void rowsAroundTheSizeOfAPageAreRead() {
    loadRows(600, id -> createText(id % 3 == 0 ? 10 : 3_500 + 10 * id));
    RowCopy copy = createCopy();

    checkRows();
    assertThat(copy.isDamaged()).isFalse();
    assertThat(fixture.store.getRow(createKey("absent"), fixture.allColumns)).isNull();
  }

  @Test
  void deltasAndDeletesApplyToACopiedRow() {
    loadRows(400, _ -> createText(20));
    RowCopy copy = createCopy();
    BaseSegment segment = getSegment();

    fixture.putCell("id5", 1, "changed");
    rows.get(5).set(1, "changed");
    fixture.store.deleteRow(createKey(rows.removeLast().getFirst()), ++fixture.position, 1);
    fixture.store.requestCompaction();
    fixture.scheduler.runTasks();

    assertThat(getSegment()).isSameAs(segment);
    checkRows();
    assertThat(fixture.store.getRow(createKey("id399"), fixture.allColumns)).isNull();
    copy.close();
    checkRows();
  }

  @Test
  void flippedBitInAnyByteChangesNoRow() {
    loadRows(20, id -> createText(id == 0 ? 600 : 6));
    createCopy().close();
    byte[] content = fixture.disk.readFile(PATH);
    int detectedCount = 0;
    for (int offset = 0; offset < content.length; offset++) {
      byte original = content[offset];
      content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      try (RowCopy copy = openCopy(getSegment())) {
        getSegment().setRowCopy(copy);
        checkRows();
        detectedCount += copy.isDamaged() ? 1 : 0;
      } catch (CorruptFileException failure) {
        assertThat(failure).hasMessageContaining(PATH.toString());
      }
      content[offset] = original;
    }
    assertThat(detectedCount).isGreaterThan(600);
  }

  @Test
  void damageAfterTheFirstUseOfASegmentIsNeverCopied() {
    loadRows(3_000, _ -> createText(40));
    createCopy().close();
    byte[] expected = fixture.disk.readFile(PATH);
    byte[] segment = fixture.disk.contents.get(getSegment().getFileName());

    for (int offset = 0; offset < segment.length; offset += 509) {
      segment[offset] ^= 1;
      try {
        fixture.store.writeRowCopy(getSegment(), fixture.disk, PATH);
        assertThat(fixture.disk.readFile(PATH)).isEqualTo(expected);
      } catch (CorruptFileException _) {
        assertThat(fixture.disk.exists(PATH)).isFalse();
      }
      segment[offset] ^= 1;
    }
    assertThat(fixture.corruptFiles).hasSizeGreaterThan(100);
  }

  @Test
  void copyOfAnotherSegmentIsRejected() {
    loadRows(20, _ -> createText(6));
    createCopy().close();
    var other = new RowCopyTest();
    var _ = other.fixture.files.createName(FileKind.SEGMENT);
    other.loadRows(20, _ -> other.createText(7));

    RowCopy copy = openCopy(other.getSegment());
    other.getSegment().setRowCopy(copy);

    other.checkRows();
    assertThat(copy.isDamaged()).isTrue();
  }

  private void loadRows(int rowCount, IntFunction<String> cities) {
    IntStream.range(0, rowCount)
        .forEach(id ->
            rows.add(createRow("id" + id, id % 9 == 0 ? null : "zip" + id % 50, cities.apply(id))));
    fixture.loadRows(rows);
  }

  private String createText(int length) {
    byte[] bytes = new byte[length / 2];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private BaseSegment getSegment() {
    return Iterables.getOnlyElement(fixture.store.listLargeSegments());
  }

  private RowCopy createCopy() {
    fixture.store.writeRowCopy(getSegment(), fixture.disk, PATH);
    RowCopy copy = openCopy(getSegment());
    getSegment().setRowCopy(copy);
    return copy;
  }

  private RowCopy openCopy(BaseSegment segment) {
    return new RowCopy(fixture.disk, PATH, segment.getFileName(), cache);
  }

  private void checkRows() {
    assertThat(rows)
        .allMatch(row ->
            row.equals(
                StoreFixture.toStrings(
                    fixture.store.getRow(createKey(row.getFirst()), fixture.allColumns))));
  }
}
