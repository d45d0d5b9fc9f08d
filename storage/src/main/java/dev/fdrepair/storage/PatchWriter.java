package dev.fdrepair.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Writes one shard's patch file in bounded memory, on one thread at a time. Closing an unfinished
 * writer deletes the file.
 */
public final class PatchWriter implements AutoCloseable {
  private static final Comparator<Rewrite> CELL_ORDER =
      Comparator.comparingInt(Rewrite::row).thenComparingInt(Rewrite::column);

  private final Schema schema;
  private final FramedFile.Writer file;
  private final SegmentBuilder builder;
  private final SegmentFileMetadata.Builder metadata = SegmentFileMetadata.newBuilder();

  public PatchWriter(TableFiles files) {
    schema = files.getSchema();
    builder =
        new SegmentBuilder(PatchFormat.createLayout(schema), files.getLimits().otherSegments());
    file = files.createFile(FileKind.PATCH);
  }

  /** Adds all rewrites of one batch of the snapshot, in any order. */
  public void addRewrites(RowBatch batch, List<Rewrite> rewrites) {
    for (Rewrite rewrite : rewrites.stream().sorted(CELL_ORDER).toList()) {
      checkArgument(
          !schema.isKeyColumn(rewrite.column()), "rewrite of key column %s", rewrite.column());
      checkArgument(
          !batch.getDeletedRows().get(rewrite.row()), "rewrite of deleted row %s", rewrite.row());
      List<Value> key = new ArrayList<>();
      for (int column : schema.keyColumns()) {
        key.add(requireNonNull(batch.getColumn(column).getValue(rewrite.row())));
      }
      addRewrite(
          new CellRewrite(
              key,
              rewrite.column(),
              batch.getColumn(rewrite.column()).getValue(rewrite.row()),
              rewrite.newValue(),
              rewrite.classId(),
              rewrite.ruleIndex(),
              rewrite.reason(),
              rewrite.explanation()));
    }
  }

  /**
   * Fsyncs the file and its directory, and returns the argument for {@link TableStore#stagePatch}.
   */
  public String finish() {
    if (builder.getRowCount() > 0) {
      metadata.mergeFrom(builder.writeSegment(file));
    }
    return file.finishDurably(metadata.build()).getName();
  }

  @Override
  public void close() {
    file.close();
  }

  /** Adds one rewrite. The rewrites of one key must be added consecutively. */
  void addRewrite(CellRewrite rewrite) {
    PatchFormat.writeRewrite(rewrite, builder);
    if (builder.isFull()) {
      metadata.mergeFrom(builder.writeSegment(file));
    }
  }
}
