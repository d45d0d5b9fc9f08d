package dev.fdrepair.server;

import com.google.common.primitives.Longs;
import com.google.protobuf.Empty;
import com.google.protobuf.ListValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.raft.log.FrameFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Detects a backup that was copied over a later state of its data directory. Each start appends its
 * number N to the file {@code start-history}, and then replaces the marker {@code started-N}. Such
 * a copy replaces the history, but leaves a marker that this history lacks.
 *
 * <p>N is at least the wall-clock time in milliseconds, which orders the histories of a node's
 * successive disks. A marker that precedes the whole history comes from an earlier backup.
 */
final class StartCounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartCounter.class);
  private static final String HISTORY_FILE = "start-history";
  private static final String MARKER_PREFIX = "started-";
  private static final int MAX_HISTORY_LENGTH = 1000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final String ROLLBACK_REMEDY =
      ". But if an earlier release has run on this directory since the backup was unpacked, a restore discards its writes; to keep them, delete the files started-* instead";

  /** A backup in an earlier format has no history, and replaces only the directory's version. */
  private static final int FIRST_FORMAT_VERSION = 7;

  private final Disk disk;
  private final Path directory;

  /** The second file is a copy, which is read only if the first is missing or corrupt. */
  private final List<FrameFile> historyFiles;

  StartCounter(Disk disk, Path dataDirectory) {
    this.disk = disk;
    this.directory = dataDirectory;
    this.historyFiles =
        Stream.of(HISTORY_FILE, HISTORY_FILE + ".copy")
            .map(name -> new FrameFile(disk, dataDirectory.resolve(name)))
            .toList();
  }

  /** Throws INVALID_INPUT if a marker contradicts the history or {@code formatVersion}. */
  void checkMarkers(int formatVersion) {
    // A concurrent start writes the history before its marker, so the history is read second.
    List<Long> markers = listMarkers();
    List<Long> history = readHistory();
    boolean isEarlierFormat = formatVersion < FIRST_FORMAT_VERSION;
    for (long marker : markers) {
      if (isEarlierFormat
          || (!history.isEmpty() && marker > history.getFirst() && !history.contains(marker))) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "the data directory %s mixes a backup with later files, such as %s. Stop all nodes, move all of their data directories away, and restore each backup into an empty directory%s"
                .formatted(
                    directory, MARKER_PREFIX + marker, isEarlierFormat ? ROLLBACK_REMEDY : ""));
      }
    }
  }

  /** Retries a failure in the background, because a node must start on a full disk to free it. */
  void recordStart(Scheduler scheduler) {
    if (!tryRecordStart(scheduler, Level.WARN)) {
      scheduleRetry(scheduler, scheduler.createSerialExecutor(HISTORY_FILE));
    }
  }

  private void scheduleRetry(Scheduler scheduler, Executor executor) {
    Runnable retry =
        () -> {
          if (!tryRecordStart(scheduler, Level.DEBUG)) {
            scheduleRetry(scheduler, executor);
          }
        };
    scheduler.schedule(RETRY_DELAY, () -> executor.execute(retry));
  }

  private boolean tryRecordStart(Scheduler scheduler, Level failureLevel) {
    try {
      List<Long> markers = listMarkers();
      List<Long> history = new ArrayList<>(readHistory());
      long startNumber =
          Stream.concat(markers.stream(), history.stream())
              .map(number -> number + 1)
              .reduce(scheduler.getCurrentTimeMillis(), Math::max);
      history.add(startNumber);
      writeHistory(history);
      List<String> obsoleteNames = listMarkerFileNames();
      new FrameFile(disk, getMarkerFile(startNumber)).writeMessage(Empty.getDefaultInstance());
      obsoleteNames.forEach(name -> disk.deleteRecursively(directory.resolve(name)));
      return true;
    } catch (FdRepairException | UncheckedIOException failure) {
      LOGGER
          .atLevel(failureLevel)
          .log("Cannot record this start in {}: {}", directory, failure.getMessage());
      return false;
    }
  }

  /** Returns the start numbers in ascending order, or none if no file is readable. */
  private List<Long> readHistory() {
    return historyFiles.stream()
        .flatMap(file -> file.readRecoverableMessage(ListValue.parser()).stream())
        .limit(1)
        .flatMap(list -> list.getValuesList().stream())
        .map(value -> (long) value.getNumberValue())
        .toList();
  }

  private void writeHistory(List<Long> history) {
    ListValue.Builder list = ListValue.newBuilder();
    history.stream()
        .skip(Math.max(0, history.size() - MAX_HISTORY_LENGTH))
        .forEach(number -> list.addValuesBuilder().setNumberValue(number.doubleValue()));
    historyFiles.forEach(file -> file.writeMessage(list.build()));
  }

  /** Includes the temporary file that a crash during the write of a marker leaves. */
  private List<String> listMarkerFileNames() {
    return disk.listDirectory(directory).stream()
        .filter(name -> name.startsWith(MARKER_PREFIX))
        .toList();
  }

  private List<Long> listMarkers() {
    return listMarkerFileNames().stream()
        .flatMap(name -> Stream.ofNullable(Longs.tryParse(name.substring(MARKER_PREFIX.length()))))
        .toList();
  }

  private Path getMarkerFile(long startNumber) {
    return directory.resolve(MARKER_PREFIX + startNumber);
  }
}
