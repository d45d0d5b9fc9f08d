package dev.fdrepair.client.table.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a cell list, as {@code rows.proto} defines it. Malformed input causes INVALID_INPUT. Not
 * thread-safe.
 */
public final class CellReader {
  private final CodedInputStream input;

  public CellReader(ByteString cells) {
    this.input = cells.newCodedInput();
  }

  /** Decodes a primary key of exactly {@code cellCount} cells, none of which is NULL. */
  public static List<Value> decodeKey(ByteString key, int cellCount) {
    List<Value> values = new ArrayList<>(cellCount);
    for (Value cell : decodeCells(key, cellCount)) {
      if (cell == null) {
        throw new FdRepairException(ErrorCode.INVALID_INPUT, "a primary key cell is NULL");
      }
      values.add(cell);
    }
    return values;
  }

  /** Decodes a list of exactly {@code cellCount} cells. */
  public static List<@Nullable Value> decodeCells(ByteString cells, int cellCount) {
    var reader = new CellReader(cells);
    List<@Nullable Value> values = reader.readCells(cellCount);
    if (reader.input.getTotalBytesRead() != cells.size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "the cell list has more than " + cellCount + " cells");
    }
    return values;
  }

  /** Reads the next {@code cellCount} cells. */
  public List<@Nullable Value> readCells(int cellCount) {
    List<@Nullable Value> cells = new ArrayList<>(cellCount);
    for (int i = 0; i < cellCount; i++) {
      cells.add(readCell());
    }
    return cells;
  }

  public @Nullable Value readCell() {
    try {
      int header = input.readUInt32();
      return header == 0 ? null : Value.wrap(input.readRawBytes(header - 1));
    } catch (IOException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "the cell list is malformed or has too few cells", failure);
    }
  }
}
