package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullDiskScanTest {
  @Test
  void scanMergesAnUpsertWithoutWritingAFile() {
    var fixture = new StoreFixture(StoreFixture.SCHEMA, 8 << 10);
    fixture.loadRows(createRows("a"));
    fixture.loadRows(createRows("b"));

    fixture.disk.usableBytes = 0;

    assertThat(fixture.scanLiveRows()).containsExactlyInAnyOrderElementsOf(createRows("b"));
  }

  /** The changes of a segment exceed a builder, so the merge has deltas and new segments. */
  private static List<List<String>> createRows(String letter) {
    return IntStream.range(0, 40)
        .mapToObj(row -> List.of("k" + row, "z", letter.repeat(1_000) + row))
        .toList();
  }
}
