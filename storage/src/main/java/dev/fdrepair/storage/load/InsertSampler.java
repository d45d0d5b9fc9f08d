package dev.fdrepair.storage.load;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.base.TableSegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Selects the inserted rows with the lowest key hashes, so that the sample does not depend on the
 * order of the input. Confined to one thread.
 */
final class InsertSampler {
  /** With {@link #MAX_COLUMN_COUNT}, this bounds the size of a sample. */
  private static final int MAX_KEY_BYTES = 1024;

  private static final int MAX_COLUMN_COUNT = 256;

  private final List<TaggedSegment> segments;
  private final Schema schema;
  private final int[] columns;
  private final int sampleSize;
  private final PriorityQueue<Candidate> highestFirst =
      new PriorityQueue<>(Comparator.comparingLong(Candidate::keyHash).reversed());

  private record Candidate(long keyHash, int segmentIndex, int row) {}

  InsertSampler(
      List<TaggedSegment> segments, Schema schema, List<Integer> columns, int sampleSize) {
    this.segments = segments;
    this.schema = schema;
    this.columns = columns.stream().limit(MAX_COLUMN_COUNT).mapToInt(Integer::intValue).toArray();
    this.sampleSize = sampleSize;
  }

  void addRows(BitSet insertedRows, int segmentIndex) {
    if (sampleSize == 0) {
      return;
    }
    TaggedSegment segment = segments.get(segmentIndex);
    int[] rows = insertedRows.stream().toArray();
    long[] keyHashes = segment.rows().segment().hashKeys(rows);
    for (int index = 0; index < rows.length; index++) {
      if (highestFirst.size() < sampleSize || keyHashes[index] < highestFirst.element().keyHash()) {
        highestFirst.add(new Candidate(keyHashes[index], segmentIndex, rows[index]));
        if (highestFirst.size() > sampleSize) {
          highestFirst.remove();
        }
      }
    }
  }

  List<LoadEffect.InsertedRow> readRows() {
    List<LoadEffect.InsertedRow> sample = new ArrayList<>();
    for (int segmentIndex : IntStream.range(0, segments.size()).toArray()) {
      TaggedSegment segment = segments.get(segmentIndex);
      int[] rows =
          highestFirst.stream()
              .filter(candidate -> candidate.segmentIndex() == segmentIndex)
              .mapToInt(Candidate::row)
              .sorted()
              .toArray();
      long[][] cellHashes = hashCells(segment.rows(), rows);
      for (int index = 0; index < rows.length; index++) {
        List<Value> key = segment.rows().segment().getKey(rows[index]).values();
        if (key.stream().mapToLong(Value::getLength).sum() <= MAX_KEY_BYTES) {
          sample.add(
              new LoadEffect.InsertedRow(
                  segment.getSourceTag(rows[index]), key, Longs.asList(cellHashes[index])));
        }
      }
    }
    return sample;
  }

  private long[][] hashCells(TableSegment segment, int[] rows) {
    long[][] hashesByRow = new long[rows.length][columns.length];
    int[] codes = new int[rows.length];
    for (int cell = 0; rows.length > 0 && cell < columns.length; cell++) {
      if (!schema.isKeyColumn(columns[cell])) {
        int cellIndex = cell;
        ColumnVector column = segment.getColumn(columns[cell]);
        column.gatherCodes(rows, rows.length, codes);
        column.visitValues(
            codes,
            rows.length,
            (index, bytes, offset, length) ->
                hashesByRow[index][cellIndex] = NearDuplicateScan.hashCell(bytes, offset, length));
      }
    }
    return hashesByRow;
  }
}
