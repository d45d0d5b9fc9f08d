package dev.fdrepair.repair.count.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class BitStreamTest {
  @Test
  void codesOfEveryLengthAndAlignmentRoundTrip() {
    var writer = new BitWriter();
    List<Consumer<BitReader>> checks = new ArrayList<>();
    var random = new SplittableRandom(1);
    for (int i = 0; i < 5_000; i++) {
      int bitCount = random.nextInt(1, BitWriter.MAX_BIT_COUNT + 1);
      long word = random.nextLong();
      long bits = word >>> (Long.SIZE - bitCount);
      long positive = Math.max(1, bits);
      int lowBitCount = Math.max(0, bitCount - random.nextInt(1, 10));
      writer.writeBits(bits, bitCount);
      writer.writeGamma(positive);
      writer.writeRice(bits, lowBitCount);
      writer.writeLong(word);
      checks.add(reader -> {
        assertThat(reader.readBits(bitCount)).isEqualTo(bits);
        assertThat(reader.readGamma()).isEqualTo(positive);
        assertThat(reader.readRice(lowBitCount)).isEqualTo(bits);
        assertThat(reader.readLong()).isEqualTo(word);
      });
    }

    BitReader reader = openReader(writer);

    checks.forEach(check -> check.accept(reader));
  }

  @Test
  void elementCountBeyondTheStreamIsRefused() {
    var writer = new BitWriter();
    writer.writeGamma(1_000_000);

    assertThatThrownBy(openReader(writer)::readElementCount)
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  private static BitReader openReader(BitWriter writer) {
    byte[] bytes = writer.drainBytes();
    return new BitReader(
        Arrays.copyOf(bytes, bytes.length + BitReader.PADDING_BYTES), 0, bytes.length);
  }
}
