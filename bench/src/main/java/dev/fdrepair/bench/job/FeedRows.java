package dev.fdrepair.bench.job;

import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.Value;
import dev.fdrepair.workload.RowBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One part of one feed of a {@link NightlyWorkload}, with its dirty rows. A feed with an odd index
 * has only the key, the update time and half of the other columns. Immutable.
 */
final class FeedRows implements RowSource {
  private static final int BLOCKS_PER_SPLIT = 50_000;

  private final NightlyWorkload workload;
  private final int feed;
  private final long firstBlock;
  private final long endBlock;
  private final int[] columns;

  FeedRows(NightlyWorkload workload, int feed, int part, int partCount) {
    this.workload = workload;
    this.feed = feed;
    firstBlock = workload.getBlockCount() * part / partCount;
    endBlock = workload.getBlockCount() * (part + 1) / partCount;
    List<String> names = workload.getSchema().columnNames();
    int rotation = feed * names.size() / workload.getFeedCount();
    columns =
        IntStream.range(0, names.size())
            .filter(column ->
                column == 0
                    || NightlyWorkload.hasAllColumns(feed)
                    || names.get(column).equals(NightlyWorkload.UPDATE_TIME_COLUMN)
                    || (column + rotation) % names.size() < names.size() / 2)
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
        .mapMulti((block, ids) -> workload.visitIds(feed, block, ids));
  }

  /** Whether row {@code id} has an error in one of this feed's columns. */
  boolean hasError(long id) {
    @Nullable Value[] dirtyRow = workload.getDirtyRow(id);
    @Nullable Value[] cleanRow = workload.getCleanRow(id);
    return Arrays.stream(columns)
        .anyMatch(column -> !Objects.equals(dirtyRow[column], cleanRow[column]));
  }
}
