package dev.fdrepair.storage.segment;

import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.file.LittleEndian;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** The row hashes of a segment, read directly from their section. Immutable. */
final class StoredRowHashes implements RowHashes {
  private final BitSet columns;
  private final long seed;
  private final MemorySegment sums;

  StoredRowHashes(SectionReader input, int rowCount, RowHashLayout layout) {
    columns = layout.columns();
    seed = input.readSlice(Long.BYTES).get(LittleEndian.LONG, 0);
    sums = input.readSlice((long) rowCount * Long.BYTES);
  }

  static void writeHashes(ColumnBuilder[] builders, RowHashLayout layout, SectionBuffer output) {
    long[] sums = new long[builders[0].getRowCount()];
    for (int column : layout.columns().stream().toArray()) {
      builders[column].addCellHashes(new CellHasher(layout.seed(), column), sums);
    }
    output.appendLong(layout.seed());
    for (long sum : sums) {
      output.appendLong(sum);
    }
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
  public void gatherHashes(int[] rows, int rowCount, long[] hashes) {
    for (int i = 0; i < rowCount; i++) {
      hashes[i] = sums.getAtIndex(LittleEndian.LONG, rows[i]);
    }
  }
}
