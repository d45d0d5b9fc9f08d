package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Value;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.segment.SegmentLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Row changes by key, in segments of which only the last is in memory. It is filled before it is
 * searched. Confined to one thread.
 */
final class ChangeIndex implements AutoCloseable {
  private static final int CHANGE_COLUMN = 0;

  /** An undo can have the indexes of many loads open at once. */
  private static final int MAX_IN_MEMORY_BYTES = 64 << 10;

  private final TableFiles files;
  private final SegmentLayout layout;
  private final SegmentBuilder builder;
  private final List<Segment> segments = new ArrayList<>();

  ChangeIndex(TableFiles files) {
    this.files = files.withEmptyCache();
    int keyColumnCount = files.getSchema().keyColumns().size();
    layout =
        new SegmentLayout(
            1 + keyColumnCount, IntStream.rangeClosed(1, keyColumnCount).boxed().toList());
    builder = new SegmentBuilder(layout, files.getLimits().otherSegments());
  }

  /** Of several changes of {@code key}, a search finds any one. */
  void addChange(List<Value> key, StoredRowChange change) {
    builder.getColumn(CHANGE_COLUMN).addValue(Messages.encodeCell(change));
    for (int index = 0; index < key.size(); index++) {
      builder.getColumn(1 + index).addValue(key.get(index));
    }
    if (builder.isFull()) {
      writeSegment();
    }
  }

  void finish() {
    if (builder.estimateHeapBytes() > MAX_IN_MEMORY_BYTES) {
      writeSegment();
    } else if (builder.getRowCount() > 0) {
      segments.add(builder.buildInMemory(Compression.NONE));
    }
    builder.releaseBuffers();
  }

  @Nullable StoredRowChange findChange(PrimaryKey key) {
    for (Segment segment : segments) {
      int row = segment.findRow(key);
      if (row != Segment.NO_ROW) {
        return segment.parseCell(row, CHANGE_COLUMN, StoredRowChange.parser());
      }
    }
    return null;
  }

  /** Lets the files be unmapped. */
  @Override
  public void close() {
    files.getCache().setReferences(Set::of);
  }

  private void writeSegment() {
    try (FramedFile.Writer writer = files.createFile(FileKind.SEGMENT)) {
      String name = writer.finishTemporarily(builder.writeSegment(writer, Compression.NONE));
      segments.addAll(Segment.readSegments(files.openFile(name, FileKind.SEGMENT), layout));
    }
  }
}
