package dev.fdrepair.repair.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests {@link ArrayWriter} together with {@link ArrayReader}. */
class ArrayFileTest {
  /** The large lengths end an array before, at and after the end of the writer's buffer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 262_141, 262_142, 262_143, 700_001})
  void arraysOfAnyLengthAreReadBack(int length) {
    var random = new SplittableRandom(length);
    int[] ints = random.ints(length).toArray();
    long[] longs = random.longs(length).toArray();
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    var store =
        new SpillableStore(
            new SlabPool(1 << 20, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));

    MemorySegment content =
        MemorySegment.ofArray(
            writeFile(writer -> {
              writer.writeInts(ints);
              writer.writeBytes(bytes);
              writer.writeStoredArray(store.storeInts(ints, length), Integer.BYTES);
              writer.writeLongs(longs);
              writer.writeNumber(-7);
            }));

    ArrayReader reader = new VerifiedContent(content).openReader();
    assertThat(reader.readInts()).isEqualTo(ints);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    StoredArray stored = reader.readStoredArray(Integer.BYTES);
    int[] storedInts = new int[stored.getLength()];
    Arrays.setAll(storedInts, stored::getInt);
    assertThat(storedInts).isEqualTo(ints);
    assertThat(reader.readLongs()).isEqualTo(longs);
    assertThat(reader.readInt()).isEqualTo(-7);
  }

  @Test
  void packedArraysOfAnyWidthAreReadBack() {
    var store =
        new SpillableStore(
            new SlabPool(1 << 20, MemoryAccount.createUnlimited(), ScratchSpace.HEAP));
    for (int bitWidth = 1; bitWidth <= Long.SIZE; bitWidth++) {
      for (int length : new int[] {0, 1, 63, 64, 65}) {
        int shift = Long.SIZE - bitWidth;
        long[] values = new SplittableRandom(length).longs(length).map(v -> v >>> shift).toArray();
        long[] buffer = Arrays.copyOf(values, length + 1);
        byte[] file = writeFile(PackedArray.storeLongs(buffer, length, buffer, store)::writeTo);

        var packed =
            PackedArray.readFrom(new VerifiedContent(MemorySegment.ofArray(file)).openReader());

        assertThat(IntStream.range(0, packed.getLength()).mapToLong(packed::getLong).toArray())
            .isEqualTo(values);
        assertThat(file.length).isLessThanOrEqualTo(length * bitWidth / Byte.SIZE + 6 * Long.BYTES);
      }
    }
  }

  @Test
  void everyTruncationAndEveryFlippedBitIsDetected() {
    byte[] content = writeFile(writer -> writer.writeInts(new int[] {1, 2, 3}));

    for (int length = 0; length < content.length; length++) {
      assertCorrupt(Arrays.copyOf(content, length));
    }
    for (int bit = 0; bit < Byte.SIZE * content.length; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertCorrupt(damaged);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, (4 << 20) - 1, 4 << 20, 5 << 20})
  void damageAfterTheFirstCheckIsDetected(int offset) {
    byte[] bytes = writeFile(writer -> writer.writeBytes(new byte[5 << 20]));
    var content = new VerifiedContent(MemorySegment.ofArray(bytes));
    try (var environment = Environment.createReal()) {
      content.verifyAgain(environment.scheduler());

      bytes[offset] ^= 1;

      assertThatThrownBy(() -> content.verifyAgain(environment.scheduler()))
          .hasMessageContaining("checksum mismatch");
    }
  }

  private static void assertCorrupt(byte[] content) {
    assertThatThrownBy(() -> new VerifiedContent(MemorySegment.ofArray(content)))
        .hasMessageContaining("checksum mismatch");
  }

  private static byte[] writeFile(Consumer<ArrayWriter> action) {
    var bytes = new ByteArrayOutputStream();
    var writer =
        new ArrayWriter(
            buffer -> bytes.write(buffer.array(), buffer.arrayOffset(), buffer.limit()));
    action.accept(writer);
    writer.finish();
    return bytes.toByteArray();
  }
}
