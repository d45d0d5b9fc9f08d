package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.BuilderPermit;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.DeltaReference;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneList;
import dev.fdrepair.storage.tombstone.TombstoneWriter;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies one overlay to a segment list, in time proportional to the overlay. Changed cells go into
 * deltas and inserted rows into new segments. Neither is durable: they last as long as they are in
 * use, until a {@link Compactor} writes them out.
 *
 * <p>The heap holds one delta and one segment builder. Once a segment's deltas reach the size of a
 * builder, its further changed rows move to a new segment. An instance performs one merge, on one
 * thread.
 */
public final class LayerMerger {
  private final TableFiles files;
  private final BuilderPermit permit;
  private final long maxHeapBytes;
  private final Map<BaseSegment, TableSegment> segments = new LinkedHashMap<>();
  private final Map<BaseSegment, BitSet> pendingDeletions = new LinkedHashMap<>();
  private final Set<String> temporaryFileNames;
  private final DeltaBuilder deltaBuilder = new DeltaBuilder();
  private @Nullable MergedRowWriter rowWriter;
  private TombstoneList tombstones;
  private @Nullable TombstoneWriter tombstoneWriter;

  /** The segment whose cells {@link #deltaBuilder} has. */
  private @Nullable BaseSegment deltaTarget;

  private long deltaCapacity;

  /** The output stays in memory, which works on a full disk, until this is negative. */
  private long inMemoryCapacity;

  private LayerMerger(TableFiles files, SegmentList input, BuilderPermit permit) {
    this.permit = permit;
    this.files = files;
    temporaryFileNames = new TreeSet<>(input.temporaryFileNames());
    tombstones = input.tombstones();
    maxHeapBytes = files.getLimits().otherSegments().maxHeapBytes();
    inMemoryCapacity = maxHeapBytes / 2;
    for (TableSegment segment : input.segments()) {
      addSegment(segment);
      segment
          .deltas()
          .forEach(delta -> inMemoryCapacity -= delta.isDurable() ? 0 : delta.getByteCount());
    }
  }

  public static SegmentList mergeOverlay(TableFiles files, SegmentList input, Overlay overlay) {
    try (var permit =
        overlay instanceof Memtable
            ? BuilderPermit.createForMemtableMerge(files.getLimits())
            : new BuilderPermit(files.getLimits())) {
      var merger = new LayerMerger(files, input, permit);
      if (overlay instanceof Memtable) { // The write backlog limits the size of all memtables.
        merger.inMemoryCapacity = Long.MAX_VALUE;
      }
      overlay.mergeInto(merger);
      merger.joinTransientSegments();
      return merger.getSegments();
    }
  }

  /** Returns the segments with all changes so far. */
  SegmentList getSegments() {
    finishDelta();
    applyDeletions();
    if (rowWriter != null) {
      rowWriter.finish();
    }
    if (tombstoneWriter != null) {
      tombstones = tombstoneWriter.finish();
    }
    return new SegmentList(
        "",
        WriteStamp.NONE,
        List.copyOf(segments.values()),
        tombstones,
        Set.copyOf(temporaryFileNames));
  }

  /** Adds the only tombstone that the overlay leaves for {@code key}. */
  void addTombstone(PrimaryKey key, Tombstone tombstone) {
    if (tombstoneWriter == null) {
      tombstoneWriter = TombstoneWriter.createTransient(files, tombstones, temporaryFileNames::add);
    }
    permit.awaitGrowth(tombstoneWriter.estimateHeapBytes());
    tombstoneWriter.addTombstone(key, tombstone);
  }

  /** Adds rows whose keys the table does not have. */
  void addSegment(TableSegment segment) {
    if (segment.deletedRows().nextClearBit(0) < segment.getRowCount()) {
      segments.put(segment.base(), segment);
    } else {
      segments.remove(segment.base());
    }
  }

  /**
   * Adds an inserted row, or replaces the source of a changed one. The changed rows of one segment
   * must arrive consecutively, in ascending order.
   */
  void addRow(MergedRow row) {
    permit.awaitGrowth(
        row.estimateHeapBytes()
            + deltaBuilder.estimateByteCount()
            + (rowWriter == null ? 0 : rowWriter.estimateHeapBytes()));
    RowLocation source = row.getSource();
    if (source != null) {
      selectDeltaTarget(source.segment().base());
      if (deltaBuilder.estimateByteCount() < deltaCapacity) {
        addChangedCells(row, source.row());
        return;
      }
      deleteRow(source);
    }
    if (rowWriter == null) {
      rowWriter = new MergedRowWriter(files, this::buildSegment, this::addSegment);
    }
    rowWriter.addRow(row);
  }

