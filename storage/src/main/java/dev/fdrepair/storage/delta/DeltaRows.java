package dev.fdrepair.storage.delta;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.storage.column.PackedInts;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The ascending rows of a {@link ChangedCells}. Changes are usually spread evenly, so it stores
 * each row's distance from a straight line, which takes 9 to 13 bits. Immutable.
 */
public final class DeltaRows {
  /** Set in the cell count, unless the rows are an array of integers. */
  private static final int PACKED_FLAG = Integer.MIN_VALUE;

  /** Fewer rows are smaller as integers. */
  private static final int MIN_PACKED_COUNT = 16;

  private static final int SLOPE_FRACTION_BITS = 32;

  private final int count;
  private final int intercept;
  private final long slope;

  // One of these is null.
  private final @Nullable PackedInts distances;
  private final @Nullable SectionSlice integers;

  public DeltaRows(SectionReader input, int segmentRowCount) {
    int header = input.readInt();
    count = header & ~PACKED_FLAG;
    input.checkFormat(count <= segmentRowCount, "a delta has more cells than its segment has rows");
    if (header == count) {
      intercept = 0;
      slope = 0;
      distances = null;
      integers = input.readSlice((long) count * Integer.BYTES);
    } else {
      intercept = input.readInt();
      slope = computeSlope(input.readInt(), count);
      distances = new PackedInts(input);
      integers = null;
    }
  }

  static void writeRows(IntArrayList rows, SectionBuffer output) {
    if (rows.size() < MIN_PACKED_COUNT) {
      output.appendInt(rows.size());
      rows.forEach(output::appendInt);
      return;
    }
    int rowSpan = rows.topInt() - rows.getInt(0) + 1;
    long slope = computeSlope(rowSpan, rows.size());
    int[] distances = new int[rows.size()];
    Arrays.setAll(distances, cell -> rows.getInt(cell) - predictOffset(cell, slope));
    int intercept = Arrays.stream(distances).min().orElseThrow();
    Arrays.setAll(distances, cell -> distances[cell] - intercept);
    output.appendInt(rows.size() | PACKED_FLAG);
    output.appendInt(intercept);
    output.appendInt(rowSpan);
    PackedInts.writeValues(distances, distances.length, output);
  }

  public int getCount() {
    return count;
  }

  ReadBlocks getReads() {
    return distances != null ? distances.getReads() : requireNonNull(integers).getReads();
  }

  /** See {@link SectionSlice#readUnrecordedLong}. */
  int getUnrecordedRow(int cell) {
    int row =
        distances != null
            ? addDistance(cell, distances.getUnrecorded(cell))
            : requireNonNull(integers).readUnrecordedInt((long) cell * Integer.BYTES);
    return row & Segment.MAX_ROW_COUNT;
  }

  /** Returns the rows of the cells from {@code start} to {@code end}, exclusive. */
  int[] readRows(int start, int end) {
    int[] rows = new int[end - start];
    if (distances == null) {
      ReadBlocks reads = getReads();
      for (int cell = start; cell < end; cell++) {
        rows[cell - start] = getUnrecordedRow(cell);
        recordRead(cell, reads);
      }
    } else {
      distances.readRange(start, rows.length, rows);
      for (int i = 0; i < rows.length; i++) {
        rows[i] = addDistance(start + i, rows[i]) & Segment.MAX_ROW_COUNT;
      }
    }
    return rows;
  }

  void recordRead(int cell, ReadBlocks reads) {
    if (distances != null) {
      distances.recordRead(cell, reads);
    } else {
      requireNonNull(integers).recordWord((long) cell * Integer.BYTES, reads);
    }
  }

  private int addDistance(int cell, int distance) {
    return intercept + predictOffset(cell, slope) + distance;
  }

  private static long computeSlope(int rowSpan, int count) {
    return ((long) rowSpan << SLOPE_FRACTION_BITS) / Math.max(1, count);
  }

  private static int predictOffset(int cell, long slope) {
    return (int) ((cell * slope) >>> SLOPE_FRACTION_BITS);
  }
}
