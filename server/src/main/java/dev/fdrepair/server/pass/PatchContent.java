package dev.fdrepair.server.pass;

import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.storage.PatchEncoder;
import dev.fdrepair.storage.PatchWriter;
import dev.fdrepair.storage.TableFiles;
import dev.fdrepair.storage.proto.EncodedSegment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The encoded segments of one shard's patch, which can spill. One task at a time adds them, and
 * then any thread may read them.
 */
public final class PatchContent {
  /** The encoder holds so many rewrites as objects at a time. */
  private static final int REWRITES_PER_CHUNK = 512;

  /** A chunk also ends at this size, because each rewrite decodes its own copy of a value. */
  private static final int VALUE_BYTES_PER_CHUNK = 256 << 10;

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
        new PatchEncoder(files, segment -> addSegment(ByteSlice.of(segment.toByteArray())));
    for (int index = 0; index < batches.size(); index++) {
      Iterator<Rewrite> rewrites = rewritesByBatch.apply(index).iterator();
      while (rewrites.hasNext()) {
        encoder.addRewrites(batches.get(index), readChunk(rewrites));
      }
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
      Value value = chunk.getLast().newValue();
      valueBytes += value == null ? 0 : value.getLength();
    }
    return chunk;
  }

  /** Adds a result of {@link #getSegment}, which may come from another replica. */
  void addSegment(ByteSlice segment) {
    segments.addString(segment);
  }

  int getSegmentCount() {
    return segments.getSize();
  }

  ByteSlice getSegment(int index) {
    return segments.getString(index);
  }

  /** Writes a durable patch file with {@code decisions}, and returns its name. */
  String writeFile(DecisionRecords decisions) {
    try (var writer = new PatchWriter(files)) {
      for (int index = 0; index < getSegmentCount(); index++) {
        ByteSlice bytes = getSegment(index);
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
