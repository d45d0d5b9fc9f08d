package dev.fdrepair.repair.wire;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import org.junit.jupiter.api.Test;

class MessageWriterMemoryTest {
  @Test
  void largeBufferGrowsOnlyIfItsCopyFitsBesideIt() {
    var writer = new MessageWriter(new MemoryBudget(128 << 20).openAccount(MemoryPool.JOBS));
    writer.writeRawBytes(ByteSlice.of(new byte[32 << 20]));

    assertThatThrownBy(() -> writer.writeVarint(1)).hasMessageContaining("memory budget");
  }
}
