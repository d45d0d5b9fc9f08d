package dev.fdrepair.storage.base;

import dev.fdrepair.storage.directory.HelperTasks;
import dev.fdrepair.storage.directory.TableFiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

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
   * Returns {@code input} with further fsynced index files. It indexes every segment among {@code
   * newFileNames}, because those may replace indexed rows.
   *
   * @param indexesOldSegments whether it also indexes about one other full segment per two cores,
   *     which does not delay a compaction long
   * @param newFileNames receives the name of each file written, even if the update fails
   */
  public static List<TableSegment> updateIndexes(
      TableFiles files,
      List<TableSegment> input,
      List<Integer> columns,
      boolean indexesOldSegments,
      List<String> newFileNames) {
    int taskCount = indexesOldSegments ? Math.max(1, files.getScheduler().getParallelism() / 2) : 0;
    Set<String> newNames = Set.copyOf(newFileNames);
    long fullRowCount = files.getLimits().loadSegments().maxRowCount();
    List<TableSegment> unindexed = new ArrayList<>();
    long rowCount = 0;
    for (TableSegment segment : input) {
      if ((rowCount < taskCount * fullRowCount || newNames.contains(segment.base().getFileName()))
          && !segment.findUnindexedColumns(columns).isEmpty()) {
        rowCount += segment.getRowCount();
        unindexed.add(segment);
      }
    }
    Map<BaseSegment, IndexFile> newFiles = new ConcurrentHashMap<>();
    HelperTasks.runBuilders(
        files,
        (int) (rowCount / fullRowCount) - 1,
        unindexed,
        queue -> {
          for (TableSegment segment = queue.poll(); segment != null; segment = queue.poll()) {
            IndexFile file =
                IndexFile.writeIndexes(
                    files, segment.base(), segment.findUnindexedColumns(columns));
            newFileNames.add(file.file().getName());
            newFiles.put(segment.base(), file);
          }
        });
    return input.stream()
        .map(segment ->
            segment.withIndexFiles(
                Stream.concat(
                        listUsedFiles(segment, columns).stream(),
                        Stream.ofNullable(newFiles.get(segment.base())))
                    .toList()))
        .toList();
  }

  private static List<IndexFile> listUsedFiles(TableSegment segment, List<Integer> columns) {
    return segment.indexFiles().stream()
        .filter(file -> !Collections.disjoint(file.columns(), columns))
        .toList();
  }
}
