package dev.fdrepair.server.raft.lifecycle;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.ReplicaParts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.Objects;

/**
 * Verifies a replica's files in rotation. Nothing else reads most of a follower's files, so their
 * corruption would otherwise go unnoticed until no replica has an intact copy.
 */
final class FileScrubber {
  /** About 1 GB per hour and replica, which neither the disk nor the page cache notices. */
  private static final long BYTES_PER_SECOND = 256 << 10;

  private final ReplicaParts<?> parts;
  private String previousName = "";
  private long previousStartNanos;
  private Duration pause = Duration.ZERO;

  FileScrubber(ReplicaParts<?> parts) {
    this.parts = parts;
    this.previousStartNanos = parts.context().getNanoTime();
  }

  /** Starts to verify the next of {@code names}, if the rate allows it. */
  void verifyNextFile(NavigableSet<String> names) {
    GroupContext context = parts.context();
    if (!context.hasElapsed(previousStartNanos, pause) || parts.stateMachine().isBusy()) {
      return;
    }
    String name = Objects.requireNonNullElse(names.higher(previousName), names.first());
    Path file = parts.files().getDirectory().resolve(name);
    if (!context.disk().exists(file)) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, file + " is missing");
    }
    parts.files().startVerification(name, previousName);
    previousName = name;
    previousStartNanos = context.getNanoTime();
    pause = Duration.ofSeconds(context.disk().getFileSize(file) / BYTES_PER_SECOND);
  }
}
