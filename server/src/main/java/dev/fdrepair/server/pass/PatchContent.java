package dev.fdrepair.server.pass;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import dev.fdrepair.repair.wire.Outbox;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.patch.PatchEncoder;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.proto.EncodedSegment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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

  /** Takes the place of a shard number in a message to a primary. */
  private static final int MORE_SEGMENTS = -1;

  private final TableFiles files;
  private final SpillableStringList segments;

  public PatchContent(TableFiles files, SlabPool pool) {
    this.files = files;
    segments = new SpillableStringList(pool);
  }

  /**
   * Encodes the rewrites that {@code rewritesByBatch} returns for each index of {@code batches}.
   */
  public void addRewrites(List<RowBatch> batches, IntFunction<List<Rewrite>> rewritesByBatch) {
    var encoder =
        new PatchEncoder(files, segment -> segments.addString(ByteSlice.of(segment.toByteArray())));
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

  /**
   * Moves the segments of each shard to its primary, one per shard and round. A worker that has
   * further segments sends {@link #MORE_SEGMENTS} to all. Every worker calls it.
   *
   * @param primariesByShard the primary of each shard for which this worker is a secondary
   */
  static void sendToPrimaries(
      Exchange exchange,
      Map<Integer, PatchContent> contentsByShard,
      Map<Integer, Integer> primariesByShard) {
    var outbox = new Outbox(exchange);
    boolean hasNextRound = true;
    for (int index = 0; hasNextRound; index++) {
      boolean hasMoreSegments = false;
      for (Map.Entry<Integer, Integer> primary : primariesByShard.entrySet()) {
        SpillableStringList segments =
            requireNonNull(contentsByShard.get(primary.getKey())).segments;
        if (index < segments.getSize()) {
          MessageWriter message = outbox.getWriter(primary.getValue());
          message.writeSignedVarint(primary.getKey());
          message.writeByteString(segments.getString(index));
        }
        hasMoreSegments |= index + 1 < segments.getSize();
      }
      for (int worker = 0; hasMoreSegments && worker < exchange.getWorkerCount(); worker++) {
        outbox.getWriter(worker).writeSignedVarint(MORE_SEGMENTS);
      }
      hasNextRound = false;
      for (MessageReader message : outbox.exchangeMessages()) {
        while (message.hasRemaining()) {
          int shard = (int) message.readSignedVarint();
          if (shard == MORE_SEGMENTS) {
            hasNextRound = true;
          } else {
            requireNonNull(contentsByShard.get(shard)).segments.addString(message.readSlice());
          }
        }
      }
    }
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
