package dev.fdrepair.repair.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BitStreamTest {
  @Test
  void everyCodeRoundTripsAtEveryBitOffset() {
    long[] numbers = new SplittableRandom(1).longs(2_000).toArray();
    var writer = new BitWriter();
    for (long number : numbers) {
      writer.writeLong(number);
      writer.writeGamma(shorten(number) + 1);
      writer.writeRice(number & 0xFFF, (int) (number >>> 60));
      writer.writeBoolean(number < 0);
    }
    BitReader reader = openReader(writer);
    for (long number : numbers) {
      assertThat(reader.readLong()).isEqualTo(number);
      assertThat(reader.readGamma()).isEqualTo(shorten(number) + 1);
      assertThat(reader.readRice((int) (number >>> 60))).isEqualTo(number & 0xFFF);
      assertThat(reader.readBoolean()).isEqualTo(number < 0);
    }
  }

  @Test
  void unterminatedCodeFailsInsteadOfHanging() {
    var writer = new BitWriter();
    writer.writeLong(0);
    assertThatThrownBy(openReader(writer)::readGamma).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void lengthBeyondTheMessageFailsBeforeAllocating() {
    var writer = new MessageWriter();
    writer.writeVarint(Integer.MAX_VALUE);
    var reader = new MessageReader(writer.toByteArray());
    assertThatThrownBy(reader::readByteString).isInstanceOf(IndexOutOfBoundsException.class);
  }

  private static long shorten(long number) {
    return number >>> (Byte.SIZE + Math.floorMod(number, BitWriter.MAX_BIT_COUNT));
  }

  private static BitReader openReader(BitWriter writer) {
    var message = new MessageWriter();
    writer.drainTo(message);
    return new MessageReader(message.toByteArray()).readBitStream();
  }

  @Test
  void bulkCodesRoundTripShortAndLongNumbers() {
    long[] numbers = {1, 7, (1L << 28) - 1, 1L << 28, 2, (36L << 20) - 1, 36L << 20, 1L << 30, 3};
    var writer = new BitWriter();
    var message = new MessageWriter();
    writer.writeGammaCodes(numbers, 0, numbers.length);
    writer.writeRiceCodes(numbers, 0, numbers.length, 20);
    writer.drainTo(message);

    BitReader reader = new MessageReader(message.toByteArray()).readBitStream();
    long[] gammaNumbers = new long[numbers.length];
    long[] riceNumbers = new long[numbers.length];
    reader.readGammaCodes(gammaNumbers, 0, numbers.length);
    reader.readRiceCodes(riceNumbers, 0, numbers.length, 20);

    assertThat(gammaNumbers).isEqualTo(numbers);
    assertThat(riceNumbers).isEqualTo(numbers);
  }
}
