package dev.fdrepair.repair.count.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.spill.PackedArray;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class OwnedPartitionTest {
  @Test
  void zeroedLinkEndsTheWalkOfARing() {
    int[] links = {1, 0, 3, 0};
    var store =
        new SpillableStore(new SlabPool(0, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));
    PackedArray storedLinks = new PartitionBuffers().packInts(links, links.length, store);
    List<Integer> entries = new ArrayList<>();
    IntConsumer visitor =
        entry -> {
          entries.add(entry);
          assertThat(entries).hasSizeLessThanOrEqualTo(links.length);
        };

    OwnedPartition.visitRing(storedLinks, 0, visitor);
    assertThat(entries).containsExactly(1);
    assertThatThrownBy(() -> OwnedPartition.visitRing(storedLinks, 2, visitor))
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
  }
}
