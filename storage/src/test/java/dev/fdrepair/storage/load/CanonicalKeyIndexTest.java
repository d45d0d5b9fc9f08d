package dev.fdrepair.storage.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.storage.StoreFixture;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.segment.SegmentLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CanonicalKeyIndexTest {
  @Test
  void memoryIsIndependentOfTheSegmentSize() {
    var limits = new SegmentLimits(1 << 19, 1 << 28);
    var fixture =
        new StoreFixture(StoreFixture.SCHEMA, new StorageLimits(limits, limits, 12, 1 << 14));
    fixture.loadRows(createRows(0, 300_000));
    StagedLoad load =
        fixture.writeLoad(
            fixture.createOptions(DuplicatePolicy.ERROR), createRows(200_000, 350_000));
    fixture.store.stageLoad(99, load.fileName());

    try (var index = new CanonicalKeyIndex(fixture.store);
        MemoryAccount memory = MemoryAccount.createUnlimited()) {
      index.addKeys(99, memory, (_, _, _, _) -> {});

      assertThat(index.getStoredKeyCount()).isEqualTo(300_000);
      assertThat(index.getInsertedKeyCount()).isEqualTo(50_000);
      assertThat(memory.getPeakBytes()).isLessThanOrEqualTo(8 << 20);
    }
  }

  private static List<List<String>> createRows(int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> List.of(Integer.toString(id), "z", "c"))
        .toList();
  }
}
