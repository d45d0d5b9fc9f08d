package dev.fdrepair.repair.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.wire.ByteSlice;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpillableArenaTest {
  private static final int NUMBER = 0;
  private static final int STRING = Long.BYTES;

  private ScratchDirectory.Space space;

  @BeforeEach
  void openSpace(@TempDir Path directory) {
    space = new ScratchDirectory(new FileSystemDisk(), directory).openSpace();
  }

  @AfterEach
  void verifyAndCloseSpace() {
    space.verifyChecksum();
    space.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void recordsOfAnyLengthKeepTheirContentAlsoAfterAClear(long budgetBytes) {
    MemoryAccount memory = MemoryAccount.createUnlimited();
    var pool = new SlabPool(budgetBytes, memory, space);
    var arena = new SpillableArena(pool);
    var random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 3; iteration++) {
      Map<Integer, byte[]> stringsByHandle = new HashMap<>();
      for (int i = 0; i < 3000; i++) {
        byte[] string = new byte[random.nextInt(random.nextInt(500) == 0 ? 1 << 20 : 500)];
        random.nextBytes(string);
        int handle = arena.allocateRecord(STRING + Integer.BYTES + string.length);
        arena.setLong(handle, NUMBER, ~handle);
        arena.setString(handle, STRING, ByteSlice.of(string));
        assertThat(stringsByHandle.put(handle, string)).isNull();
      }
      stringsByHandle.forEach((handle, string) -> {
        assertThat(arena.getLong(handle, NUMBER)).isEqualTo(~handle);
        assertThat(arena.hasString(handle, STRING, ByteSlice.of(string))).isTrue();
      });
      arena.clear();
    }
    assertThat(pool.getScratchBytes() > 0).isEqualTo(budgetBytes == 0);
    arena.releaseMemory();
    assertThat(memory.getReservedBytes()).isZero();
  }
}
