package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Memtable;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A retained index keeps its snapshots for hours, outside the accounts of the memtables. */
final class SnapshotRetentionTest {
  private static final int CITY = 2;

  private final StoreFixture fixture = new StoreFixture();

  private record RetainedSnapshot(TableSnapshot snapshot, WeakReference<Memtable> memtable) {}

  @Test
  void snapshotWithoutOverlaysHasTheSameBatches() {
    fixture.loadRows(List.of(StoreFixture.createRow("k0", "zip", "old")));
    fixture.putCell("k0", CITY, "new");
    var _ = fixture.addMarker();
    TableSnapshot snapshot = fixture.store.openLive();

    TableSnapshot retained = snapshot.withoutOverlays();

    assertThat(retained.getBatches()).isEqualTo(snapshot.getBatches());
    assertThat(fixture.scanRows(retained)).containsExactly(List.of("k0", "zip", "new"));
  }

  @Test
  void snapshotWithoutOverlaysDoesNotReferenceItsMemtable() {
    RetainedSnapshot retained = retainSnapshot();

    System.gc();

    assertThat(retained.memtable().get()).isNull();
    assertThat(retained.snapshot().getRowCount()).isZero();
  }

  private RetainedSnapshot retainSnapshot() {
    var memtable = new Memtable(fixture.schema, "memtable");
    LayerStack layers = LayerStack.of(SegmentList.EMPTY, List.of(memtable), List.of());
    return new RetainedSnapshot(
        new TableSnapshot(fixture.files, layers).withoutOverlays(), new WeakReference<>(memtable));
  }
}
