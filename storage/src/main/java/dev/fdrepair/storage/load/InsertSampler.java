package dev.fdrepair.storage.load;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.TableSegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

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

  private record Candidate(long keyHash, TaggedSegment segment, int row) {}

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
        highestFirst.add(new Candidate(keyHashes[index], segment, rows[index]));
        if (highestFirst.size() > sampleSize) {
          highestFirst.remove();
        }
      }
    }
  }

  List<LoadEffect.InsertedRow> readRows() {
    List<LoadEffect.InsertedRow> sample = new ArrayList<>();
    while (!highestFirst.isEmpty()) {
      Candidate candidate = highestFirst.remove();
      TableSegment rows = candidate.segment().rows();
      List<Value> key = rows.segment().getKey(candidate.row()).values();
      if (key.stream().mapToLong(Value::getLength).sum() <= MAX_KEY_BYTES) {
        @Nullable Value[] cells = rows.readRow(candidate.row(), columns);
        List<Long> hashes = new ArrayList<>();
        for (int index = 0; index < cells.length; index++) {
          Value cell = cells[index];
          hashes.add(
              cell == null || schema.isKeyColumn(columns[index])
                  ? NearDuplicateScan.NO_HASH
                  : NearDuplicateScan.hashCell(cell.getBytes(), 0, cell.getLength()));
        }
        sample.add(
            new LoadEffect.InsertedRow(
                candidate.segment().getSourceTag(candidate.row()), key, hashes));
      }
    }
    return sample.reversed();
  }
}
