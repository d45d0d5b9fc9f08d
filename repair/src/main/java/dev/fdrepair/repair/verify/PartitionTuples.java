package dev.fdrepair.repair.verify;

import java.util.BitSet;
import java.util.List;

/**
 * The distinct tuples that an owner holds in one partition, with the bit offsets of their cells.
 * Immutable after construction.
 */
final class PartitionTuples {
  /** A block is parsed column by column, because the loads within a tuple depend on each other. */
  private static final int BLOCK_TUPLE_COUNT = 64;

  private final byte[][] pages;
  private final long[] rowCounts;

  /** For each tuple, the start of each cell and the end of the last. */
  private final int[] bitOffsets;

  private final int offsetsPerTuple;
  private int recordCount;
  private int tupleCount;

  /**
   * Locates the cells of the {@code selectedRecords} of {@code table}, one for each of {@code
   * codecs}.
   */
  PartitionTuples(GroupTable table, List<CellCodec> codecs, BitSet selectedRecords) {
    offsetsPerTuple = codecs.size() + 1;
    pages = new byte[selectedRecords.cardinality()][];
    rowCounts = new long[pages.length];
    bitOffsets = new int[Math.multiplyExact(pages.length, offsetsPerTuple)];
    table
        .getPages()
        .forEachRecord(record -> {
          if (selectedRecords.get(recordCount++)) {
            pages[tupleCount] = record.bytes;
            rowCounts[tupleCount] = record.rowCount;
            bitOffsets[tupleCount++ * offsetsPerTuple] = record.offset * Byte.SIZE;
          }
        });
    for (int start = 0; start < tupleCount; start += BLOCK_TUPLE_COUNT) {
      int end = Math.min(tupleCount, start + BLOCK_TUPLE_COUNT);
      for (int cell = 0; cell < codecs.size(); cell++) {
        locateCellEnds(start, end, cell, codecs.get(cell));
      }
    }
  }

  int getTupleCount() {
    return tupleCount;
  }

  long getRowCount(int tuple) {
    return rowCounts[tuple];
  }

  long hashCells(int tuple, int[] cells) {
    long hash = 0;
    for (int cell : cells) {
      int index = tuple * offsetsPerTuple + cell;
      hash = Bits.hashBits(hash, pages[tuple], bitOffsets[index], bitOffsets[index + 1]);
    }
    return hash;
  }

  boolean hasEqualCell(int tuple, int cell, int otherTuple) {
    int index = otherTuple * offsetsPerTuple + cell;
    return hasCell(tuple, cell, pages[otherTuple], bitOffsets[index], bitOffsets[index + 1]);
  }

  /** Returns whether a cell equals the bits {@code [start, end)} of {@code bytes}. */
  boolean hasCell(int tuple, int cell, byte[] bytes, int start, int end) {
    int index = tuple * offsetsPerTuple + cell;
    return Bits.areEqual(pages[tuple], bitOffsets[index], bitOffsets[index + 1], bytes, start, end);
  }

  void writeCells(int tuple, int[] cells, ByteOutput output) {
    for (int cell : cells) {
      int index = tuple * offsetsPerTuple + cell;
      output.writeBits(pages[tuple], bitOffsets[index], bitOffsets[index + 1]);
    }
  }

  private void locateCellEnds(int startTuple, int endTuple, int cell, CellCodec codec) {
    for (int tuple = startTuple; tuple < endTuple; tuple++) {
      int index = tuple * offsetsPerTuple + cell;
      bitOffsets[index + 1] = codec.skipCell(pages[tuple], bitOffsets[index]);
    }
  }
}
