package dev.fdrepair.storage.patch;

import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import java.util.ArrayList;
import java.util.List;

/** A patch file, whose rewrites are numbered in file order. Immutable. */
public record Patch(
    String fileName,
    List<Segment> segments,
    DecisionBlocks decisionBlocks,
    int formatVersion,
    int tableColumnCount) {
  public static final Patch EMPTY =
      new Patch(
          PatchWriter.NO_FILE,
          List.of(),
          DecisionBlocks.EMPTY,
          FormatVersion.STORAGE_FILE.getCurrent(),
          0);

  /** The rewrite with the number {@code index}, which is one row of a segment. */
  public record Entry(int index, Segment segment, int row) {}

  /** Opens a patch without reading its rewrites. */
  public static Patch open(TableFiles files, String fileName) {
    return fileName.equals(PatchWriter.NO_FILE)
        ? EMPTY
        : read(files.openFile(fileName, FileKind.PATCH), files.getSchema());
  }

  public static Patch read(FramedFile file, Schema schema) {
    return new Patch(
        file.getName(),
        Segment.readSegments(file, PatchFormat.createLayout(schema)),
        DecisionBlocks.of(file),
        file.getFormatVersion(),
        schema.getColumnCount());
  }

  public boolean isEmpty() {
    return segments.isEmpty() && decisionBlocks.getBlockCount() == 0;
  }

  public int getEntryCount() {
    return segments.stream().mapToInt(Segment::getRowCount).sum();
  }

  public Entry getEntry(int index) {
    int row = index;
    for (Segment segment : segments) {
      if (row >= 0 && row < segment.getRowCount()) {
        return new Entry(index, segment, row);
      }
      row -= segment.getRowCount();
    }
    throw new IndexOutOfBoundsException(index);
  }

  public List<Entry> findEntries(PrimaryKey key) {
    List<Entry> entries = new ArrayList<>();
    int firstIndex = 0;
    for (Segment segment : segments) {
      int row = segment.findRow(key);
      for (;
          row != Segment.NO_ROW && row < segment.getRowCount() && segment.hasKey(row, key);
          row++) {
        entries.add(new Entry(firstIndex + row, segment, row));
      }
      firstIndex += segment.getRowCount();
    }
    return entries;
  }
}
