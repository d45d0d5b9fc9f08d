package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The merged rows of many snapshots, as those of open cuts and cursors. */
class RetainedMergeTest {
  private static final int HEAP_BYTES = 4 << 20;
  private static final int CELL_BYTES = 100_000;
  private static final int SNAPSHOT_COUNT = 30;

  @Test
  void mergesBeyondAShareOfTheHeapGoToFiles() {
    var fixture = new StoreFixture();
    var limits = new SegmentLimits(1 << 16, 16 << 20);
    var files =
        new TableFiles(
            new Environment(
                fixture.scheduler,
                fixture.disk,
                new SplittableRandom(2),
                new MemoryBudget(HEAP_BYTES)),
            Path.of("/shard"),
            StoreFixture.SCHEMA,
            new StorageLimits(limits, limits, 1 << 16, 1 << 24));
    fixture.store = TableStore.create(files, fixture, 0);
    List<Value> key = StoreFixture.createKey("k");

    List<TableSnapshot> snapshots = new ArrayList<>();
    for (int index = 0; index < SNAPSHOT_COUNT; index++) {
      fixture.store.putRow(key, List.of(new Cell(2, createCell(index))), ++fixture.position, 1);
      snapshots.add(fixture.store.openLive().withoutOverlays());
    }

    assertThat(fixture.disk.listMappedNames())
        .hasSizeGreaterThanOrEqualTo(SNAPSHOT_COUNT - HEAP_BYTES / 4 / CELL_BYTES);
    for (int index = 0; index < SNAPSHOT_COUNT; index++) {
      assertThat(snapshots.get(index).getRow(key, List.of(2))).containsExactly(createCell(index));
    }
  }

  private static Value createCell(int seed) {
    var bytes = new byte[CELL_BYTES];
    new SplittableRandom(seed).nextBytes(bytes);
    return Value.wrap(bytes);
  }
}
