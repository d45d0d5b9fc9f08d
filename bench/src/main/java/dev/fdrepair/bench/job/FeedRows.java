package dev.fdrepair.bench.job;

import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One part of one nightly feed. The feeds are disjoint, and together hold 5% of a workload's dirty
 * rows: the ids are divided into blocks, and each feed has one random row of each block. A feed
 * with an odd index has only the key and half of the other columns. Immutable.
 */
final class FeedRows implements RowSource {
  static final int TABLE_ROWS_PER_FEED_ROW = 20;

  private static final int BLOCKS_PER_SPLIT = 50_000;

  private final Workload workload;
  private final int feed;
  private final long blockSize;
  private final long firstBlock;
  private final long endBlock;
  private final int[] columns;

  FeedRows(Workload workload, int feed, int feedCount, int part, int partCount) {
    this.workload = workload;
    this.feed = feed;
    blockSize = (long) feedCount * TABLE_ROWS_PER_FEED_ROW;
    long blockCount = Math.ceilDiv(workload.getRowCount(), blockSize);
    firstBlock = blockCount * part / partCount;
    endBlock = blockCount * (part + 1) / partCount;
    int columnCount = workload.getSchema().getColumnCount();
    int rotation = feed * columnCount / feedCount;
    columns =
        IntStream.range(0, columnCount)
            .filter(column ->
                column == 0 || feed % 2 == 0 || (column + rotation) % columnCount < columnCount / 2)
            .toArray();
  }

  @Override
  public List<String> getColumnNames() {
    return Arrays.stream(columns).mapToObj(workload.getSchema()::getColumnName).toList();
  }

  @Override
  public int getSplitCount() {
    return (int) Math.ceilDiv(endBlock - firstBlock, BLOCKS_PER_SPLIT);
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    var row = new RowBuffer();
    int[] offsets = new int[columns.length];
    int[] lengths = new int[columns.length];
    long position = 0;
    for (long id : streamIds(split).toArray()) {
      workload.generateDirtyRow(id, row);
      for (int index = 0; index < columns.length; index++) {
        int length = row.getLength(columns[index]);
        offsets[index] = row.getOffset(columns[index]);
        lengths[index] = length == 0 ? RowSink.NULL_LENGTH : length;
      }
      sink.addRow(row.getBytes(), offsets, lengths, position++);
    }
  }

  LongStream streamIds(int split) {
    long splitStart = firstBlock + (long) split * BLOCKS_PER_SPLIT;
    return LongStream.range(splitStart, Math.min(endBlock, splitStart + BLOCKS_PER_SPLIT))
        .map(this::selectId)
        .filter(id -> id < workload.getRowCount());
  }

  /** Whether row {@code id} has an error in one of this feed's columns. */
  boolean hasError(long id) {
    @Nullable Value[] dirtyRow = workload.getDirtyRow(id);
    @Nullable Value[] cleanRow = workload.getCleanRow(id);
    return Arrays.stream(columns)
        .anyMatch(column -> !Objects.equals(dirtyRow[column], cleanRow[column]));
  }

  private long selectId(long block) {
    long rotation = Hashes.mixBits(block) >>> Integer.SIZE;
    return block * blockSize + (rotation + (long) feed * TABLE_ROWS_PER_FEED_ROW) % blockSize;
  }
}
