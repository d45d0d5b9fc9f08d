package dev.fdrepair.storage.segment;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.column.CodedColumn;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The row hashes of a segment, read directly from their section. Immutable. */
final class StoredRowHashes implements RowHashes {
  /**
   * Follows the sums. Segments of version 0.2.0 have no id, and another function. Id 2 is this
   * function under a seed that clients can read.
   */
  private static final int HASH_FUNCTION_ID = 3;

  private final BitSet columns;
  private final long seed;
  private final SectionSlice sums;

  private StoredRowHashes(SectionReader input, int rowCount, RowHashLayout layout) {
    columns = layout.columns();
    seed = input.readLong();
    sums = input.readSlice((long) rowCount * Long.BYTES);
  }

  /** Returns null if the sums are those of another hash function than today's. */
  static @Nullable RowHashes readHashes(SectionReader input, int rowCount, RowHashLayout layout) {
    var hashes = new StoredRowHashes(input, rowCount, layout);
    return input.hasRemaining() && input.readInt() == HASH_FUNCTION_ID ? hashes : null;
  }

  @Override
  public long getSeed() {
    return seed;
  }

  @Override
  public BitSet getColumns() {
    return columns;
  }

  @Override
  public void gatherHashes(int[] rows, int start, int rowCount, long[] hashes) {
    ReadBlocks reads = sums.getReads();
    reads.expectAccesses(rowCount);
    for (int i = 0; i < rowCount; i++) {
      hashes[i] = sums.readUnrecordedLong((long) rows[start + i] * Long.BYTES);
    }
    for (int i = 0; i < rowCount && !reads.isFull(); i++) {
      sums.recordWord((long) rows[start + i] * Long.BYTES, reads);
    }
  }

  /** Sums the cell hashes of one segment, a column at a time. Confined to one thread. */
  static final class Writer {
    private final RowHashLayout layout;
    private final long[] sums;

    Writer(RowHashLayout layout, int rowCount) {
      this.layout = layout;
      this.sums = new long[rowCount];
    }

    void addColumn(int column, CodedColumn cells) {
      if (layout.columns().get(column)) {
        cells.addCellHashes(new CellHasher(layout.seed(), column), sums);
      }
    }

    void writeHashes(SectionBuffer output) {
      output.appendLong(layout.seed());
      for (long sum : sums) {
        output.appendLong(sum);
      }
      output.appendInt(HASH_FUNCTION_ID);
    }
  }
}
