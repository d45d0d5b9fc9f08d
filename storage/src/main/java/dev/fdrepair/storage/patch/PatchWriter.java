package dev.fdrepair.storage.patch;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.directory.BuilderPermit;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.EncodedSegment;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's patch file in bounded memory, on one thread at a time. Closing an unfinished
 * writer deletes the file.
 */
public final class PatchWriter implements AutoCloseable {
  /** The name of an empty patch, which has no file. */
  public static final String NO_FILE = "";

  private final TableFiles files;
  private final PatchEncoder encoder;
  private final BuilderPermit permit;

  private final SegmentFileMetadata.Builder metadata = SegmentFileMetadata.newBuilder();

  private FramedFile.@Nullable Writer createdFile;

  public PatchWriter(TableFiles files) {
    this.files = files;
    encoder = new PatchEncoder(files, this::addSegment);
    permit = new BuilderPermit(files.getLimits());
  }

  /** Returns the files of the patch for which {@link #finish} returned {@code name}. */
  public static List<String> listFiles(String name) {
    return name.equals(NO_FILE) ? List.of() : List.of(name);
  }

  /** Adds all rewrites of one batch of the snapshot, in any order. */
  public void addRewrites(RowBatch batch, List<Rewrite> rewrites) {
    encoder.addRewrites(batch, rewrites);
  }

  /** Appends a segment of a {@link PatchEncoder}, which may have run on another replica. */
  public void addSegment(EncodedSegment segment) {
    checkState(metadata.getTrailingSectionCount() == 0, "a segment follows a decision block");
    for (ByteString section : segment.getSectionsList()) {
      getOrCreateFile().appendSection(MemorySegment.ofArray(section.toByteArray()));
    }
    metadata.addRowCounts(segment.getRowCount());
  }

  /** Appends {@code block} to the patch's {@link DecisionBlocks}, which follow all rewrites. */
  public void addDecisionBlock(byte[] block) {
    encoder.flush();
    getOrCreateFile().appendSection(MemorySegment.ofArray(block));
    metadata.setTrailingSectionCount(metadata.getTrailingSectionCount() + 1);
  }

  /**
   * Fsyncs the file and its directory, and returns the argument for {@link TableStore#stagePatch}.
   */
  public String finish() {
    encoder.flush();
    return createdFile == null ? NO_FILE : createdFile.finishDurably(metadata.build());
  }

  @Override
  public void close() {
    permit.close();
    if (createdFile != null) {
      createdFile.close();
    }
  }

  /** Adds one rewrite. The rewrites of one key must be added consecutively. */
  public void addRewrite(CellRewrite rewrite) {
    permit.awaitGrowth(
        encoder.estimateHeapBytes()
            + countValueBytes(rewrite.oldValue())
            + countValueBytes(rewrite.newValue()));
    encoder.addRewrite(rewrite);
  }

  private static long countValueBytes(@Nullable Value value) {
    return value == null ? 0 : value.getLength();
  }

  private FramedFile.Writer getOrCreateFile() {
    if (createdFile == null) {
      createdFile = files.createFile(FileKind.PATCH);
    }
    return createdFile;
  }
}
