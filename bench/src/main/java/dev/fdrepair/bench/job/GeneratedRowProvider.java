package dev.fdrepair.bench.job;

import com.google.common.collect.ImmutableList;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.RowSourceProvider;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.util.List;
import java.util.Map;

/**
 * Generates a workload's dirty rows on the nodes. Each row has one more column than the workload,
 * which is NULL until a live write stores its id there.
 */
public final class GeneratedRowProvider implements RowSourceProvider {
  static final String NAME = "workload";
  static final String WRITE_ID_COLUMN = "write_id";

  private static final int ROWS_PER_SPLIT = 250_000;

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public RowSource openPart(Map<String, String> arguments, int part, int partCount) {
    Workload workload = WorkloadOptions.createWorkload(arguments);
    long rowCount = workload.getRowCount();
    return new IdRange(
        workload, rowCount * part / partCount, rowCount * (part + 1) / partCount, 0, 1);
  }

  /** Hashing every id of the table costs less than sending each generated row to its shard. */
  @Override
  public RowSource openShard(Map<String, String> arguments, int shard, int shardCount) {
    Workload workload = WorkloadOptions.createWorkload(arguments);
    return new IdRange(workload, 0, workload.getRowCount(), shard, shardCount);
  }

  /** The rows with an id in {@code [firstId, endId)} that belong to {@code shard}. */
  private record IdRange(Workload workload, long firstId, long endId, int shard, int shardCount)
      implements RowSource {
    @Override
    public List<String> getColumnNames() {
      return ImmutableList.<String>builder()
          .addAll(workload.getSchema().columnNames())
          .add(WRITE_ID_COLUMN)
          .build();
    }

    @Override
    public int getSplitCount() {
      return (int) Math.ceilDiv(endId - firstId, ROWS_PER_SPLIT);
    }

    @Override
    public void readSplit(int split, RowSink sink) {
      int columnCount = workload.getSchema().getColumnCount();
      var row = new RowBuffer();
      int[] offsets = new int[columnCount + 1];
      int[] lengths = new int[columnCount + 1];
      lengths[columnCount] = RowSink.NULL_LENGTH;
      long splitFirstId = firstId + (long) split * ROWS_PER_SPLIT;
      long splitEndId = Math.min(endId, splitFirstId + ROWS_PER_SPLIT);
      for (long id : ShardIdSelector.selectIds(splitFirstId, splitEndId, shard, shardCount)) {
        workload.generateDirtyRow(id, row);
        for (int column = 0; column < columnCount; column++) {
          offsets[column] = row.getOffset(column);
          lengths[column] =
              row.getLength(column) == 0 ? RowSink.NULL_LENGTH : row.getLength(column);
        }
        sink.addRow(row.getBytes(), offsets, lengths, id - splitFirstId);
      }
    }
  }
}
