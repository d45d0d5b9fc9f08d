package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.segment.SegmentLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each two versions of one segment, which share some of their deltas. */
final class BatchDifferenceTest {
  private static final int ROW_COUNT = 200;
  private static final int CITY = 2;

  @Test
  void differingRowsAndHashDifferenceAgreeWithAScan() {
    StoreFixture fixture = loadTable();
    var random = new SplittableRandom(1);
    List<RowBatch> versions = new ArrayList<>();
    for (int writeCount : List.of(0, 150, 20, 2, 2, 1, 30, 1, 200)) {
      for (int i = 0; i < writeCount; i++) {
        fixture.putCell(
            "k" + random.nextInt(ROW_COUNT), CITY, i % 5 == 4 ? null : "city" + random.nextInt(3));
      }
      versions.add(openBatch(fixture));
    }

    var hasher = new CellHasher(1, CITY);
    int[] rows = IntStream.range(0, versions.getFirst().getRowCount()).toArray();
    for (RowBatch batch : versions) {
      assertThat(batch.getBase()).isSameAs(versions.getFirst().getBase());
      assertThat(batch.findDifferingRows(batch, CITY)).isEmpty();
      for (RowBatch other : versions) {
        int[] differingRows = batch.findDifferingRows(other, CITY);
        assertThat(differingRows).isSorted().doesNotHaveDuplicates();
        assertThat(
                IntStream.of(rows)
                    .filter(row ->
                        !Objects.equals(batch.getValue(row, CITY), other.getValue(row, CITY)))
                    .allMatch(row -> Arrays.binarySearch(differingRows, row) >= 0))
            .isTrue();
        assertThat(batch.computeHashDifference(other, CITY, hasher))
            .isEqualTo(
                hasher.sumHashes(batch.getColumn(CITY), rows)
                    - hasher.sumHashes(other.getColumn(CITY), rows))
            .isEqualTo(sumHashes(batch, hasher) - sumHashes(other, hasher));
      }
    }
    assertThat(versions.getLast().computeHashDifference(versions.getFirst(), CITY, hasher))
        .isNotZero();
  }

  /** The cells of 20 kB exceed what the comparison of two deltas decodes. */
  @ParameterizedTest
  @CsvSource({"1, false", "20000, true"})
  void copiesInACombinedDeltaDifferOnlyIfTheyAreTooLargeToCompare(
      int cellLength, boolean includesCopies) {
    StoreFixture fixture = loadTable();
    String padding = "x".repeat(cellLength);
    IntStream.range(0, 60).forEach(id -> fixture.putCell("k" + id, CITY, padding + id));
    RowBatch oldBatch = openBatch(fixture);
    IntStream.range(50, 150).forEach(id -> fixture.putCell("k" + id, CITY, id + padding));
    RowBatch newBatch = openBatch(fixture);

    assertThat(newBatch.findDifferingRows(oldBatch, CITY)).hasSize(includesCopies ? 150 : 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 400})
  void overlaidColumnVisitsSparseDenseAndRepeatedRows(int visitedRowCount) {
    StoreFixture fixture = loadTable();
    var random = new SplittableRandom(visitedRowCount);
    for (int writeCount : List.of(300, 10)) {
      random
          .ints(writeCount, 0, ROW_COUNT)
          .forEach(id -> fixture.putCell("k" + id, CITY, "city" + writeCount + id));
      RowBatch batch = openBatch(fixture);
      for (int i = 0; i < 20; i++) {
        int[] rows = random.ints(visitedRowCount, 0, ROW_COUNT).sorted().toArray();

        assertThat(StoreFixture.visitCells(batch.getColumn(CITY), rows))
            .isEqualTo(IntStream.of(rows).mapToObj(row -> batch.getValue(row, CITY)).toList());
      }
    }
  }

  /** Returns a table of one segment. */
  private static StoreFixture loadTable() {
    var limits = new SegmentLimits(2 * ROW_COUNT, 1 << 24);
    var fixture =
        new StoreFixture(StoreFixture.SCHEMA, new StorageLimits(limits, limits, 10_000, 1 << 24));
    fixture.loadRows(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> StoreFixture.createRow("k" + id, "zip", "city"))
            .toList());
    return fixture;
  }

  private static RowBatch openBatch(StoreFixture fixture) {
    var _ = fixture.addMarker();
    return fixture.store.openLive().getBatches().getFirst();
  }

  private static long sumHashes(RowBatch batch, CellHasher hasher) {
    return IntStream.range(0, batch.getRowCount())
        .mapToObj(row -> batch.getValue(row, CITY))
        .filter(Objects::nonNull)
        .mapToLong(value -> hasher.hashCell(value.getBytes(), 0, value.getLength()))
        .sum();
  }
}
