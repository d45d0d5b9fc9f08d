package dev.fdrepair.repair.local;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link RowBatch} that is built from rows on the heap. */
public final class HeapRowBatch implements RowBatch {
  private final int rowCount;
  private final ColumnVector[] columns;
  private final BitSet deletedRows;
  private final EditTimes editTimes;
  private final @Nullable RowHashes rowHashes;

  /** Supplies {@link RowBatch#getEditTimeMillis}. */
  @FunctionalInterface
  public interface EditTimes {
    long getEditTimeMillis(int row, int column);
  }

  private HeapRowBatch(
      int rowCount,
      ColumnVector[] columns,
      BitSet deletedRows,
      EditTimes editTimes,
      @Nullable RowHashes rowHashes) {
    this.rowCount = rowCount;
    this.columns = columns;
    this.deletedRows = deletedRows;
    this.editTimes = editTimes;
    this.rowHashes = rowHashes;
  }

  /** Encodes rows of {@code columnCount} cells, none of them deleted or edited by a client. */
  public static HeapRowBatch of(int columnCount, List<@Nullable Value[]> rows) {
    var columns = new ColumnVector[columnCount];
    Arrays.setAll(columns, column -> HeapColumn.encodeColumn(rows, column));
    return new HeapRowBatch(rows.size(), columns, new BitSet(), (_, _) -> 0, null);
  }

  public HeapRowBatch withDeletedRows(BitSet rows) {
    return new HeapRowBatch(rowCount, columns, rows, editTimes, rowHashes);
  }

  public HeapRowBatch withEditTimes(EditTimes times) {
    return new HeapRowBatch(rowCount, columns, deletedRows, times, rowHashes);
  }

  public HeapRowBatch withRowHashes(RowHashes hashes) {
    return new HeapRowBatch(rowCount, columns, deletedRows, editTimes, hashes);
  }

  @Override
  public @Nullable RowHashes getRowHashes() {
    return rowHashes;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public BitSet getDeletedRows() {
    return deletedRows;
  }

  @Override
  public ColumnVector getColumn(int column) {
    return columns[column];
  }

  @Override
  public long getEditTimeMillis(int row, int column) {
    return editTimes.getEditTimeMillis(row, column);
  }

  /** The value with code c is at index c - 1 of {@code dictionary}. */
  private record HeapColumn(int[] codes, List<Value> dictionary) implements ColumnVector {
    static HeapColumn encodeColumn(List<@Nullable Value[]> rows, int column) {
      var codesByValue = new Object2IntOpenHashMap<Value>();
      List<Value> dictionary = new ArrayList<>();
      int[] codes = new int[rows.size()];
      for (int row = 0; row < codes.length; row++) {
        Value value = rows.get(row)[column];
        if (value != null) {
          if (!codesByValue.containsKey(value)) {
            dictionary.add(value);
            codesByValue.put(value, dictionary.size());
          }
          codes[row] = codesByValue.getInt(value);
        }
      }
      return new HeapColumn(codes, dictionary);
    }

    @Override
    public int getDictionarySize() {
      return dictionary.size() + 1;
    }

    @Override
    public int getCode(int row) {
      return codes[row];
    }

    @Override
    public void readCodes(int firstRow, int rowCount, int[] destination) {
      System.arraycopy(codes, firstRow, destination, 0, rowCount);
    }

    @Override
    public @Nullable Value decodeValue(int code) {
      return code == NULL_CODE ? null : dictionary.get(code - 1);
    }

    @Override
    public ValueDecoder createDecoder() {
      return new SingleValueDecoder(this);
    }
  }

  /** Each chunk is one entry. */
  private static final class SingleValueDecoder implements ValueDecoder {
    private final ColumnVector column;
    private byte[] bytes = ByteArrays.EMPTY_ARRAY;

    SingleValueDecoder(ColumnVector column) {
      this.column = column;
    }

    @Override
    public int decodeChunk(int[] codes, int start, int end) {
      Value value = column.decodeValue(codes[start]);
      byte[] entry = value == null ? ByteArrays.EMPTY_ARRAY : value.getBytes();
      bytes = Arrays.copyOf(entry, entry.length + CellHasher.PADDING_BYTES);
      return 1;
    }

    @Override
    public byte[] getBytes() {
      return bytes;
    }

    @Override
    public int[] getOffsets() {
      return new int[] {0, bytes.length - CellHasher.PADDING_BYTES};
    }
  }
}
