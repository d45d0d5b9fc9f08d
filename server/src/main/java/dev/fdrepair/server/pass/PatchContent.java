package dev.fdrepair.server.pass;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.PatchEncoder;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.proto.EncodedSegment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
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

  /**
   * Encodes the rewrites that {@code rewritesByBatch} returns for each index of {@code batches}.
   */
  public void addRewrites(List<RowBatch> batches, IntFunction<List<Rewrite>> rewritesByBatch) {
    listEncodingTasks(batches, rewritesByBatch).forEach(Runnable::run);
    collectSegments();
  }

  /**
   * Divides {@link #addRewrites} into tasks that may run concurrently, and must be followed by
   * {@link #collectSegments}.
   */
  List<Runnable> listEncodingTasks(
      List<RowBatch> batches, IntFunction<List<Rewrite>> rewritesByBatch) {
    int[] counts =
        IntStream.range(0, batches.size())
            .map(index -> rewritesByBatch.apply(index).size())
            .toArray();
    int minTaskSize = Math.max(MIN_REWRITES_PER_TASK, IntStream.of(counts).sum() / MAX_TASK_COUNT);
    List<Runnable> tasks = new ArrayList<>();
    for (int end = 0; end < counts.length; ) {
      int start = end;
      for (int count = 0; end < counts.length && count < minTaskSize; end++) {
        count += counts[end];
      }
      List<RowBatch> taskBatches = batches.subList(start, end);
      var output = tasks.isEmpty() ? segments : new SpillableStringList(pool);
      if (!tasks.isEmpty()) {
        laterSegments.add(output);
      }
      tasks.add(
          () -> encodeRewrites(taskBatches, index -> rewritesByBatch.apply(start + index), output));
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

  private void encodeRewrites(
      List<RowBatch> batches,
      IntFunction<List<Rewrite>> rewritesByBatch,
      SpillableStringList output) {
    var encoder =
        new PatchEncoder(files, segment -> output.addString(ByteSlice.of(segment.toByteArray())));
    for (int index = 0; index < batches.size(); index++) {
      List<Rewrite> batchRewrites = rewritesByBatch.apply(index);
      var growthCheck =
          new RowGrowthCheck(
              files.getSchema(), batches.get(index), files.getMemory().getHeapBytes());
      Iterator<Rewrite> rewrites = batchRewrites.iterator();
      while (rewrites.hasNext()) {
        List<Rewrite> chunk = readChunk(rewrites);
        chunk.forEach(growthCheck::recordRewrite);
        encoder.addRewrites(batches.get(index), chunk);
      }
      growthCheck.checkRows(batchRewrites);
    }
    encoder.flush();
  }

  private static List<Rewrite> readChunk(Iterator<Rewrite> rewrites) {
    List<Rewrite> chunk = new ArrayList<>();
    long valueBytes = 0;
    while (rewrites.hasNext()
        && chunk.size() < REWRITES_PER_CHUNK
        && valueBytes < VALUE_BYTES_PER_CHUNK) {
      chunk.add(rewrites.next());
      valueBytes += getLength(chunk.getLast().newValue());
      for (ValueCount count : chunk.getLast().explanation().topValues()) {
        valueBytes += getLength(count.value());
      }
    }
    return chunk;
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