  void deleteRow(RowLocation location) {
    pendingDeletions
        .computeIfAbsent(location.segment().base(), _ -> new BitSet())
        .set(location.row());
  }

  private void selectDeltaTarget(BaseSegment target) {
    if (!target.equals(deltaTarget)) {
      finishDelta();
      deltaTarget = target;
      deltaCapacity = maxHeapBytes - getSegment(target).getDeltaByteCount();
    }
  }

  private void addChangedCells(MergedRow row, int segmentRow) {
    int columnCount = files.getSchema().getColumnCount();
    for (int column = 0; column < columnCount; column++) {
      Cell cell = row.getChangedCell(column);
      if (cell != null) {
        deltaBuilder.addCell(column, segmentRow, cell.value());
      }
    }
    deltaBuilder.addCell(SegmentDelta.HISTORY_COLUMN, segmentRow, row.encodeHistory());
    deltaBuilder.recordWritePosition(row.getHistory().getWritePosition());
  }

  private void finishDelta() {
    if (deltaTarget != null && deltaBuilder.estimateByteCount() > 0) {
      TableSegment segment = getSegment(deltaTarget);
      segment = segment.withDelta(segment.deltas().size(), buildDelta(segment));
      List<SegmentDelta> deltas = segment.deltas();
      int durableCount = (int) deltas.stream().filter(SegmentDelta::isDurable).count();
      int keptCount =
          Math.max(durableCount, DeltaBuilder.countKeptDeltas(deltas, deltas.size() - 1));
      if (keptCount < deltas.size() - 1) {
        deltaBuilder.addDeltas(deltas.subList(keptCount, deltas.size()));
        segment = segment.withDelta(keptCount, buildDelta(segment));
      }
      addSegment(segment);
    }
    deltaTarget = null;
  }

  private SegmentDelta buildDelta(TableSegment segment) {
    DeltaBuilder.EncodedDelta delta = deltaBuilder.encodeDelta();
    MemorySegment section = delta.section();
    DeltaReference reference = delta.reference();
    inMemoryCapacity -= section.byteSize();
    Supplier<SegmentDelta> inMemory =
        () ->
            new SegmentDelta(
                reference, segment.getRowCount(), InMemorySection.copyOf(section)::openReader);
    return inMemoryCapacity >= 0
        ? inMemory.get()
        : files.storeTemporarily(
            section.byteSize(),
            inMemory,
            section::byteSize,
            () -> writeDelta(segment, reference, section));
  }

  private SegmentDelta writeDelta(
      TableSegment segment, DeltaReference reference, MemorySegment section) {
    String name = createTemporaryName(FileKind.DELTA);
    try (FramedFile.Writer writer = files.createFile(name, FileKind.DELTA)) {
      writer.appendSection(section);
      writer.finishTemporarily(Empty.getDefaultInstance());
      FramedFile file = files.openFile(name, FileKind.DELTA);
      return new SegmentDelta(reference, segment.getRowCount(), () -> file.openSection(0));
    }
  }

  private BaseSegment buildSegment(SegmentBuilder builder) {
    inMemoryCapacity -= builder.estimateHeapBytes();
    Supplier<BaseSegment> inMemory =
        () -> new BaseSegment(files, "", builder.buildInMemory(Compression.NONE));
    return inMemoryCapacity >= 0 && !builder.isFull()
        ? inMemory.get()
        : files.storeTemporarily(
            builder.estimateHeapBytes(),
            inMemory,
            builder::getEncodedByteCount,
            () ->
                BaseSegment.writeTemporarily(
                    files, createTemporaryName(FileKind.SEGMENT), builder));
  }

  private String createTemporaryName(FileKind kind) {
    String name = files.createName(kind);
    temporaryFileNames.add(name);
    return name;
  }

  private void applyDeletions() {
    pendingDeletions.forEach((base, rows) -> {
      TableSegment segment = getSegment(base);
      rows.or(segment.deletedRows());
      addSegment(segment.withDeletedRows(rows));
    });
    pendingDeletions.clear();
  }

  /** Keeps the number of segments logarithmic if many small overlays insert rows. */
  private void joinTransientSegments() {
    if (rowWriter == null) {
      return;
    }
    finishDelta();
    applyDeletions();
    for (TableSegment segment : List.copyOf(segments.values()).reversed()) {
      if (!segment.base().isDurable() && rowWriter.shouldJoin(segment)) {
        segments.remove(segment.base());
        rowWriter.addLiveRows(segment);
      }
    }
  }

  private TableSegment getSegment(BaseSegment base) {
    return requireNonNull(segments.get(base));
  }
}
