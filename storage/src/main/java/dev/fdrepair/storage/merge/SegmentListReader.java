package dev.fdrepair.storage.merge;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.IndexFile;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.DeltaReference;
import dev.fdrepair.storage.proto.IndexReference;
import dev.fdrepair.storage.proto.SegmentListEntry;
import dev.fdrepair.storage.proto.SegmentListMetadata;
import dev.fdrepair.storage.tombstone.TombstoneList;
import dev.fdrepair.storage.tombstone.TombstoneSegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Opens list files without reading their rows. A segment or a delta that several lists share is
 * opened once. Confined to one thread.
 */
public final class SegmentListReader {
  private final TableFiles files;
  private final Map<String, BaseSegment> segmentsByName = new HashMap<>();
  private final Map<String, FramedFile> deltaFilesByName = new HashMap<>();
  private final Map<DeltaReference, SegmentDelta> deltas = new HashMap<>();
  private final Map<IndexReference, IndexFile> indexFiles = new HashMap<>();

  public SegmentListReader(TableFiles files) {
    this.files = files;
  }

  /**
   * Opens a load, or a base if the list has no load columns. {@code commit} is NONE unless it is a
   * committed load.
   */
  public Load readList(String fileName, WriteStamp commit) {
    FramedFile file = SegmentList.openListFile(files, fileName);
    SegmentListMetadata metadata = SegmentList.parseList(file);
    List<TableSegment> segments =
        metadata.getSegmentsList().stream().map(this::readSegment).toList();
    for (TableSegment segment : segments) {
      file.checkFormat(
          segment.deletedRows().length() <= segment.getRowCount(), "invalid deleted row");
    }
    var columns = new BitSet();
    for (int column : metadata.getLoadColumnsList()) {
      columns.set(Objects.checkIndex(column, files.getSchema().getColumnCount()));
    }
    Optional<IfNewerCondition> condition =
        metadata.hasIfNewerColumn()
            ? Optional.of(
                new IfNewerCondition(metadata.getIfNewerColumn(), metadata.getExactOrder()))
            : Optional.empty();
    var load =
        new Load(
            new SegmentList(fileName, segments, readTombstones(metadata)),
            metadata.getSegmentsList().stream()
                .map(entry -> new RowActions(entry.getActions()))
                .toList(),
            columns,
            condition,
            metadata.getUpdateOnly(),
            file.getFormatVersion());
    return commit.position() == 0 ? load : load.withCommit(commit);
  }

  /** Shares the files of {@code layers}, and what has been verified and derived from them. */
  public void reuseOpenFiles(LayerStack layers) {
    layers.base().segments().forEach(this::reuseSegment);
    for (Load load : Iterables.filter(layers.overlays(), Load.class)) {
      load.rows().segments().forEach(this::reuseSegment);
    }
  }

  private void reuseSegment(TableSegment segment) {
    segmentsByName.put(segment.base().getFileName(), segment.base());
    segment.deltas().forEach(delta -> deltas.put(delta.getReference(), delta));
    segment.indexFiles().forEach(index -> indexFiles.put(index.getReference(), index));
  }

  private TombstoneList readTombstones(SegmentListMetadata metadata) {
    return new TombstoneList(
        metadata.getTombstonesList().stream()
            .map(reference -> TombstoneSegment.open(files, reference))
            .toList());
  }

  private TableSegment readSegment(SegmentListEntry entry) {
    BaseSegment base =
        segmentsByName.computeIfAbsent(entry.getFileName(), name -> BaseSegment.open(files, name));
    return new TableSegment(
        base,
        new WriteStamp(entry.getWritePosition(), entry.getLoadTime()),
        Messages.decodeBitmap(entry.getDeletedRows()),
        entry.getDeltasList().stream()
            .map(reference -> deltas.computeIfAbsent(reference, _ -> readDelta(reference, base)))
            .toList(),
        entry.getIndexesList().stream()
            .map(reference ->
                indexFiles.computeIfAbsent(reference, _ -> IndexFile.open(files, reference)))
            .toList(),
        0,
        Determinants.NONE);
  }

  private SegmentDelta readDelta(DeltaReference reference, BaseSegment base) {
    FramedFile file =
        deltaFilesByName.computeIfAbsent(
            reference.getFileName(), name -> files.openFile(name, FileKind.DELTA));
    return new SegmentDelta(
        reference, base.getRowCount(), () -> file.openSection(reference.getSection()));
  }
}
