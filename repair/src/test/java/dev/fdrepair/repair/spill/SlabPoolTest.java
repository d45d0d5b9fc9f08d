package dev.fdrepair.repair.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlabPoolTest {
  /** The jobs' limits are 76.8, 153.6 and 2,550 MiB. */
  @ParameterizedTest
  @CsvSource({
    "128, false, 19",
    "256, false, 67",
    "256, true, 105",
    "3600, false, 1864",
    "3600, true, 2501"
  })
  void spillableArraysLeaveMoreOfASmallHeap(long heapMib, boolean isOverdraft, long expectedMib) {
    try (MemoryAccount memory = new MemoryBudget(heapMib << 20).openAccount(MemoryPool.JOBS)) {
      var pool = new SlabPool(heapMib << 20, memory, ScratchSpace.HEAP);
      pool.setOverdraft(isOverdraft);

      assertThat(pool.tryReserveBytes((expectedMib + 2) << 20)).isFalse();
      assertThat(pool.tryReserveBytes(expectedMib << 20)).isTrue();
    }
  }
}
