package dev.fdrepair.storage.tombstone;

import dev.fdrepair.core.Schema;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.StoredTombstone;
import dev.fdrepair.storage.proto.TombstoneReference;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentLayout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tombstones of distinct keys. Immutable.
 *
 * @param fileName empty unless the segment is durable
 * @param latestTime the greatest time of its tombstones
 */
public record TombstoneSegment(String fileName, Segment segment, long latestTime) {
  static final int TOMBSTONE_COLUMN = 0;

  public static TombstoneSegment open(TableFiles files, TombstoneReference reference) {
    return new TombstoneSegment(
        reference.getFileName(),
        readSegment(files, reference.getFileName()),
        reference.getLatestTime());
  }

  static Segment readSegment(TableFiles files, String fileName) {
    FramedFile file = files.openFile(fileName, FileKind.TOMBSTONES);
    List<Segment> segments = Segment.readSegments(file, createLayout(files.getSchema()));
    file.checkFormat(segments.size() == 1, "it does not have exactly one segment");
    return segments.getFirst();
  }

  static SegmentLayout createLayout(Schema schema) {
    int keyColumnCount = schema.keyColumns().size();
    return new SegmentLayout(
        1 + keyColumnCount, IntStream.rangeClosed(1, keyColumnCount).boxed().toList());
  }

  public TombstoneReference getReference() {
    return TombstoneReference.newBuilder().setFileName(fileName).setLatestTime(latestTime).build();
  }

  boolean isDurable() {
    return !fileName.isEmpty();
  }

  int getRowCount() {
    return segment.getRowCount();
  }

  Tombstone readTombstone(int row) {
    return new Tombstone(segment.parseCell(row, TOMBSTONE_COLUMN, StoredTombstone.parser()));
  }
}
