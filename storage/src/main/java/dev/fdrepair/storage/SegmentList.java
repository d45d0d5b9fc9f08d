package dev.fdrepair.storage;

import dev.fdrepair.core.Timestamps;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.SegmentListEntry;
import dev.fdrepair.storage.proto.SegmentListMetadata;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Segments in which each key has at most one live row: the base of a layer stack, or a bulk load as
 * an overlay. Immutable.
 *
 * @param position the commit position of a load, or 0 for the output of a compaction
 * @param loadColumns the columns that a load writes; its other columns are NULL
 * @param ifNewerColumn see {@link LoadOptions}
 */
record SegmentList(
    String fileName,
    long position,
    List<TableSegment> segments,
    List<Integer> loadColumns,
    OptionalInt ifNewerColumn)
    implements Overlay {
  /** The base of a new table, which has no file. */
  static final SegmentList EMPTY =
      new SegmentList("", 0, List.of(), List.of(), OptionalInt.empty());

  /** Opens a list and its segments without reading their rows. */
  static SegmentList readFile(TableFiles files, String fileName, Map<String, TableSegment> cache) {
    FramedFile file = files.openFile(fileName, FileKind.SEGMENT_LIST);
    SegmentListMetadata metadata = file.parseMetadata(SegmentListMetadata.parser());
    List<TableSegment> segments = new ArrayList<>();
    for (SegmentListEntry entry : metadata.getSegmentsList()) {
      TableSegment segment =
          cache.computeIfAbsent(
              entry.getFileName(),
              name -> TableSegment.open(files, files.openFile(name, FileKind.SEGMENT), 0));
      BitSet deletedRows = Messages.decodeBitmap(entry.getDeletedRows());
      file.checkFormat(deletedRows.length() <= segment.getRowCount(), "invalid deleted row");
      segments.add(
          segment.withChangePosition(entry.getChangePosition()).withDeletedRows(deletedRows));
    }
    OptionalInt ifNewerColumn =
        metadata.hasIfNewerColumn()
            ? OptionalInt.of(metadata.getIfNewerColumn())
            : OptionalInt.empty();
    return new SegmentList(
        fileName, 0, segments, List.copyOf(metadata.getLoadColumnsList()), ifNewerColumn);
  }

  /** Writes and fsyncs the list of a compaction's output. */
  static SegmentList writeBase(TableFiles files, List<TableSegment> segments) {
    if (segments.isEmpty()) {
      return EMPTY;
    }
    String fileName =
        files.writeMetadataFile(FileKind.SEGMENT_LIST, encodeSegments(segments).build());
    return new SegmentList(fileName, 0, segments, List.of(), OptionalInt.empty());
  }

  /** Writes and fsyncs the list of a load, and returns its name. */
  static String writeLoad(TableFiles files, List<TableSegment> segments, LoadOptions options) {
    SegmentListMetadata.Builder metadata =
        encodeSegments(segments).addAllLoadColumns(options.columns());
    options.ifNewerColumn().ifPresent(metadata::setIfNewerColumn);
    return files.writeMetadataFile(FileKind.SEGMENT_LIST, metadata.build());
  }

  private static SegmentListMetadata.Builder encodeSegments(List<TableSegment> segments) {
    SegmentListMetadata.Builder metadata = SegmentListMetadata.newBuilder();
    for (TableSegment segment : segments) {
      metadata.addSegments(
          SegmentListEntry.newBuilder()
              .setFileName(segment.fileName())
              .setChangePosition(segment.changePosition())
              .setDeletedRows(Messages.encodeBitmap(segment.deletedRows())));
    }
    return metadata;
  }

  /** Returns this load with all of its rows written at {@code commitPosition}. */
  SegmentList withCommitPosition(long commitPosition) {
    List<TableSegment> committed =
        segments.stream().map(segment -> segment.withChangePosition(commitPosition)).toList();
    return new SegmentList(fileName, commitPosition, committed, loadColumns, ifNewerColumn);
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  @Nullable RowLocation findRow(PrimaryKey key) {
    // Newest first, because frequently written rows are in the last segments.
    for (int i = segments.size() - 1; i >= 0; i--) {
      TableSegment segment = segments.get(i);
      int row = segment.segment().findRow(key);
      if (row != Segment.NO_ROW && !segment.deletedRows().get(row)) {
        return new RowLocation(segment, row);
      }
    }
    return null;
  }

  @Override
  public long estimateKeyCount() {
    return segments.stream().mapToLong(TableSegment::getRowCount).sum();
  }

  @Override
  public boolean containsKey(PrimaryKey key) {
    return findRow(key) != null;
  }

  @Override
  public void forEachKey(Consumer<PrimaryKey> action) {
    for (TableSegment segment : segments) {
      segment.forEachLiveRow(row -> action.accept(segment.segment().getKey(row)));
    }
  }

  @Override
  public @Nullable MergedRow applyChanges(PrimaryKey key, @Nullable MergedRow row) {
    RowLocation loaded = findRow(key);
    if (loaded == null || (row != null && !replacesRow(loaded, row))) {
      return row;
    }
    if (row == null || loadColumns.size() == loaded.segment().columnCount()) {
      return new MergedRow(loaded);
    }
    var stamp = new CellStamp(position, 0);
    for (int column : loadColumns) {
      row.writeCell(new Cell(column, loaded.getValue(column)), stamp);
    }
    return row;
  }

  @Override
  public void collectFileNames(Set<String> names) {
    if (!fileName.isEmpty()) {
      names.add(fileName);
    }
    segments.forEach(segment -> names.add(segment.fileName()));
  }

  private boolean replacesRow(RowLocation loaded, MergedRow existing) {
    if (ifNewerColumn.isEmpty()) {
      return true;
    }
    int column = ifNewerColumn.getAsInt();
    return Timestamps.parseTimestamp(loaded.getValue(column))
        > Timestamps.parseTimestamp(existing.getValue(column));
  }
}
