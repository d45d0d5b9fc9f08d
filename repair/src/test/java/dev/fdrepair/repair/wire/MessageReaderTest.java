package dev.fdrepair.repair.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.codec.BitReader;
import dev.fdrepair.repair.count.codec.BitWriter;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class MessageReaderTest {
  @Test
  void rejectsAReadBeyondTheEndOfItsSlice() {
    var writer = new MessageWriter();
    writer.writeValue(Value.of("x".repeat(200)));

    assertThatThrownBy(writer.getSlice(0, 1).openReader()::readVarint)
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(writer.getSlice(0, 7).openReader()::readFixedLong)
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(writer.getSlice(0, 100).openReader()::readValue)
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void rejectsAnElementCountThatTheMessageCannotHold() {
    var writer = new MessageWriter();
    writer.writeVarint(1 << 30);
    var bitWriter = new BitWriter();
    bitWriter.writeGamma(1 << 30);
    byte[] bits = bitWriter.drainBytes();
    var bitReader =
        new BitReader(Arrays.copyOf(bits, bits.length + BitReader.PADDING_BYTES), 0, bits.length);

    assertThatThrownBy(writer.asSlice().openReader()::readElementCount)
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(bitReader::readElementCount).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void encodedNullDiffersFromTheEncodedEmptyValue() {
    var writer = new MessageWriter();
    writer.writeValue(null);
    writer.writeValue(Value.of(""));
    MessageReader reader = writer.asSlice().openReader();

    assertThat(reader.readEncodedValue().hasSameBytes(reader.readEncodedValue())).isFalse();
    assertThat(reader.hasRemaining()).isFalse();
  }
}
