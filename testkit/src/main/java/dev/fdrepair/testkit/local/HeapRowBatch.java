package dev.fdrepair.testkit.local;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A {@link RowBatch} that is built from rows on the heap. */
public final class HeapRowBatch implements RowBatch {
  private final int rowCount;
  private final ColumnVector[] columns;
  private final BitSet deletedRows;
  private final IntFunction<RowHistory> histories;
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
      IntFunction<RowHistory> histories,
      @Nullable RowHashes rowHashes) {
    this.rowCount = rowCount;
    this.columns = columns;
    this.deletedRows = deletedRows;
    this.histories = histories;
    this.rowHashes = rowHashes;
  }

  /** Encodes rows of {@code columnCount} cells, none of them deleted or edited by a client. */
  public static HeapRowBatch of(int columnCount, List<@Nullable Value[]> rows) {
    var columns = new ColumnVector[columnCount];
    Arrays.setAll(columns, column -> HeapColumn.encodeColumn(rows, column));
    return new HeapRowBatch(rows.size(), columns, new BitSet(), _ -> RowHistory.LOADED, null);
  }

  public HeapRowBatch withDeletedRows(BitSet rows) {
    return new HeapRowBatch(rowCount, columns, rows, histories, rowHashes);
  }

  public HeapRowBatch withHistories(IntFunction<RowHistory> historiesByRow) {
    return new HeapRowBatch(rowCount, columns, deletedRows, historiesByRow, rowHashes);
  }

  /** Returns a batch in which each cell with a positive time is an edit that replaced NULL. */
  public HeapRowBatch withEditTimes(EditTimes times) {
    return withHistories(row -> {
      RowHistory history = RowHistory.LOADED;
      for (int column = 0; column < columns.length; column++) {
        long time = times.getEditTimeMillis(row, column);
        if (time > 0) {
          var edit = new CellChange(CellOrigin.EDIT, time, null, columns[column].getValue(row));
          history = history.withChange(column, edit);
        }
      }
      return history;
    });
  }

  public HeapRowBatch withRowHashes(RowHashes hashes) {
    return new HeapRowBatch(rowCount, columns, deletedRows, histories, hashes);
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
  public RowHistory getHistory(int row) {
    return histories.apply(row);
  }

  /** The value with code c is at index c - 1 of {@code dictionary}. */
  private record HeapColumn(int[] codes, List<Value> dictionary) implements ColumnVector {
    @Override
    public long getMaxCellBytes() {
      return dictionary.stream().mapToLong(Value::getLength).max().orElse(0);
    }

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
  public static final class SingleValueDecoder implements ValueDecoder {
    private final ColumnVector column;
    private byte[] bytes = ByteArrays.EMPTY_ARRAY;

    public SingleValueDecoder(ColumnVector column) {
      this.column = column;
    }

    @Override
    public int decodeChunk(int[] codes, int start, int end) {
      Value value = column.decodeValue(codes[start]);
      bytes = value == null ? ByteArrays.EMPTY_ARRAY : value.getBytes();

      return 1;
    }

    @Override
    public byte[] getBytes() {
      return bytes;
    }

    @Override
    public int[] getOffsets() {
      return new int[] {0, bytes.length};
    }
  }
}
