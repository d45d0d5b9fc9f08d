package dev.fdrepair.storage.base;

import com.google.common.collect.Lists;
import dev.fdrepair.storage.change.proto.ChangeArchive;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import dev.fdrepair.storage.proto.SegmentListEntry;
import dev.fdrepair.storage.proto.SegmentListMetadata;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.tombstone.TombstoneList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Segments in which each key has at most one live row: the base of a layer stack, or the rows of a
 * bulk load. Immutable.
 *
 * @param fileName empty if the list has no file
 * @param stamp the commit of a load, which its file does not contain; otherwise {@link
 *     WriteStamp#NONE}
 * @param tombstones those of a base
 * @param loadChanges what the loads have changed that were merged into a list without a file, or
 *     null if some merge did not record that
 * @param temporaryFileNames the deleted files whose mappings hold transient segments and deltas
 */
public record SegmentList(
    String fileName,
    WriteStamp stamp,
    List<TableSegment> segments,
    TombstoneList tombstones,
    @Nullable List<ChangeChunk> loadChanges,
    Set<String> temporaryFileNames) {
  public static final SegmentList EMPTY = new SegmentList("", WriteStamp.NONE, List.of());

  /** Creates a list whose segments and tombstones are durable. */
  public SegmentList(String fileName, List<TableSegment> segments, TombstoneList tombstones) {
    this(fileName, WriteStamp.NONE, segments, tombstones, List.of(), Set.of());
  }

  public SegmentList(String fileName, WriteStamp stamp, List<TableSegment> segments) {
    this(fileName, stamp, segments, TombstoneList.EMPTY, List.of(), Set.of());
  }

  /** Returns a list without a file, of {@code newSegments} that derive from this list's. */
  public SegmentList withSegments(List<TableSegment> newSegments) {
    return new SegmentList(
        "", WriteStamp.NONE, newSegments, tombstones, loadChanges, temporaryFileNames);
  }

  public SegmentList withoutLoadChanges() {
    return new SegmentList("", WriteStamp.NONE, segments, tombstones, null, temporaryFileNames);
  }

  /** Writes and fsyncs the list of a base whose files are durable. */
  public static SegmentList writeBase(
      TableFiles files,
      List<TableSegment> segments,
      TombstoneList tombstones,
      ChangeArchive changes) {
    SegmentListMetadata.Builder metadata = encodeSegments(segments).setChanges(changes);
    tombstones.segments().forEach(segment -> metadata.addTombstones(segment.getReference()));
    String fileName = files.writeMetadataFile(FileKind.SEGMENT_LIST, metadata.build());
    return new SegmentList(fileName, segments, tombstones);
  }

  /** Writes and fsyncs the list of a load, which has {@code actions} for each of its segments. */
  public static String writeLoad(
      TableFiles files,
      List<TableSegment> segments,
      List<RowActions> actions,
      LoadOptions options) {
    SegmentListMetadata.Builder metadata = addLoadOptions(encodeSegments(segments), options);
    for (int index = 0; index < actions.size(); index++) {
      metadata.getSegmentsBuilder(index).setActions(actions.get(index).toMessage());
    }
    return files.writeMetadataFile(FileKind.SEGMENT_LIST, metadata.build());
  }

  /** Returns the list that a load's only segment, which has no deleted row, keeps in its file. */
  public static SegmentListMetadata encodeEmbeddedList(RowActions actions, LoadOptions options) {
    return addLoadOptions(SegmentListMetadata.newBuilder(), options)
        .addSegments(SegmentListEntry.newBuilder().setActions(actions.toMessage()))
        .build();
  }

  /** Opens the list {@code fileName}, which is a list file or a segment with an embedded list. */
  public static FramedFile openListFile(TableFiles files, String fileName) {
    return files.openFile(
        fileName,
        FileKind.SEGMENT.matchesName(fileName) ? FileKind.SEGMENT : FileKind.SEGMENT_LIST);
  }

  /** Returns the list in a result of {@link #openListFile}. */
  public static SegmentListMetadata parseList(FramedFile file) {
    if (!FileKind.SEGMENT.matchesName(file.getName())) {
      return file.parseMetadata(SegmentListMetadata.parser());
    }
    SegmentListMetadata.Builder list =
        file.parseMetadata(SegmentFileMetadata.parser()).getLoad().toBuilder();
    file.checkFormat(list.getSegmentsCount() == 1, "it has no embedded list of one segment");
    list.getSegmentsBuilder(0).setFileName(file.getName());
    return list.build();
  }

  private static SegmentListMetadata.Builder addLoadOptions(
      SegmentListMetadata.Builder metadata, LoadOptions options) {
    options.ifNewerColumn().ifPresent(metadata::setIfNewerColumn);
    return metadata
        .addAllLoadColumns(options.columns())
        .setExactOrder(true)
        .setUpdateOnly(options.isUpdateOnly());
  }

  private static SegmentListMetadata.Builder encodeSegments(List<TableSegment> segments) {
    SegmentListMetadata.Builder metadata = SegmentListMetadata.newBuilder();
    for (TableSegment segment : segments) {
      metadata.addSegments(
          SegmentListEntry.newBuilder()
              .setFileName(segment.base().getFileName())
              .setWritePosition(segment.stamp().position())
              .setLoadTime(segment.stamp().time())
              .setDeletedRows(Messages.encodeBitmap(segment.deletedRows()))
              .addAllDeltas(Lists.transform(segment.deltas(), SegmentDelta::getReference))
              .addAllIndexes(Lists.transform(segment.indexFiles(), IndexFile::getReference)));
    }
    return metadata;
  }

  /** Returns this load with all of its rows written at {@code commit}. */
  public SegmentList withCommit(WriteStamp commit) {
    return new SegmentList(
        fileName, commit, segments.stream().map(segment -> segment.withStamp(commit)).toList());
  }

  /** Whether the list has neither rows nor tombstones. */
  public boolean isEmpty() {
    return segments.isEmpty() && tombstones.isEmpty();
  }

  public @Nullable RowLocation findRow(PrimaryKey key) {
    for (int i = 0; i < segments.size(); i++) {
      TableSegment segment = segments.get(i);
      int row = segment.segment().findRow(key);
      if (row != Segment.NO_ROW && !segment.deletedRows().get(row)) {
        return new RowLocation(segment, row);
      }
    }
    return null;
  }

  /**
   * Like {@link #findRow}, for a read of a row that probably exists. A key has at most one live
   * row, so the filters that have rejected it need verifying only if none is found.
   */
  public @Nullable RowLocation findRowForRead(PrimaryKey key) {
    for (int i = 0; i < segments.size(); i++) {
      TableSegment segment = segments.get(i);
      if (segment.segment().mayContainUnverified(key.hash())) {
        int row = segment.base().findRowForRead(key);
        if (row != Segment.NO_ROW && !segment.deletedRows().get(row)) {
          return new RowLocation(segment, row);
        }
      }
    }
    return findRow(key);
  }

  public void collectFileNames(Set<String> names) {
    if (!fileName.isEmpty()) {
      names.add(fileName);
    }
    names.addAll(temporaryFileNames);
    tombstones.collectFileNames(names);
    segments.forEach(segment -> segment.collectFileNames(names));
  }
}
