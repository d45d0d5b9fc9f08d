package dev.fdrepair.storage.merge;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.segment.SegmentLimits;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replay of a pass needs the same order of rows on replicas that have served other reads. */
class CommonOrderTest {
  private static final String DELETED_KEY = "stored0";

  @Test
  void orderAfterSmallLoadsIsIndependentOfEarlierReads() {
    assertThat(scanInCommonOrder(3, true)).isEqualTo(scanInCommonOrder(3, false));
  }

  @Test
  void orderAfterLargeLoadsIsIndependentOfEarlierReads() {
    List<String> afterRead = scanInCommonOrder(17_000, true);
    List<String> withoutRead = scanInCommonOrder(17_000, false);

    assertThat(afterRead).hasSameSizeAs(withoutRead);
    expectFailure(
        "the common order",
        () -> assertThat(afterRead).as("the common order").isEqualTo(withoutRead));
  }

  private static List<String> scanInCommonOrder(int loadedRowCount, boolean readsBetweenLoads) {
    var limits = new SegmentLimits(1 << 16, 16 << 20);
    var fixture =
        new StoreFixture(StoreFixture.SCHEMA, new StorageLimits(limits, limits, 1 << 16, 1 << 20));
    loadKeys(fixture, createKeys("stored", 100));
    fixture.store.deleteRow(
        StoreFixture.createKey(DELETED_KEY), ++fixture.position, fixture.position);
    loadKeys(fixture, createKeys("first", 3));
    if (readsBetweenLoads) {
      assertThat(fixture.scanLiveRows()).hasSize(102);
    }
    loadKeys(fixture, Stream.concat(Stream.of(DELETED_KEY), createKeys("second", loadedRowCount)));
    return fixture.scanRows(fixture.store.openLive().withCommonOrder().getBatches()).stream()
        .map(List::getFirst)
        .toList();
  }

  private static Stream<String> createKeys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index);
  }

  private static void loadKeys(StoreFixture fixture, Stream<String> keys) {
    fixture.loadRows(keys.map(key -> List.of(key, "1", "city")).toList());
  }
}
