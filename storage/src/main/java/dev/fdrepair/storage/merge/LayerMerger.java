package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Empty;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.ChangeChunk;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.delta.CombinationPolicy;
import dev.fdrepair.storage.delta.DeltaBuilder;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.BuilderPermit;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneList;
import dev.fdrepair.storage.tombstone.TombstoneSegment;
import dev.fdrepair.storage.tombstone.TombstoneWriter;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows that one thread of a {@link LayerSweep} has changed. Changed cells go into deltas
 * and inserted rows into new segments. Neither is durable: they last as long as they are in use,
 * until a {@link Compactor} writes them out.
 *
 * <p>The heap holds one delta and one segment builder. Once a segment's deltas reach the size of a
 * builder, its further changed rows move to a new segment. An instance performs one merge, on one
 * thread.
 */
final class LayerMerger {
  private final TableFiles files;
  private final BuilderPermit permit;
  private final long maxHeapBytes;
  private final Map<BaseSegment, TableSegment> segments = new LinkedHashMap<>();
  private final Map<BaseSegment, BitSet> pendingDeletions = new LinkedHashMap<>();
  private final Set<String> temporaryFileNames;
  private final DeltaBuilder deltaBuilder = new DeltaBuilder();
  private @Nullable MergedRowWriter rowWriter;
  private TombstoneList tombstones;
  private final List<TombstoneSegment> forkTombstones = new ArrayList<>();
  private @Nullable TombstoneWriter tombstoneWriter;

  /** The segment whose cells {@link #deltaBuilder} has. */
  private @Nullable BaseSegment deltaTarget;

  private long deltaCapacity;

  /** The output stays in memory, which works on a full disk, until this is negative. */
  private final AtomicLong inMemoryCapacity;

  private final List<ChangeChunk> loadChanges;

  LayerMerger(TableFiles files, SegmentList input, BuilderPermit permit, boolean staysInMemory) {
    this(
        files,
        input,
        permit,
        new AtomicLong(staysInMemory ? Long.MAX_VALUE : computeCapacity(files, input)));
  }

  private LayerMerger(
      TableFiles files, SegmentList input, BuilderPermit permit, AtomicLong inMemoryCapacity) {
    this.permit = permit;
    this.files = files;
    this.inMemoryCapacity = inMemoryCapacity;
    temporaryFileNames = new TreeSet<>(input.temporaryFileNames());
    tombstones = input.tombstones();
    loadChanges = new ArrayList<>(requireNonNullElse(input.loadChanges(), List.of()));
    maxHeapBytes = files.getLimits().otherSegments().maxHeapBytes();
    input.segments().forEach(this::addSegment);
  }

  private static long computeCapacity(TableFiles files, SegmentList input) {
    return files.getLimits().otherSegments().maxHeapBytes() / 2
        - input.segments().stream()
            .flatMap(segment -> segment.deltas().stream())
            .mapToLong(delta -> delta.isDurable() ? 0 : delta.getByteCount())
            .sum();
  }

  /** Returns a merger without segments for another thread. Any thread may call this. */
  LayerMerger createFork(BuilderPermit forkPermit) {
    return new LayerMerger(files, SegmentList.EMPTY, forkPermit, inMemoryCapacity);
  }

  /** Adds the {@code result} of a fork that was given {@code replaced}. */
  void replaceSegments(List<TableSegment> replaced, SegmentList result) {
    Set<BaseSegment> kept =
        result.segments().stream().map(TableSegment::base).collect(Collectors.toSet());
    replaced.stream()
        .map(TableSegment::base)
        .filter(base -> !kept.contains(base))
        .forEach(segments::remove);
    result.segments().forEach(this::addSegment);
    forkTombstones.addAll(result.tombstones().segments());
    loadChanges.addAll(requireNonNull(result.loadChanges()));
    temporaryFileNames.addAll(result.temporaryFileNames());
  }

