package dev.fdrepair.storage.split;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.Empty;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.IndexFile;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.BuilderPermit;
import dev.fdrepair.storage.directory.HelperTasks;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.DeltaReference;
import dev.fdrepair.storage.proto.IndexReference;
import dev.fdrepair.storage.proto.SegmentListEntry;
import dev.fdrepair.storage.proto.SegmentListMetadata;
import dev.fdrepair.storage.proto.TombstoneReference;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.tombstone.TombstoneSegment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * Splits bases and loads: their lists, segments, deltas, indexes and tombstones. Each file is split
 * once, so the lists of a child share files as those of the parent do. One task uses it at a time.
 */
final class ListSplitter {
  /** The name of a child's part of a file that has none of its rows. */
  static final String NO_FILE = "";

  private final SplitContext context;
  private final TableFiles files;
  private final Map<String, List<String>> partsByName = new ConcurrentHashMap<>();

  /** A list that is embedded in a segment has that segment's name. */
  private final Map<String, List<String>> partsByListName = new HashMap<>();

  private final Map<String, RowOwners> ownersBySegment = new ConcurrentHashMap<>();
  private final Map<DeltaReference, List<Optional<DeltaReference>>> partsByDelta = new HashMap<>();
  private final Map<IndexReference, List<Optional<IndexReference>>> partsByIndex =
      new ConcurrentHashMap<>();

  private final LongConsumer byteCountListener;

  ListSplitter(SplitContext context, LongConsumer byteCountListener) {
    this.byteCountListener = byteCountListener;
    this.context = context;
    this.files = context.files();
  }

  /** Returns each child's list, or {@link #NO_FILE} if it has neither rows nor tombstones. */
  List<String> splitList(String name) {
    List<String> parts = partsByListName.get(name);
    if (parts == null) {
      FramedFile file = SegmentList.openListFile(files, name);
      SegmentListMetadata list = SegmentList.parseList(file);
      splitSegments(list.getSegmentsList());
      splitDeltas(list.getSegmentsList());
      parts = context.mapChildren(child -> writeList(list, file.getFormatVersion(), child));
      partsByListName.put(name, parts);
    }
    return parts;
  }

  private String writeList(SegmentListMetadata list, int formatVersion, int child) {
    // The manifest has taken over the changes.
    SegmentListMetadata.Builder part =
        list.toBuilder().clearSegments().clearTombstones().clearChanges();
    for (SegmentListEntry entry : list.getSegmentsList()) {
      if (!getPart(entry.getFileName(), child).equals(NO_FILE)) {
        part.addSegments(selectEntry(entry, child));
      }
    }
    for (TombstoneReference tombstones : list.getTombstonesList()) {
      String name = splitTombstones(tombstones).get(child);
      if (!name.equals(NO_FILE)) {
        part.addTombstones(tombstones.toBuilder().setFileName(name));
      }
    }
    if (part.getSegmentsCount() + part.getTombstonesCount() == 0) {
      return NO_FILE;
    }
    try (FramedFile.Writer file = context.createFile(FileKind.SEGMENT_LIST, formatVersion)) {
      return file.finishDurably(part.build());
    }
  }

  private SegmentListEntry.Builder selectEntry(SegmentListEntry entry, int child) {
    SegmentListEntry.Builder part =
        entry.toBuilder()
            .setFileName(getPart(entry.getFileName(), child))
            .clearDeltas()
            .clearIndexes();
    if (!entry.getDeletedRows().isEmpty()) {
      part.setDeletedRows(RowOwners.selectBits(entry.getDeletedRows(), listRows(entry, child)));
    }
    if (entry.hasActions()) {
      part.setActions(
          new RowActions(entry.getActions()).selectRows(listRows(entry, child)).toMessage());
    }
    for (DeltaReference delta : entry.getDeltasList()) {
      requireNonNull(partsByDelta.get(delta)).get(child).ifPresent(part::addDeltas);
    }
    for (IndexReference index : entry.getIndexesList()) {
      requireNonNull(partsByIndex.get(index)).get(child).ifPresent(part::addIndexes);
    }
    return part;
  }

  /** A permit covers one batch, so that compactions take turns with a long split. */
  private void splitSegments(List<SegmentListEntry> entries) {
    List<SegmentListEntry> newEntries =
        entries.stream()
            .filter(entry ->
                !partsByName.containsKey(entry.getFileName())
                    || !partsByIndex.keySet().containsAll(entry.getIndexesList()))
            .toList();
    for (List<SegmentListEntry> batch :
        Lists.partition(newEntries, files.getScheduler().getParallelism())) {
      long byteCount =
          batch.stream().mapToLong(entry -> files.getFileSize(entry.getFileName())).sum();
      byteCountListener.accept(byteCount);
      try (var permit = new BuilderPermit(files.getLimits())) {
        permit.awaitGrowth(byteCount);
        HelperTasks.runBuilders(
            files,
            permit.isAcquired() ? batch.size() : 0,
            batch,
            queue -> {
              for (SegmentListEntry entry = queue.poll(); entry != null; entry = queue.poll()) {
                splitSegment(entry);
              }
            });
      }
    }
  }

