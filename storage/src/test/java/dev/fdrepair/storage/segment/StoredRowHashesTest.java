package dev.fdrepair.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.file.SectionReader;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

final class StoredRowHashesTest {
  private static final int ROW_COUNT = 3;
  private static final RowHashLayout LAYOUT = new RowHashLayout(7, BitSet.valueOf(new long[] {1}));

  @Test
  void sumsWithoutTheIdOfTheirHashFunctionAreIgnored() {
    ByteBuffer section =
        ByteBuffer.allocate(Long.BYTES * (1 + ROW_COUNT) + Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    int oldLength = section.capacity() - Integer.BYTES;
    section.putLong(0, 7).putInt(oldLength, 3);

    assertThat(readHashes(section).getSeed()).isEqualTo(7);
    assertThat(readHashes(section.slice(0, oldLength))).isNull();
    assertThat(readHashes(section.putInt(oldLength, 2))).isNull();
    assertThat(readHashes(section.putInt(oldLength, 4))).isNull();
  }

  /** A change to the function needs a new id. */
  @Test
  void hashFunctionIsRapidhashWithASeedForEachColumn() {
    byte[] cell = Value.of("12 Elm Street").getBytes();

    assertThat(new CellHasher(7, 5).hashCell(cell, 0, cell.length))
        .isEqualTo(
            Hashing.rapidhashV3(Hashes.mixBits(Hashes.mixBits(7) + 5)).hashBytesToLong(cell));
  }

  /** The cells have a constant of rapidhash at offset 96, which cancels the next eight bytes. */
  @Test
  void longTextWithAConstantOfRapidhashDoesNotCollide() {
    String prefix = "a".repeat(95) + "\u00cc8\u001c(e\u0017\ud400";
    byte[] left = Value.of(prefix + "Salem, MA 01970, United States").getBytes();
    byte[] right = Value.of(prefix + "Essex, MA 01970, United States").getBytes();
    var hasher = new CellHasher(7, 5);

    assertThat(hasher.hashCell(left, 0, left.length))
        .isNotEqualTo(hasher.hashCell(right, 0, right.length));
  }

  private static RowHashes readHashes(ByteBuffer section) {
    return StoredRowHashes.readHashes(
        new SectionReader(Path.of("segment"), MemorySegment.ofBuffer(section)), ROW_COUNT, LAYOUT);
  }
}
