package dev.fdrepair.storage;

import static dev.fdrepair.storage.StoreFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.storage.delta.SegmentDelta;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sweep reads the whole table, so a night should need only one. */
class SweepCountTest {
  private final StoreFixture fixture = new StoreFixture();

  @Test
  void passKeepsTheSweepOfACompactionThatEndsAfterItsMarker() {
    fixture.loadRows(createRows(16, "old"));
    fixture.scheduler.runTasks();
    fixture.loadRows(createRows(14, "new"));
    long passId = fixture.addMarker();
    var delta = new WeakReference<>(findDelta(passId));

    fixture.scheduler.runTasks();
    assertThat(fixture.compactionLog).isNotEmpty();
    System.gc();
    assertThat(findDelta(passId)).isSameAs(delta.get());

    fixture.store.resumeMaintenance();
    System.gc();
    assertThat(delta.get()).isNull();
  }

  @Test
  void memtablesBelowThreeTimesTheirLimitStartNoSweepBetweenLoads() {
    fixture.loadRows(createRows(1_000, "old"));
    fixture.scheduler.runTasks();
    Runnable loadEnd = fixture.store.expectLoad();
    fixture.loadRows(createRows(14, "new"));
    long limitBytes = fixture.files.getLimits().compactionHeapBytes();

    int id = 0;
    while (fixture.store.getMemtableBytes() < 2 * limitBytes) {
      fixture.putCell("id" + id++, 2, "written");
    }
    assertThat(fixture.store.isCompacting()).isFalse();
    while (fixture.store.getMemtableBytes() < 3 * limitBytes) {
      fixture.putCell("id" + id++, 2, "written");
    }
    assertThat(fixture.store.isCompacting()).isTrue();
    loadEnd.run();
  }

  private SegmentDelta findDelta(long passId) {
    return fixture.store.openBeforePatch(passId).getSegments().getFirst().deltas().getFirst();
  }

  private static List<List<String>> createRows(int rowCount, String city) {
    return IntStream.range(0, rowCount).mapToObj(id -> createRow("id" + id, "zip", city)).toList();
  }
}
