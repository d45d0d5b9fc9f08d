package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ScratchBufferTest {
  /** Not a multiple of the word size. */
  private static final int LENGTH = 61;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ScratchBuffer buffer = ScratchSpace.HEAP.allocateBytes(LENGTH);
  private final ByteBuffer expected = ByteBuffer.allocate(LENGTH).order(ByteOrder.nativeOrder());

  @Test
  void writesAtAnyOffsetKeepTheChecksum() {
    for (int i = 0; i < 5_000; i++) {
      writeRandomBytes();

      buffer.verifyChecksum();
      assertThat(buffer.getBytes()).isEqualTo(expected);
    }
  }

  @Test
  void anyOneOrTwoFlippedBitsFailTheChecksum() {
    for (int firstBit = 0; firstBit < Byte.SIZE * LENGTH; firstBit++) {
      writeRandomBytes();
      flipBit(firstBit);
      assertChecksumMismatch();
      for (int secondBit = 0; secondBit < firstBit; secondBit++) {
        flipBit(secondBit);
        assertChecksumMismatch();
        flipBit(secondBit);
      }
      flipBit(firstBit);
    }
  }

  @Test
  void damageIsDetectedAfterItHasBeenOverwritten() {
    flipBit(100);

    buffer.putBytes(0, new byte[LENGTH], 0, LENGTH);

    assertChecksumMismatch();
  }

  private void assertChecksumMismatch() {
    assertThatThrownBy(buffer::verifyChecksum).hasMessageContaining("checksum mismatch");
  }

  private void flipBit(int bit) {
    int offset = bit / Byte.SIZE;
    buffer
        .getBytes()
        .put(offset, (byte) (buffer.getBytes().get(offset) ^ (1 << (bit % Byte.SIZE))));
  }

  private void writeRandomBytes() {
    int offset = random.nextInt(LENGTH - Long.BYTES + 1);
    long value = random.nextLong();
    byte[] bytes = new byte[random.nextInt(LENGTH - offset + 1)];
    random.nextBytes(bytes);
    switch (random.nextInt(4)) {
      case 0 -> {
        buffer.putInt(offset, (int) value);
        expected.putInt(offset, (int) value);
      }
      case 1 -> {
        buffer.putLong(offset, value);
        expected.putLong(offset, value);
      }
      case 2 -> {
        buffer.putBytes(offset, bytes, 0, bytes.length);
        expected.put(offset, bytes);
      }
      default -> {
        buffer.updateRange(offset, bytes.length, () -> buffer.getBytes().put(offset, bytes));
        expected.put(offset, bytes);
      }
    }
  }
}
