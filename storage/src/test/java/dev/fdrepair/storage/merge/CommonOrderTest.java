package dev.fdrepair.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.segment.SegmentLimits;
import java.util.List;
import java.util.SplittableRandom;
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
    assertThat(scanInCommonOrder(17_000, true)).isEqualTo(scanInCommonOrder(17_000, false));
  }

  @Test
  void rowsAfterRandomDeletesWritesAndLoadsAreIndependentOfEarlierReads() {
    for (int seed = 0; seed < 200; seed++) {
      assertThat(scanRandomTable(seed, true))
          .as("seed %d", seed)
          .isEqualTo(scanRandomTable(seed, false));
    }
  }

  private static List<List<String>> scanRandomTable(int seed, boolean readsAfterEachStep) {
    var limits = new SegmentLimits(1 << 10, 16 << 20);
    var fixture =
        new StoreFixture(
            StoreFixture.SCHEMA,
            new StorageLimits(new SegmentLimits(3, 1 << 20), limits, 1 << 16, 1 << 20));
    var random = new SplittableRandom(seed);
    for (int step = 0; step < 14; step++) {
      String city = "city" + step;
      List<String> keys =
          random.ints(random.nextInt(1, 7), 0, 10).distinct().mapToObj(key -> "k" + key).toList();
      switch (random.nextInt(5)) {
        case 0 -> keys.forEach(key -> fixture.putCell(key, 2, city));
        case 1, 2 ->
            keys.forEach(key ->
                fixture.store.deleteRow(
                    StoreFixture.createKey(key), ++fixture.position, fixture.position));
        default -> fixture.loadRows(keys.stream().map(key -> List.of(key, "1", city)).toList());
      }
      if (readsAfterEachStep) {
        var _ = fixture.scanLiveRows();
      }
    }
    return fixture.scanRows(fixture.store.openLive().withCommonOrder().getBatches());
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
