package dev.fdrepair.storage.change;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.base.ChangeChunk;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredCommit;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.CommittedPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.LayerSweep;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.Memtable;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.merge.SegmentListReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Derives the change blocks of the layers that no compaction has merged. A load or a patch without
 * one of {@code commits} precedes the record, and has none.
 */
record PendingChanges(TableFiles files, LayerStack layers, List<StoredCommit> commits) {
  /**
   * Passes on, in log order, the blocks of the overlays whose block header passes {@code filter}.
   */
  void forEachBlock(Predicate<ChangeBlock> filter, Consumer<ChangeBlock> action) {
    forEachEncodedBlock(
        filter,
        content ->
            action.accept(
                ChangeCodec.decodeBlock(ArchiveRecord.newBuilder().setContent(content).build())));
  }

  /** Like {@link #forEachBlock}, but does not parse the rows of loads. */
  void forEachEncodedBlock(Predicate<ChangeBlock> filter, Consumer<ByteString> action) {
    createHeader(ChangeBlock.Source.LOAD, layers.base().stamp())
        .filter(filter)
        .ifPresent(header -> addBaseLoad(header, block -> action.accept(block.toByteString())));
    Supplier<List<ChangeChunk>> loadChanges =
        Suppliers.memoize(() -> LayerSweep.findLoadChanges(files, layers));
    for (int index = 0; index < layers.merges().size(); index++) {
      Optional<ChangeBlock> header = createHeader(layers.overlays().get(index));
      if (header.filter(filter).isPresent()) {
        addOverlay(index, header.get(), loadChanges, action);
      }
      if (layers.overlays().get(index) instanceof Memtable memtable
          && memtable.recordsDeletedRows()) {
        // A row that no repair has seen has spread nothing.
        header
            .map(clients ->
                addRepairPosition(clients.toBuilder().setSource(ChangeBlock.Source.DELETED_ROWS)))
            .filter(deleted -> deleted.getRepairPosition() > 0)
            .filter(filter)
            .ifPresent(
                deleted -> addChunks(deleted, deleted.getPosition(), loadChanges.get(), action));
      }
    }
  }

  /** A load into an empty shard is the base. Listing its keys would slow down the initial load. */
  private void addBaseLoad(ChangeBlock header, Consumer<ChangeBlock> action) {
    SegmentList base = layers.base();
    Load load = new SegmentListReader(files).readList(base.fileName(), base.stamp());
    if (load.estimateKeyCount() >= files.getLimits().compactionRowCount()) {
      action.accept(header.toBuilder().setIsInitialLoad(true).build());
      return;
    }
    var output = new BlockBuilder(header.toBuilder(), action);
    load.forEachKey(key ->
        output.addRow(
            ChangeCodec.encodeKey(key.values())
                .setType(StoredRowChange.Type.INSERT)
                .setFileNumber(load.findFileNumber(key))));
    output.flush();
  }

  private void addOverlay(
      int index,
      ChangeBlock header,
      Supplier<List<ChangeChunk>> loadChanges,
      Consumer<ByteString> action) {
    var output = new BlockBuilder(header.toBuilder(), block -> action.accept(block.toByteString()));
    switch (layers.overlays().get(index)) {
      case Memtable memtable ->
          memtable.forEachLastPosition((key, position) ->
              output.addRow(
                  ChangeCodec.encodeKey(key.values())
                      .setPositionOffset(header.getPosition() - position)));
      case CommittedPatch patch ->
          patch.forEachKey(key -> output.addRow(ChangeCodec.encodeKey(key.values())));
      case Load load ->
          addChunks(
              addRepairPosition(header.toBuilder()),
              load.stamp().position(),
              loadChanges.get(),
              action);
    }
    output.flush();
  }

  private static void addChunks(
      ChangeBlock header, long position, List<ChangeChunk> chunks, Consumer<ByteString> action) {
    for (ChangeChunk chunk : chunks) {
      if (chunk.position() == position) {
        // Concatenated messages parse as one.
        action.accept(header.toByteString().concat(chunk.readBytes()));
      }
    }
  }

  private ChangeBlock addRepairPosition(ChangeBlock.Builder header) {
    layers.repairs().stream()
        .filter(repair -> repair.getPosition() < header.getPosition())
        .forEach(repair -> header.setRepairPosition(repair.getPosition()));
    return header.build();
  }

  private Optional<ChangeBlock> createHeader(Overlay overlay) {
    return switch (overlay) {
      case Memtable memtable ->
          Optional.of(memtable.findLastStamp())
              .filter(stamp -> stamp.position() > 0)
              .map(stamp ->
                  ChangeBlock.newBuilder()
                      .setPosition(stamp.position())
                      .setTime(stamp.time())
                      .build());
      case CommittedPatch patch -> createHeader(ChangeBlock.Source.PATCH, patch.stamp());
      case Load load -> createHeader(ChangeBlock.Source.LOAD, load.stamp());
    };
  }

  private Optional<ChangeBlock> createHeader(ChangeBlock.Source source, WriteStamp overlayStamp) {
    return commits.stream()
        .filter(commit -> commit.getOverlayPosition() == overlayStamp.position())
        .findAny()
        .map(commit ->
            ChangeBlock.newBuilder()
                .setSource(source)
                .setOperationId(commit.getOperationId())
                .setPosition(commit.getPosition())
                .setTime(commit.getTime())
                .build());
  }
}
