package dev.fdrepair.repair.count.index;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Defines key hashes and fingerprints, as sums of independent hashes of the cells. Immutable. */
public final class TupleHasher {
  private final long fingerprintSeed;
  private final CellHasher[] keyHashers;
  private final CellHasher[] valueHashers;

  public TupleHasher(int columnCount, long keySeed, long fingerprintSeed) {
    this.fingerprintSeed = fingerprintSeed;
    keyHashers = new CellHasher[columnCount];
    valueHashers = new CellHasher[columnCount];
    Arrays.setAll(keyHashers, column -> new CellHasher(keySeed, columnCount + column));
    Arrays.setAll(valueHashers, column -> new CellHasher(fingerprintSeed, column));
  }

  /** Returns what {@code rowCount} rows with one fingerprint add to the checksum of a multiset. */
  public static long computeChecksum(long fingerprint, long rowCount) {
    return Hashes.mixBits(fingerprint) * rowCount;
  }

  /** Returns the key hash of an encoded key. */
  public long hashKey(Grouping grouping, ByteSlice key) {
    return sumHashes(keyHashers, grouping.getKeyColumns(), key);
  }

  /**
   * Returns {@link #hashKey} for one grouping, as a function that is faster for a single column.
   */
  public ToLongFunction<ByteSlice> createKeyHasher(Grouping grouping) {
    List<Integer> columns = grouping.getKeyColumns();
    CellHasher firstHasher = keyHashers[columns.getFirst()];
    boolean isSingleColumn = columns.size() == 1;
    // The first byte of a short cell that is not NULL is its whole length.
    return key ->
        isSingleColumn && key.array()[key.start()] == key.getLength()
            ? firstHasher.hashCell(key.array(), key.start() + 1, key.getLength() - 1)
            : sumHashes(keyHashers, columns, key);
  }

  /**
   * Returns the function from an encoded key of {@code grouping} to the key hash of its cells under
   * {@code narrowerGrouping}, whose key columns it includes.
   */
  public ToLongFunction<ByteSlice> createKeyHasher(Grouping grouping, Grouping narrowerGrouping) {
    int[] positions =
        narrowerGrouping.getKeyColumns().stream()
            .mapToInt(grouping.getKeyColumns()::indexOf)
            .toArray();
    int[] columns = Ints.toArray(narrowerGrouping.getKeyColumns());
    return key -> {
      long sum = 0;
      for (int i = 0; i < positions.length; i++) {
        MessageReader reader = key.openReader();
        reader.skipValues(positions[i]);
        ByteSlice cell = reader.readValueBytes();
        sum += keyHashers[columns[i]].hashCell(cell.array(), cell.start(), cell.getLength());
      }
      return sum;
    };
  }

  /** Returns the fingerprint of an encoded tuple of a determinant. */
  public long computeFingerprint(Grouping grouping, ByteSlice key, ByteSlice values) {
    return sumHashes(valueHashers, grouping.getKeyColumns(), key)
        + sumHashes(valueHashers, grouping.getValueColumns(), values);
  }

  /** Returns the fingerprint of the tuple that {@code cursor} has encoded last. */
  public long computeFingerprint(Grouping grouping, TupleCursor cursor) {
    return cursor.isSnapshotTuple()
        ? cursor.sumSnapshotHashes(valueHashers)
        : computeFingerprint(grouping, cursor.getKey(), cursor.getValues());
  }

  long getFingerprintSeed() {
    return fingerprintSeed;
  }

  CellHasher getKeyHasher(int column) {
    return keyHashers[column];
  }

  public CellHasher getValueHasher(int column) {
    return valueHashers[column];
  }

  /** Returns what an excepted cell adds to a fingerprint, whatever its value. */
  long hashExceptedCell(int column) {
    return Hashes.mixBits(Hashes.combineHashes(fingerprintSeed, column + 1L));
  }

  private long sumHashes(CellHasher[] hashers, List<Integer> columns, ByteSlice cells) {
    MessageReader reader = cells.openReader();
    long sum = 0;
    for (int i = 0; i < columns.size(); i++) {
      int column = columns.get(i);
      int start = reader.getPosition();
      int length = reader.readInt() - 1;
      if (length >= 0) {
        reader.skipBytes(length);
        sum += hashers[column].hashCell(cells.array(), reader.getPosition() - length, length);
      } else if (reader.getPosition() - start == TupleCursor.EXCEPTED_CELL.getLength()) {
        sum += hashExceptedCell(column);
      }
    }
    return sum;
  }
}
