package dev.fdrepair.storage.tombstone;

import com.google.common.base.Suppliers;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Extends a {@link TombstoneList}. It combines segments of similar sizes, which keeps their number
 * logarithmic until they are full. Confined to one thread.
 */
public final class TombstoneWriter {
  /**
   * A later load's commit time can precede a stored time by the difference of two nodes' clocks.
   */
  private static final Duration EXPIRY_MARGIN = Duration.ofDays(1);

  private static final int MAX_IN_MEMORY_BYTES = 1 << 20;

  private final TableFiles files;
  private final boolean isDurable;
  private final Consumer<String> onFileWritten;
  private final SegmentBuilder builder;
  private final List<TombstoneSegment> segments;
  private long latestTime;

  private TombstoneWriter(
      TableFiles files, TombstoneList input, boolean isDurable, Consumer<String> onFileWritten) {
    this.files = files;
    this.isDurable = isDurable;
    this.onFileWritten = onFileWritten;
    builder =
        new SegmentBuilder(
            TombstoneSegment.createLayout(files.getSchema()), files.getLimits().otherSegments());
    segments = new ArrayList<>(input.segments());
  }

  /** Creates the writer of a merge, whose segments are in memory or in temporary files. */
  public static TombstoneWriter createTransient(
      TableFiles files, TombstoneList input, Consumer<String> onTemporaryFile) {
    return new TombstoneWriter(files, input, /* isDurable= */ false, onTemporaryFile);
  }

  /**
   * Returns {@code input} in fsynced files. It drops tombstones that no load can use that commits
   * after the logical {@code time}.
   */
  public static TombstoneList compactTombstones(
      TableFiles files, TombstoneList input, long time, Consumer<String> onFileWritten) {
    long minTime = time - Tombstone.RETENTION.plus(EXPIRY_MARGIN).toMillis();
    var writer = new TombstoneWriter(files, input, /* isDurable= */ true, onFileWritten);
    writer.segments.removeIf(segment -> segment.latestTime() < minTime);
    writer.combineLatestSegments(
        (int) writer.segments.stream().takeWhile(TombstoneSegment::isDurable).count(), minTime);
    return new TombstoneList(List.copyOf(writer.segments));
  }

  /** Adds the tombstone of a key that has had no other since the last {@link #finish}. */
  public void addTombstone(PrimaryKey key, Tombstone tombstone) {
    builder
        .getColumn(TombstoneSegment.TOMBSTONE_COLUMN)
        .addValue(Messages.encodeCell(tombstone.stored()));
    for (int index = 0; index < key.values().size(); index++) {
      builder.getColumn(1 + index).addValue(key.values().get(index));
    }
    latestTime = Math.max(latestTime, tombstone.getWriteTime());
    if (builder.isFull()) {
      flushSegment();
    }
  }

  public long estimateHeapBytes() {
    return builder.estimateHeapBytes();
  }

  /** Returns the input with all added tombstones. */
  public TombstoneList finish() {
    if (builder.getRowCount() > 0) {
      flushSegment();
      combineLatestSegments(segments.size() - 1, Long.MIN_VALUE);
    }
    return new TombstoneList(List.copyOf(segments));
  }

  /** Rewrites the segments from {@code firstIndex} on, with the small ones that precede them. */
  private void combineLatestSegments(int firstIndex, long minTime) {
    int start = firstIndex;
    long rowCount = segments.stream().skip(start).mapToLong(TombstoneSegment::getRowCount).sum();
    while (start > 0 && shouldJoin(segments.get(start - 1), rowCount)) {
      rowCount += segments.get(--start).getRowCount();
    }
    if (!isDurable && start == firstIndex) {
      return;
    }
    List<TombstoneSegment> sources = List.copyOf(segments.subList(start, segments.size()));
    segments.subList(start, segments.size()).clear();
    for (int index = 0; index < sources.size(); index++) {
      copySegment(
          sources.get(index),
          new TombstoneList(sources.subList(index + 1, sources.size())),
          minTime);
    }
    flushSegment();
  }

  private boolean shouldJoin(TombstoneSegment older, long rowCount) {
    return (isDurable || !older.isDurable())
        && older.getRowCount() <= 2 * rowCount
        && older.getRowCount() + rowCount <= files.getLimits().otherSegments().maxRowCount();
  }

  private void copySegment(TombstoneSegment source, TombstoneList later, long minTime) {
    for (int row = 0; row < source.getRowCount(); row++) {
      PrimaryKey key = source.segment().getKey(row);
      Tombstone tombstone = source.readTombstone(row);
      if (tombstone.getWriteTime() >= minTime && later.findEntry(key) == null) {
        addTombstone(key, tombstone);
      }
    }
  }

  private void flushSegment() {
    if (builder.getRowCount() == 0) {
      return;
    }
    // Whether a merge is repeated depends on the collector, so one in memory draws no random name.
    Supplier<String> name = Suppliers.memoize(() -> files.createName(FileKind.TOMBSTONES));
    Supplier<Segment> inMemory = () -> builder.buildInMemory(Compression.NONE);
    Segment segment;
    if (isDurable) {
      segment = writeFile(name.get());
    } else if (builder.estimateHeapBytes() <= MAX_IN_MEMORY_BYTES) {
      segment = inMemory.get();
    } else {
      segment =
          files.storeTemporarily(
              builder.estimateHeapBytes(),
              inMemory,
              builder::getEncodedByteCount,
              () -> writeFile(name.get()));
    }
    segments.add(new TombstoneSegment(isDurable ? name.get() : "", segment, latestTime));
    latestTime = 0;
  }

  private Segment writeFile(String name) {
    try (FramedFile.Writer writer = files.createFile(name, FileKind.TOMBSTONES)) {
      SegmentFileMetadata metadata = builder.writeSegment(writer, builder.selectCompression());
      onFileWritten.accept(
          isDurable ? writer.finishDurably(metadata) : writer.finishTemporarily(metadata));
      return TombstoneSegment.readSegment(files, name);
    }
  }
}
