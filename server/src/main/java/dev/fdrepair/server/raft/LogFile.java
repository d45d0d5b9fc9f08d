package dev.fdrepair.server.raft;

import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.LogBatch;
import dev.fdrepair.server.raft.proto.Snapshot;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The active log file: a snapshot and the entries after it, which are also kept in memory. Appends
 * are buffered, and {@link #flush} commits all of them with one write and one fsync.
 */
final class LogFile implements AutoCloseable {
  static final String ACTIVE_EXTENSION = "activelog";
  static final String SEALED_EXTENSION = "sealedlog";

  private final FrameFile frames;
  private final Disk.OutputFile output;
  private final Snapshot snapshot;
  private final List<Entry> entries;
  private int flushedEntryCount;
  private long writtenBytes;

  private LogFile(FrameFile frames, Disk.OutputFile output, List<LogBatch> batches) {
    this.frames = frames;
    this.output = output;
    this.snapshot = batches.getFirst().getSnapshot();
    this.entries = mergeBatches(batches);
    this.flushedEntryCount = entries.size();
  }

  /** Writes and fsyncs a new file. */
  static LogFile create(Disk disk, Path path, Snapshot snapshot, List<Entry> entries) {
    var frames = new FrameFile(disk, path);
    LogBatch batch = LogBatch.newBuilder().setSnapshot(snapshot).addAllEntries(entries).build();
    var file = new LogFile(frames, disk.createFile(path), List.of(batch));
    file.appendAndSync(frames.encodeFrame(batch));
    return file;
  }

  /** Opens an existing file and truncates its torn tail. */
  static LogFile open(Disk disk, Path path) {
    var frames = new FrameFile(disk, path);
    FrameFile.Content<LogBatch> content = frames.readContent(LogBatch.parser());
    var file =
        new LogFile(frames, disk.openForAppend(path, content.validBytes()), content.messages());
    file.writtenBytes = content.validBytes();
    // A killed process may have written a whole frame that it never fsynced.
    file.appendAndSync(new byte[0]);
    return file;
  }

  /** Returns the entries of a sealed file, or throws CORRUPT_DATA. */
  static List<Entry> readSealedEntries(Disk disk, Path path) {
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

  void flush() {
    if (flushedEntryCount < entries.size()) {
      List<Entry> newEntries = entries.subList(flushedEntryCount, entries.size());
      appendAndSync(frames.encodeFrame(LogBatch.newBuilder().addAllEntries(newEntries).build()));
      flushedEntryCount = entries.size();
    }
  }

  @Override
  public void close() {
    output.close();
  }

  /** A failure closes the file, because a frame after a partial one would read as corruption. */
  private void appendAndSync(byte[] bytes) {
    try {
      output.append(ByteBuffer.wrap(bytes));
      output.sync();
      writtenBytes += bytes.length;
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