  private void splitSegment(SegmentListEntry entry) {
    String name = entry.getFileName();
    if (!partsByName.containsKey(name)) {
      Segment segment = BaseSegment.open(files, name).getSegment();
      RowOwners owners = context.findOwners(List.of(segment));
      ownersBySegment.put(name, owners);
      partsByName.put(name, writeParts(name, segment, owners, FileKind.SEGMENT));
    }
    for (IndexReference index : entry.getIndexesList()) {
      if (!partsByIndex.containsKey(index)) {
        partsByIndex.put(
            index,
            context.mapChildren(child ->
                getPart(name, child).equals(name)
                    ? Optional.of(index)
                    : writeIndex(getPart(name, child), index)));
      }
    }
  }

  private Optional<IndexReference> writeIndex(String segmentName, IndexReference index) {
    Optional<IndexReference> part =
        Optional.of(segmentName)
            .filter(name -> !name.equals(NO_FILE))
            .map(name -> BaseSegment.open(files, name))
            .filter(segment -> !segment.isSmall())
            .map(segment ->
                IndexFile.writeIndexes(files, segment, index.getColumnsList()).getReference());
    part.map(IndexReference::getFileName).ifPresent(context.newFileListener());
    return part;
  }

  private List<String> splitTombstones(TombstoneReference reference) {
    return partsByName.computeIfAbsent(
        reference.getFileName(),
        _ -> {
          Segment segment = TombstoneSegment.open(files, reference).segment();
          return writeParts(
              reference.getFileName(),
              segment,
              context.findOwners(List.of(segment)),
              FileKind.TOMBSTONES);
        });
  }

  private List<String> writeParts(String name, Segment segment, RowOwners owners, FileKind kind) {
    return context.mapChildren(child -> {
      int[] rows = owners.listRows(child);
      if (rows.length == 0) {
        return NO_FILE;
      }
      if (context.childCount() == 1 && rows.length == segment.getRowCount()) {
        return name;
      }
      try (FramedFile.Writer file = context.createFile(kind)) {
        return file.finishDurably(context.copyRows(segment, rows, file));
      }
    });
  }

  /**
   * Writes one file per child, with its parts of all deltas that are new. A purge keeps no delta
   * file, because a section that no list references any more may have the row's cells.
   */
  private void splitDeltas(List<SegmentListEntry> entries) {
    Map<DeltaReference, RowOwners> newDeltas = new LinkedHashMap<>();
    for (SegmentListEntry entry : entries) {
      entry.getDeltasList().stream()
          .filter(delta -> !partsByDelta.containsKey(delta))
          .forEach(delta -> newDeltas.put(delta, getOwners(entry)));
    }
    if (newDeltas.isEmpty()) {
      return;
    }
    List<Map<DeltaReference, DeltaReference>> parts =
        context.mapChildren(child -> writeDeltas(newDeltas, child));
    for (DeltaReference delta : newDeltas.keySet()) {
      partsByDelta.put(
          delta, context.mapChildren(child -> Optional.ofNullable(parts.get(child).get(delta))));
    }
  }

  private Map<DeltaReference, DeltaReference> writeDeltas(
      Map<DeltaReference, RowOwners> deltas, int child) {
    Map<DeltaReference, DeltaReference> parts = new HashMap<>();
    var builder = new DeltaBuilder();
    try (FramedFile.Writer file = context.createFile(FileKind.DELTA)) {
      deltas.forEach((reference, owners) -> {
        FramedFile source = files.openFile(reference.getFileName(), FileKind.DELTA);
        builder.addRows(
            new SegmentDelta(
                reference, owners.getRowCount(), () -> source.openSection(reference.getSection())),
            owners.listRows(child));
        boolean isEmpty = builder.estimateByteCount() == 0;
        DeltaBuilder.EncodedDelta delta = builder.encodeDelta(Compression.SYMBOL_TABLE);
        if (!isEmpty) {
          file.appendSection(delta.section());
          parts.put(reference, delta.reference().toBuilder().setSection(parts.size()).build());
        }
      });
      if (!parts.isEmpty()) {
        String name = file.finishDurably(Empty.getDefaultInstance());
        parts.replaceAll((_, part) -> part.toBuilder().setFileName(name).build());
      }
    }
    return parts;
  }

  private String getPart(String name, int child) {
    return requireNonNull(partsByName.get(name)).get(child);
  }

  private int[] listRows(SegmentListEntry entry, int child) {
    return getOwners(entry).listRows(child);
  }

  private RowOwners getOwners(SegmentListEntry entry) {
    return requireNonNull(ownersBySegment.get(entry.getFileName()));
  }
}
