package dev.fdrepair.storage.delta;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import org.jspecify.annotations.Nullable;

/**
 * A column in which some cells are replaced. Its dictionary is that of the original column,
 * followed by that of the replacements without NULL. Immutable.
 */
final class OverlaidColumn implements ColumnVector {
  /** Bounds the search for the end of a run, of which a decoder may return only a prefix. */
  private static final int MAX_RUN_LENGTH = 128;

  private final ColumnVector original;
  private final ChangedCells cells;
  private final int lastOriginalCode;

  OverlaidColumn(ColumnVector original, ChangedCells cells) {
    this.original = original;
    this.cells = cells;
    this.lastOriginalCode = original.getDictionarySize() - 1;
  }

  @Override
  public int getDictionarySize() {
    return lastOriginalCode + cells.getValues().getDictionarySize();
  }

  @Override
  public long getMaxCellBytes() {
    return Math.max(original.getMaxCellBytes(), cells.getValues().getMaxCellBytes());
  }

  @Override
  public int getCode(int row) {
    int cell = cells.findCell(row);
    return cell >= 0 ? getCellCode(cell) : original.getCode(row);
  }

  @Override
  public void readCodes(int firstRow, int rowCount, int[] codes) {
    original.readCodes(firstRow, rowCount, codes);
    int start = cells.findCeiling(firstRow, 0);
    int end = cells.findCeiling(firstRow + rowCount, start);
    for (int cell = start; cell < end; cell++) {
      codes[cells.getRow(cell) - firstRow] = getCellCode(cell);
    }
  }

  /** Searches only when a row leaves the gap between two cells, so ascending rows are cheapest. */
  @Override
  public void gatherCodes(int[] rows, int rowCount, int[] codes) {
    original.gatherCodes(rows, rowCount, codes);
    int cell = 0;
    int cellRow = cells.getRow(cell);
    int searchedRow = 0;
    for (int i = 0; i < rowCount; i++) {
      int row = rows[i];
      if (row > cellRow || row < searchedRow) {
        cell = cells.findCeiling(row, row < searchedRow ? 0 : cell);
        cellRow = cells.getRow(cell);
        searchedRow = row;
      }
      if (row == cellRow) {
        codes[i] = getCellCode(cell);
      }
    }
  }

  /** Divides the rows between the two columns, so that each decodes long runs of its own. */
  @Override
  public boolean visitCells(int[] rows, int[] indexes, int rowCount, CellVisitor visitor) {
    int[] replacedCells = cells.findCells(rows, rowCount);
    int[] replacedIndexes = new int[rowCount];
    int replacedCount = 0;
    for (int i = 0; i < rowCount; i++) {
      int cell = replacedCells[i];
      int index = indexes[i];
      // Both lists get the row, and only one of them grows, so that the loop has no branch.
      rows[i - replacedCount] = rows[i];
      indexes[i - replacedCount] = index;
      replacedCells[replacedCount] = cell;
      replacedIndexes[replacedCount] = index;
      replacedCount += ~cell >>> (Integer.SIZE - 1);
    }
    return (replacedCount == rowCount
            || original.visitCells(rows, indexes, rowCount - replacedCount, visitor))
        && (replacedCount == 0
            || cells
                .getValues()
                .visitCells(replacedCells, replacedIndexes, replacedCount, visitor));
  }

  @Override
  public @Nullable Value decodeValue(int code) {
    return code > lastOriginalCode
        ? cells.getValues().decodeValue(code - lastOriginalCode)
        : original.decodeValue(code);
  }

  @Override
  public ValueDecoder createDecoder() {
    return new RunDecoder();
  }

  private int getCellCode(int cell) {
    int code = cells.getValues().getCode(cell);
    return code == NULL_CODE ? NULL_CODE : lastOriginalCode + code;
  }

  /** Each chunk is a run of codes from one of the two dictionaries. */
  private final class RunDecoder implements ValueDecoder {
    private final ValueDecoder originalDecoder = original.createDecoder();
    private final ValueDecoder cellDecoder = cells.getValues().createDecoder();
    private final int[] cellCodes = new int[MAX_RUN_LENGTH];
    private ValueDecoder lastDecoder = originalDecoder;

    @Override
    public int decodeChunk(int[] codes, int start, int end) {
      int maxLength = Math.min(MAX_RUN_LENGTH, end - start);
      int length = 0;
      if (codes[start] <= lastOriginalCode) {
        while (length < maxLength && codes[start + length] <= lastOriginalCode) {
          length++;
        }
        lastDecoder = originalDecoder;
        return originalDecoder.decodeChunk(codes, start, start + length);
      }
      for (; length < maxLength && codes[start + length] > lastOriginalCode; length++) {
        cellCodes[length] = codes[start + length] - lastOriginalCode;
      }
      lastDecoder = cellDecoder;
      return cellDecoder.decodeChunk(cellCodes, 0, length);
    }

    @Override
    public byte[] getBytes() {
      return lastDecoder.getBytes();
    }

    @Override
    public int[] getOffsets() {
      return lastDecoder.getOffsets();
    }
  }
}
