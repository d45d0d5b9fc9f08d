package dev.fdrepair.repair.count.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.wire.ByteSlice;
import org.junit.jupiter.api.Test;

final class ByteStringInternerTest {
  private final ByteStringInterner interner =
      new ByteStringInterner(new SlabPool(0, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));

  @Test
  void keepsIdsAndStringsWhileItGrows() {
    for (int id = 0; id < 1_000; id++) {
      assertThat(interner.internString(encodeText("key " + id))).isEqualTo(id);
    }

    for (int id = 0; id < 1_000; id++) {
      assertThat(interner.findId(encodeText("key " + id))).isEqualTo(id);
      assertThat(interner.getString(id).toByteArray()).isEqualTo(encodeText("key " + id).array());
    }
    assertThat(interner.findId(encodeText("key"))).isEqualTo(ByteStringInterner.ABSENT);
  }

  @Test
  void separatesEqualStringsOfDifferentScopes() {
    for (int scope = 0; scope < 1_000; scope++) {
      assertThat(interner.internString(scope, ByteSlice.EMPTY)).isEqualTo(scope);
    }

    assertThat(interner.internString(7, ByteSlice.EMPTY)).isEqualTo(7);
  }

  private static ByteSlice encodeText(String text) {
    return ByteSlice.of(Value.of(text).getBytes());
  }
}
