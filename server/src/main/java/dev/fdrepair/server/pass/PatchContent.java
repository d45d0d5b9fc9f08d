package dev.fdrepair.server.pass;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.table.PatchRewrites;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.PatchEncoder;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.proto.EncodedSegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The encoded segments of one shard's patch, which can spill. One task at a time adds them, and
 * then any thread may read them.
 */
public final class PatchContent {
  /** The encoder holds so many rewrites as objects at a time. */
  private static final int REWRITES_PER_CHUNK = 512;

  /** A chunk also ends at this size, because each rewrite decodes its own copy of a value. */
  private static final int VALUE_BYTES_PER_CHUNK = 256 << 10;

  /** Each task ends a segment, and a point read probes every segment until the next compaction. */
  private static final int MAX_TASK_COUNT = 4;

  private static final int MIN_REWRITES_PER_TASK = 2048;

  private final TableFiles files;
  private final SlabPool pool;
  private final SpillableStringList segments;

  /** The output of each encoding task but the first. */
  private final List<SpillableStringList> laterSegments = new ArrayList<>();

  public PatchContent(TableFiles files, SlabPool pool) {
    this.files = files;
    this.pool = pool;
    segments = new SpillableStringList(pool);
  }

  /** The rewrites of the batches of one shard. */
  @FunctionalInterface
  public interface RewriteSource {
    List<Rewrite> listRewrites(int batchIndex);

    /** Returns the prepared row of an element of {@link #listRewrites}, or null. */
    default @Nullable PreparedRow findPreparedRow(int batchIndex, int rewriteIndex) {
      return null;
    }
  }

  /** The arguments of {@link PatchEncoder#addEncodedRow}. */
  public record PreparedRow(ByteBuffer row, float confidence) {}

  /** Returns the rewrites of a worker's batches from {@code firstBatch} on. */
  public static RewriteSource createSource(
      PassDecisions decisions, int firstBatch, @Nullable PreparedRows preparedRows) {
    return new RewriteSource() {
      @Override
      public List<Rewrite> listRewrites(int batchIndex) {
        return decisions.listPatchRewrites(firstBatch + batchIndex);
      }

      @Override
      public @Nullable PreparedRow findPreparedRow(int batchIndex, int rewriteIndex) {
        PatchRewrites rewrites = decisions.getRewrites();
        int index = rewrites.getFirstIndex(firstBatch + batchIndex) + rewriteIndex;
        ByteBuffer row =
            preparedRows == null ? null : preparedRows.findRow(rewrites.getChange(index));
        return row == null ? null : new PreparedRow(row, decisions.getConfidence(index));
      }
    };
  }

  /** Encodes the rewrites that {@code source} has for each index of {@code batches}. */
  public void addRewrites(List<RowBatch> batches, RewriteSource source) {
    listEncodingTasks(batches, source).forEach(Runnable::run);
    collectSegments();
  }

  /**
   * Divides {@link #addRewrites} into tasks that may run concurrently, and must be followed by
   * {@link #collectSegments}.
   */
  List<Runnable> listEncodingTasks(List<RowBatch> batches, RewriteSource source) {
    int[] counts =
        IntStream.range(0, batches.size())
            .map(index -> source.listRewrites(index).size())
            .toArray();
    int minTaskSize = Math.max(MIN_REWRITES_PER_TASK, IntStream.of(counts).sum() / MAX_TASK_COUNT);
    List<Runnable> tasks = new ArrayList<>();
    for (int end = 0; end < counts.length; ) {
      int start = end;
      for (int count = 0; end < counts.length && count < minTaskSize; end++) {
        count += counts[end];
      }
      List<RowBatch> firstBatches = batches.subList(0, end);
      var output = tasks.isEmpty() ? segments : new SpillableStringList(pool);
      if (!tasks.isEmpty()) {
        laterSegments.add(output);
      }
      tasks.add(() -> encodeRewrites(firstBatches, start, source, output));
    }
    return tasks;
  }

  /** Puts the segments of all tasks in the order of their batches. */
  void collectSegments() {
    for (SpillableStringList list : laterSegments) {
      for (int index = 0; index < list.getSize(); index++) {
        segments.addString(list.getString(index));
      }
      list.releaseMemory();
    }
    laterSegments.clear();
  }

  /** Encodes {@code batches} from the index {@code start} on. */
  private void encodeRewrites(
      List<RowBatch> batches, int start, RewriteSource source, SpillableStringList output) {
    var encoder =
        new PatchEncoder(files, segment -> output.addString(ByteSlice.of(segment.toByteArray())));
    for (int batchIndex = start; batchIndex < batches.size(); batchIndex++) {
      encodeBatch(batches.get(batchIndex), batchIndex, source, encoder);
    }
    encoder.flush();
  }

  private void encodeBatch(
      RowBatch batch, int batchIndex, RewriteSource source, PatchEncoder encoder) {
    List<Rewrite> rewrites = source.listRewrites(batchIndex);
    var growthCheck =
        new RowGrowthCheck(files.getSchema(), batch, files.getMemory().getHeapBytes());
    List<Rewrite> chunk = new ArrayList<>();
    long valueBytes = 0;
    for (int index = 0; index < rewrites.size(); index++) {
      PreparedRow prepared = source.findPreparedRow(batchIndex, index);
      if (prepared == null) {
        chunk.add(rewrites.get(index));
        growthCheck.recordRewrite(chunk.getLast());
        valueBytes += countValueBytes(chunk.getLast());
      }
      boolean isLast = prepared != null || index == rewrites.size() - 1;
      if (!chunk.isEmpty()
          && (isLast
              || chunk.size() == REWRITES_PER_CHUNK
              || valueBytes >= VALUE_BYTES_PER_CHUNK)) {
        encoder.addRewrites(batch, chunk);
        chunk.clear();
        valueBytes = 0;
      }
      if (prepared != null) {
        encoder.addEncodedRow(prepared.row(), prepared.confidence());
      }
    }
    growthCheck.checkRows(rewrites);
  }

  /** Returns the size of the new value and of the values in the explanation. */
  static long countValueBytes(Rewrite rewrite) {
    long byteCount = getLength(rewrite.newValue());
    for (ValueCount count : rewrite.explanation().topValues()) {
      byteCount += getLength(count.value());
    }
    return byteCount;
  }

  private static int getLength(@Nullable Value value) {
    return value == null ? 0 : value.getLength();
  }

  long getMaxSegmentBytes() {
    return IntStream.range(0, segments.getSize()).mapToLong(segments::getLength).max().orElse(0);
  }

  /** Writes a durable patch file with {@code decisions}, and returns its name. */
  public String writeFile(DecisionRecords decisions) {
    try (var writer = new PatchWriter(files)) {
      for (int index = 0; index < segments.getSize(); index++) {
        ByteSlice bytes = segments.getString(index);
        writer.addSegment(
            Messages.parseMessage(
                EncodedSegment.parser(),
                UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.start(), bytes.getLength())));
      }
      decisions.writeBlocks(writer);
      return writer.finish();
    }
  }
}
