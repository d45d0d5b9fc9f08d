package dev.fdrepair.storage.snapshot;

import com.google.protobuf.Empty;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.change.proto.ChangeArchive;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.MergedRowWriter;
import dev.fdrepair.storage.merge.SegmentListReader;
import dev.fdrepair.storage.proto.DeltaReference;
import dev.fdrepair.storage.tombstone.TombstoneList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the rows of a snapshot in a directory of their own, where no compaction, restore or restart
 * of the store affects them. The durable segments and deltas are hard links, and keep their names
 * and row numbers. Only the merged overlays are written.
 */
public final class SavedRows {
  private SavedRows() {}

  /** Saves and fsyncs the rows, and returns the name of their list. It merges the overlays. */
  public static String saveRows(TableSnapshot snapshot, Path directory) {
    TableFiles source = snapshot.getFiles();
    TableFiles files = source.withDirectory(directory);
    try {
      List<TableSegment> segments = new ArrayList<>();
      List<TableSegment> transientSegments = new ArrayList<>();
      for (TableSegment segment : snapshot.getSegments()) {
        (segment.base().isDurable() ? segments : transientSegments).add(segment);
      }
      saveDurableSegments(source, files, segments);
      if (!transientSegments.isEmpty()) {
        var writer =
            new MergedRowWriter(
                files, builder -> BaseSegment.writeDurably(files, builder), segments::add);
        transientSegments.forEach(writer::addLiveRows);
        writer.finish();
      }
      snapshot.verifyReads();
      return SegmentList.writeBase(
              files, segments, TombstoneList.EMPTY, ChangeArchive.getDefaultInstance())
          .fileName();
    } finally {
      files.getCache().unmapAllFiles();
    }
  }

  /** Opens the list {@code listName} of {@code files}. Its rows always have the same order. */
  public static TableSnapshot openRows(TableFiles files, String listName) {
    SegmentList rows = new SegmentListReader(files).readList(listName, WriteStamp.NONE).rows();
    return new TableSnapshot(files, LayerStack.of(rows, List.of(), List.of()));
  }

  /** Replaces each of {@code segments} with one whose transient deltas are in a new file. */
  private static void saveDurableSegments(
      TableFiles source, TableFiles files, List<TableSegment> segments) {
    String deltaFileName = files.createName(FileKind.DELTA);
    var builder = new DeltaBuilder();
    int sectionCount = 0;
    try (FramedFile.Writer writer = files.createFile(deltaFileName, FileKind.DELTA)) {
      for (int index = 0; index < segments.size(); index++) {
        TableSegment segment = segments.get(index).withIndexFiles(List.of());
        files.importFile(source, segment.base().getFileName(), FileKind.SEGMENT);
        List<SegmentDelta> deltas = segment.deltas();
        int durableCount = (int) deltas.stream().takeWhile(SegmentDelta::isDurable).count();
        for (SegmentDelta delta : deltas.subList(0, durableCount)) {
          files.importFile(source, delta.getReference().getFileName(), FileKind.DELTA);
        }
        if (durableCount < deltas.size()) {
          builder.addDeltas(deltas.subList(durableCount, deltas.size()));
          DeltaBuilder.EncodedDelta delta = builder.encodeDelta();
          writer.appendSection(delta.section());
          DeltaReference reference =
              delta.reference().toBuilder()
                  .setFileName(deltaFileName)
                  .setSection(sectionCount++)
                  .build();
          segment =
              segment.withDelta(
                  durableCount,
                  new SegmentDelta(
                      reference,
                      segment.getRowCount(),
                      () ->
                          files
                              .openFile(deltaFileName, FileKind.DELTA)
                              .openSection(reference.getSection())));
        }
        segments.set(index, segment);
      }
      if (sectionCount > 0) {
        writer.finishDurably(Empty.getDefaultInstance());
      }
    }
  }
}
