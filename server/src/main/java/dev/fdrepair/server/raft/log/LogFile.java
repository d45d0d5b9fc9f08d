package dev.fdrepair.server.raft.log;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.LogBatch;
import dev.fdrepair.server.raft.proto.Snapshot;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The active log file: a snapshot and the entries after it, which are also kept in memory. Appends
 * are buffered, and {@link #flush} commits all of them with one write and one fsync.
 */
public final class LogFile implements AutoCloseable {
  public static final String ACTIVE_EXTENSION = "activelog";
  public static final String SEALED_EXTENSION = "sealedlog";

  /** Bounds the heap that {@link #rewriteFile} needs for encoding. */
  private static final int REWRITE_FRAME_BYTES = 1 << 20;

  /** An fsync of overwritten blocks is 40% faster; see journal/measurements/request-cost.md. */
  private static final int PREALLOCATION_BYTES = 64 << 10;

  private final Disk disk;
  private final Path path;
  private final FrameFile frames;
  private final Snapshot snapshot;
  private final List<Entry> entries;

  /** Null until this object has written the file. */
  private Disk.@Nullable OutputFile output;

  private int flushedEntryCount;
  private long writtenBytes;
  private long allocatedBytes;
  private boolean isClosed;

  private LogFile(Disk disk, Path path, List<LogBatch> batches) {
    this.disk = disk;
    this.path = path;
    this.frames = new FrameFile(disk, path);
    this.snapshot = batches.getFirst().getSnapshot();
    this.entries = mergeBatches(batches);
    this.flushedEntryCount = entries.size();
  }

  /** Writes and fsyncs a new file. */
  static LogFile create(Disk disk, Path path, Snapshot snapshot, List<Entry> entries) {
    LogBatch batch = LogBatch.newBuilder().setSnapshot(snapshot).addAllEntries(entries).build();
    var file = new LogFile(disk, path, List.of(batch));
    file.output = disk.createFile(path);
    file.appendAndSync(file.output, batch);
    return file;
  }

  /**
   * Reads an existing file, except a torn tail. Its content is durable only after the first {@link
   * #flush}, which writes it again: a readable frame may be one whose fsync failed or never ran.
   */
  static LogFile open(Disk disk, Path path) {
    return new LogFile(
        disk, path, new FrameFile(disk, path).readContent(LogBatch.parser()).messages());
  }

  /** Returns the entries of a sealed file, or throws CORRUPT_DATA. */
  public static List<Entry> readSealedEntries(Disk disk, Path path) {
    return mergeBatches(new FrameFile(disk, path).readCompleteFile(LogBatch.parser()));
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  List<Entry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  void appendEntry(Entry entry) {
    entries.add(entry);
  }

  /** The truncation becomes durable with the entry that takes {@code position}. */
  void truncateFrom(long position) {
    removeEntriesFrom(entries, position);
    flushedEntryCount = Math.min(flushedEntryCount, entries.size());
  }

  /** Makes all entries durable. */
  void flush() {
    if (isClosed) {
      throw new FdRepairException(ErrorCode.IO_ERROR, "cannot flush the closed log file " + path);
    }
    if (output == null) {
      rewriteFile();
    } else if (flushedEntryCount < entries.size()) {
      List<Entry> newEntries = entries.subList(flushedEntryCount, entries.size());
      appendAndSync(output, LogBatch.newBuilder().addAllEntries(newEntries).build());
    }
    flushedEntryCount = entries.size();
  }

  /** Flushes and closes the file, and durably removes the preallocated zeros. */
  void finishFile() {
    flush();
    close();
    if (allocatedBytes > writtenBytes) {
      try (Disk.OutputFile truncated = disk.openForAppend(path, writtenBytes)) {
        truncated.sync();
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    if (output != null) {
      output.close();
    }
  }

  private void rewriteFile() {
    disk.writeFileAtomically(path, this::appendAllEntries);
    writtenBytes = disk.getFileSize(path);
    output = disk.openForAppend(path, writtenBytes);
  }

  private void appendAllEntries(Disk.OutputFile target) {
    LogBatch.Builder batch = LogBatch.newBuilder().setSnapshot(snapshot);
    int batchBytes = 0;
    for (Entry entry : entries) {
      if (batchBytes >= REWRITE_FRAME_BYTES) {
        target.append(ByteBuffer.wrap(frames.encodeFrame(batch.build())));
        batch = LogBatch.newBuilder();
        batchBytes = 0;
      }
      batch.addEntries(entry);
      batchBytes += entry.getSerializedSize();
    }
    target.append(ByteBuffer.wrap(frames.encodeFrame(batch.build())));
  }

  /** A failure closes the file, because no later fsync can make the frame durable. */
  private void appendAndSync(Disk.OutputFile target, LogBatch batch) {
    byte[] frame = frames.encodeFrame(batch);
    try {
      target.append(ByteBuffer.wrap(frame));
      long endOffset = writtenBytes + frame.length;
      if (writtenBytes > 0
          && endOffset > allocatedBytes
          && frame.length < PREALLOCATION_BYTES / 4) {
        target.preallocateBytes(PREALLOCATION_BYTES);
        allocatedBytes = endOffset + PREALLOCATION_BYTES;
      }
      target.sync();
      writtenBytes += frame.length;
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private static List<Entry> mergeBatches(List<LogBatch> batches) {
    List<Entry> entries = new ArrayList<>();
    for (LogBatch batch : batches) {
      for (Entry entry : batch.getEntriesList()) {
        removeEntriesFrom(entries, entry.getPosition());
        entries.add(entry);
      }
    }
    return entries;
  }

  private static void removeEntriesFrom(List<Entry> entries, long position) {
    while (!entries.isEmpty() && entries.getLast().getPosition() >= position) {
      entries.removeLast();
    }
  }
}
