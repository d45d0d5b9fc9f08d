package dev.fdrepair.storage.base;

import dev.fdrepair.storage.directory.TableFiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Makes the index files of a base match the table's indexed columns. */
public final class IndexUpdater {
  private IndexUpdater() {}

  public static boolean needsUpdate(SegmentList base, List<Integer> columns) {
    return base.segments().stream()
        .anyMatch(segment ->
            !segment.findUnindexedColumns(columns).isEmpty()
                || listUsedFiles(segment, columns).size() < segment.indexFiles().size());
  }

  /**
   * Returns {@code input} with further fsynced index files. It indexes about one full segment, so
   * that a compaction does not wait long.
   *
   * @param newFileNames receives the name of each file written, even if the update fails
   */
  public static List<TableSegment> updateIndexes(
      TableFiles files,
      List<TableSegment> input,
      List<Integer> columns,
      List<String> newFileNames) {
    int remainingRowCount = files.getLimits().loadSegments().maxRowCount();
    List<TableSegment> segments = new ArrayList<>();
    for (TableSegment segment : input) {
      List<IndexFile> indexFiles = new ArrayList<>(listUsedFiles(segment, columns));
      List<Integer> unindexedColumns = segment.findUnindexedColumns(columns);
      if (remainingRowCount > 0 && !unindexedColumns.isEmpty()) {
        remainingRowCount -= segment.getRowCount();
        indexFiles.add(IndexFile.writeIndexes(files, segment.base(), unindexedColumns));
        newFileNames.add(indexFiles.getLast().file().getName());
      }
      segments.add(segment.withIndexFiles(List.copyOf(indexFiles)));
    }
    return List.copyOf(segments);
  }

  private static List<IndexFile> listUsedFiles(TableSegment segment, List<Integer> columns) {
    return segment.indexFiles().stream()
        .filter(file -> !Collections.disjoint(file.columns(), columns))
        .toList();
  }
}
