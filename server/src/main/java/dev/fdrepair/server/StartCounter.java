package dev.fdrepair.server;

import com.google.common.primitives.Longs;
import com.google.protobuf.Int64Value;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.FrameFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a backup that was copied over a later state of its data directory. Each start stores its
 * number N first in the file {@code start-count}, and then in the name of the marker {@code
 * started-N}. Such a copy replaces the count, but leaves the later marker.
 */
final class StartCounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartCounter.class);
  private static final String COUNT_FILE = "start-count";
  private static final String MARKER_PREFIX = "started-";

  /** A backup in an earlier format has no count, and replaces only the directory's version. */
  private static final int FIRST_FORMAT_VERSION = 7;

  private final Disk disk;
  private final Path directory;

  StartCounter(Disk disk, Path dataDirectory) {
    this.disk = disk;
    this.directory = dataDirectory;
  }

  /** Throws INVALID_INPUT if a marker is later than the count or than {@code formatVersion}. */
  void checkMarkers(int formatVersion) {
    // A concurrent start writes the count before its marker, so the count is read second.
    List<Long> markers = listMarkers();
    long count = formatVersion < FIRST_FORMAT_VERSION ? 0 : readCount().orElse(Long.MAX_VALUE);
    if (markers.stream().anyMatch(marker -> marker > count)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the data directory %s mixes a backup with later files. Move it away, and restore the backup into an empty directory"
              .formatted(directory));
    }
  }

  /** Only logs a failure, because a node must start on a full disk in order to free space. */
  void recordStart() {
    try {
      List<Long> markers = listMarkers();
      long count = markers.stream().reduce(readCount().orElse(0L), Math::max) + 1;
      for (Path file : List.of(directory.resolve(COUNT_FILE), getMarkerFile(count))) {
        new FrameFile(disk, file).writeMessage(Int64Value.of(count));
      }
      markers.forEach(marker -> disk.deleteRecursively(getMarkerFile(marker)));
    } catch (FdRepairException | UncheckedIOException failure) {
      LOGGER.warn("Cannot record this start in {}: {}", directory, failure.getMessage());
    }
  }

  private Optional<Long> readCount() {
    return new FrameFile(disk, directory.resolve(COUNT_FILE))
        .readRecoverableMessage(Int64Value.parser())
        .map(Int64Value::getValue);
  }

  private List<Long> listMarkers() {
    return disk.listDirectory(directory).stream()
        .filter(name -> name.startsWith(MARKER_PREFIX))
        .flatMap(name -> Stream.ofNullable(Longs.tryParse(name.substring(MARKER_PREFIX.length()))))
        .toList();
  }

  private Path getMarkerFile(long count) {
    return directory.resolve(MARKER_PREFIX + count);
  }
}
