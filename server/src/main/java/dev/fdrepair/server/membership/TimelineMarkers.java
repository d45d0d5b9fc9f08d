package dev.fdrepair.server.membership;

import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.raft.log.FrameFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Detects a backup that was copied over a later state of its data directory. The marker {@code
 * timeline-ID} is written after the shard map that starts that timeline. Such a copy replaces the
 * map, but leaves a marker that the map's history lacks. One thread at a time may use an instance.
 */
public final class TimelineMarkers {
  private static final String PREFIX = "timeline-";

  private final Disk disk;
  private final Path directory;
  private long markedTimelineId;

  public TimelineMarkers(Disk disk, Path dataDirectory) {
    this.disk = disk;
    this.directory = dataDirectory;
  }

  /** Returns the names of the markers, and of temporary files that a crash has left of them. */
  public List<String> listFileNames() {
    return disk.listDirectory(directory).stream().filter(name -> name.startsWith(PREFIX)).toList();
  }

  /**
   * Returns the error for a data directory in which the file {@code laterFileName} is too recent.
   */
  public FdRepairException createMixError(String laterFileName, String furtherRemedy) {
    return new FdRepairException(
        ErrorCode.INVALID_INPUT,
        "the data directory %s mixes a backup with later files, such as %s. Stop all nodes, move all of their data directories away, and restore each backup into an empty directory%s"
            .formatted(directory, laterFileName, furtherRemedy));
  }

  /**
   * Returns the history of the directory, or throws INVALID_INPUT if it lacks a marker. If {@code
   * storedMap} is unreadable, the earliest marker stands for it.
   */
  ShardMapChanges checkHistory(Optional<ShardMapChanges> storedMap) {
    SortedMap<String, ShardMapChanges> markers = new TreeMap<>();
    listFileNames().stream()
        .filter(name -> !name.contains("."))
        .forEach(name ->
            new FrameFile(disk, directory.resolve(name))
                .readRecoverableMessage(ShardMapChanges.parser())
                .ifPresent(marker -> markers.put(name, marker)));
    ShardMapChanges history =
        storedMap
            .or(() ->
                markers.values().stream().min(Comparator.comparingLong(ShardMapChanges::getEpoch)))
            .orElse(ShardMapChanges.getDefaultInstance());
    markers.forEach((name, marker) -> {
      if (!Timelines.includesHistory(history, marker)) {
        throw createMixError(name, "");
      }
    });
    return history;
  }

  /**
   * Replaces all markers with that of {@code savedMap}, unless it is still on the marked timeline.
   */
  void updateMarker(ShardMapChanges savedMap) {
    long timelineId = Timelines.getCurrentId(savedMap);
    if (timelineId == markedTimelineId) {
      return;
    }
    String markerName = PREFIX + Long.toHexString(timelineId);
    new FrameFile(disk, directory.resolve(markerName))
        .writeMessage(Timelines.extractHistory(savedMap));
    listFileNames().stream()
        .filter(name -> !name.equals(markerName))
        .forEach(name -> disk.deleteRecursively(directory.resolve(name)));
    markedTimelineId = timelineId;
  }
}