  /** Returns the segments with all changes. */
  SegmentList finish() {
    joinTransientSegments();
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
        new TombstoneList(
            Stream.concat(tombstones.segments().stream(), forkTombstones.stream()).toList()),
        List.copyOf(loadChanges),
        Set.copyOf(temporaryFileNames));
  }

  void addChangeChunk(ChangeChunk chunk) {
    loadChanges.add(chunk);
  }

  /** Returns copies of {@code sections}, in memory or in one temporary file. */
  List<Supplier<SectionReader>> storeSections(FileKind kind, List<MemorySegment> sections) {
    long byteCount = sections.stream().mapToLong(MemorySegment::byteSize).sum();
    Supplier<List<Supplier<SectionReader>>> inMemory =
        () ->
            sections.stream()
                .<Supplier<SectionReader>>map(
                    section -> InMemorySection.copyOf(section)::openReader)
                .toList();
    Supplier<List<Supplier<SectionReader>>> inFile = () -> writeSections(kind, sections);
    List<Supplier<SectionReader>> stored =
        inMemoryCapacity.addAndGet(-byteCount) >= 0
            ? files.storeSmallResult(byteCount, inMemory, () -> byteCount, inFile)
            : files.storeTemporarily(byteCount, inMemory, () -> byteCount, inFile);
    // The memory counts for as long as this list is reachable.
    return IntStream.range(0, stored.size())
        .<Supplier<SectionReader>>mapToObj(index -> () -> stored.get(index).get())
        .toList();
  }

  /** Adds the only tombstone that the sweep leaves for {@code key}. */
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

  /** Makes {@code rows} of a load's segment live, and moves that segment behind all others. */
  void restoreRows(TableSegment loaded, BitSet rows) {
    finishDelta();
    TableSegment segment = segments.remove(loaded.base());
    var deletedRows = new BitSet();
    deletedRows.set(0, loaded.getRowCount());
    if (segment != null) {
      deletedRows.and(segment.deletedRows());
    }
    deletedRows.andNot(rows);
    addSegment(requireNonNullElse(segment, loaded).withDeletedRows(deletedRows));
  }

  /**
   * Replaces {@code source} with {@code row}. The rows of one segment must arrive consecutively, in
   * ascending order.
   */
  void updateRow(MergedRow row, RowLocation source) {
    selectDeltaTarget(source.segment().base());
    if (deltaBuilder.estimateByteCount() < deltaCapacity) {
      awaitGrowth(row);
      addChangedCells(row, source.row());
    } else {
      deleteRow(source);
      copyRow(row);
    }
  }

  /** Adds {@code row} to a new segment. */
  void copyRow(MergedRow row) {
    awaitGrowth(row);
    if (rowWriter == null) {
      rowWriter = new MergedRowWriter(files, this::buildSegment, this::addSegment);
    }
    rowWriter.addRow(row);
  }

  private void awaitGrowth(MergedRow row) {
    if (!permit.isAcquired()) {
      permit.awaitGrowth(
          row.estimateHeapBytes()
              + deltaBuilder.estimateByteCount()
              + (rowWriter == null ? 0 : rowWriter.estimateHeapBytes()));
    }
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
      deltaCapacity = maxHeapBytes - getSegment(target).getTransientDeltaByteCount();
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
          Math.max(
              durableCount,
              CombinationPolicy.TRANSIENT.countKeptDeltas(
                  deltas, deltas.size() - 1, deltas.size()));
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
    return new SegmentDelta(
        delta.reference(),
        segment.getRowCount(),
        storeSections(FileKind.DELTA, List.of(delta.section())).getFirst());
  }

  private List<Supplier<SectionReader>> writeSections(FileKind kind, List<MemorySegment> sections) {
    String name = createTemporaryName(kind);
    try (FramedFile.Writer writer = files.createFile(name, kind)) {
      sections.forEach(writer::appendSection);
      writer.finishTemporarily(Empty.getDefaultInstance());
      FramedFile file = files.openFile(name, kind);
      return IntStream.range(0, sections.size())
          .<Supplier<SectionReader>>mapToObj(index -> () -> file.openSection(index))
          .toList();
    }
  }

  private BaseSegment buildSegment(SegmentBuilder builder) {
    long capacity = inMemoryCapacity.addAndGet(-builder.estimateHeapBytes());
    Supplier<BaseSegment> inMemory =
        () -> new BaseSegment(files, "", builder.buildInMemory(Compression.NONE));
    Supplier<BaseSegment> inFile =
        () -> BaseSegment.writeTemporarily(files, createTemporaryName(FileKind.SEGMENT), builder);
    long byteCount = builder.estimateHeapBytes();
    return capacity >= 0 && !builder.isFull()
        ? files.storeSmallResult(byteCount, inMemory, builder::getEncodedByteCount, inFile)
        : files.storeTemporarily(byteCount, inMemory, builder::getEncodedByteCount, inFile);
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
