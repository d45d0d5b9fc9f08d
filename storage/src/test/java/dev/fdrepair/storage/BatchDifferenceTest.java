package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares each two versions of one segment, which share some of their deltas. */
final class BatchDifferenceTest {
  private static final int ROW_COUNT = 200;
  private static final int CITY = 2;

  @Test
  void differingRowsAndHashDifferenceAgreeWithAScan() {
    var fixture = new StoreFixture();
    var random = new SplittableRandom(1);
    fixture.loadRows(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> StoreFixture.createRow("k" + id, "zip", "city"))
            .toList());
    List<RowBatch> versions = new ArrayList<>();
    for (int writeCount : List.of(0, 150, 20, 2, 2, 1, 30, 1, 200)) {
      for (int i = 0; i < writeCount; i++) {
        fixture.putCell(
            "k" + random.nextInt(ROW_COUNT), CITY, i % 5 == 4 ? null : "city" + random.nextInt(3));
      }
      var _ = fixture.addMarker();
      versions.add(fixture.store.openLive().getBatches().getFirst());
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
                    - hasher.sumHashes(other.getColumn(CITY), rows));
      }
    }
    assertThat(versions.getLast().computeHashDifference(versions.getFirst(), CITY, hasher))
        .isNotZero();
  }
}
