package dev.fdrepair.server;

import com.google.protobuf.ListValue;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.membership.TimelineMarkers;
import dev.fdrepair.server.raft.log.FrameFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Binds a data directory to one node of one cluster. The file {@code identity} holds one line:
 * {@code format VERSION cluster ID node K}.
 */
final class DataDirectory {
  private static final FormatVersion FORMAT = FormatVersion.DATA_DIRECTORY;
  private static final Pattern IDENTITY =
      Pattern.compile("format (?<version>\\d{1,9}) (?<owner>cluster \\P{Cntrl}+ node \\d+)");

  /**
   * Only format 7 has these files. Each start added its number to the history, and then a marker.
   */
  private static final String START_HISTORY_FILE = "start-history";

  private static final String START_MARKER_PREFIX = "started-";
  private static final int FIRST_TIMELINE_VERSION = 8;

  private DataDirectory() {}

  /**
   * Returns whether the directory has at least the active version. Throws INVALID_INPUT if it
   * belongs to another node or mixes two states, and UNSUPPORTED if a later release has claimed it.
   */
  static boolean isClaimed(Disk disk, NodeOptions options) {
    return readVersion(disk, options) >= FORMAT.getCurrent();
  }

  /** Returns 0 for a new directory. */
  private static int readVersion(Disk disk, NodeOptions options) {
    Path file = getIdentityFile(options);
    if (!disk.exists(file)) {
      return 0;
    }
    String expectedOwner = formatOwner(options);
    MatchResult identity = readIdentity(disk, file, expectedOwner);
    if (!identity.group("owner").equals(expectedOwner)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the data directory %s belongs to \"%s\", but this is \"%s\""
              .formatted(options.dataDirectory(), identity.group("owner"), expectedOwner));
    }
    int version = Integer.parseInt(identity.group("version"));
    FORMAT.checkReadable(version, "the data directory " + options.dataDirectory());
    if (version < FIRST_TIMELINE_VERSION) {
      checkEarlierRelease(disk, options.dataDirectory(), version);
    }
    return version;
  }

  /** Continues at the version that the directory has reached, so that a restart never lowers it. */
  static void activateVersion(Disk disk, NodeOptions options) {
    Release.raiseActiveVersion(ClusterVersion.toRunnable(readVersion(disk, options)));
    Release.raiseActiveVersion(options.config().foundingVersion());
  }

  /**
   * Gives the directory the active version. A release that cannot run that refuses it from then on.
   */
  static void claimDirectory(Disk disk, NodeOptions options) {
    if (!isClaimed(disk, options)) {
      String identity = "format %d %s".formatted(FORMAT.getCurrent(), formatOwner(options)) + "\n";
      disk.createDirectories(options.dataDirectory());
      disk.writeFileAtomically(getIdentityFile(options), identity.getBytes(StandardCharsets.UTF_8));
      disk.listDirectory(options.dataDirectory()).stream()
          .filter(
              name -> name.startsWith(START_MARKER_PREFIX) || name.startsWith(START_HISTORY_FILE))
          .forEach(name -> disk.deleteRecursively(options.dataDirectory().resolve(name)));
    }
  }

  static Path getIdentityFile(NodeOptions options) {
    return options.dataDirectory().resolve("identity");
  }

  /**
   * Throws INVALID_INPUT if the backup of a format without timelines was copied over later files.
   */
  private static void checkEarlierRelease(Disk disk, Path directory, int version) {

    var markers = new TimelineMarkers(disk, directory);
    double lastStart =
        Stream.of(START_HISTORY_FILE, START_HISTORY_FILE + ".copy")
            .flatMap(name ->
                new FrameFile(disk, directory.resolve(name))
                    .readRecoverableMessage(ListValue.parser()).stream())
            .map(history -> history.getValuesList().getLast().getNumberValue())
            .findFirst()
            .orElse(Double.MAX_VALUE);
    Stream<String> laterStartMarkers =
        disk.listDirectory(directory).stream()
            .filter(name -> name.matches(START_MARKER_PREFIX + "\\d{1,18}"))
            .filter(name ->
                version < FIRST_TIMELINE_VERSION - 1
                    || Long.parseLong(name.substring(START_MARKER_PREFIX.length())) > lastStart);
    Optional<String> laterFile =
        Stream.concat(markers.listFileNames().stream(), laterStartMarkers).findFirst();
    if (laterFile.isPresent()) {
      throw markers.createMixError(
          laterFile.get(),
          ". But if an earlier release has run on this directory since the backup was unpacked, a restore discards its writes; to keep them, delete the files started-* and timeline-* instead");
    }
  }

  private static String formatOwner(NodeOptions options) {
    return "cluster %s node %d".formatted(options.config().clusterId(), options.getNodeId());
  }

  /** A damaged file is not replaced, because the replicas beside it may be another cluster's. */
  private static MatchResult readIdentity(Disk disk, Path file, String expectedOwner) {
    String remedy =
        ". If the data directory belongs to \"%s\", delete that file and start the node again"
            .formatted(expectedOwner);
    String identity;
    try {
      identity = new String(disk.readFile(file), StandardCharsets.UTF_8).strip();
    } catch (FdRepairException | UncheckedIOException failure) {
      FdRepairException error = FdRepairException.from(failure);
      throw new FdRepairException(
          error.getCode(),
          "the identity file is unreadable: " + error.getMessage() + remedy,
          failure);
    }
    Matcher matcher = IDENTITY.matcher(identity);
    if (!matcher.matches()) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "the identity file " + file + " is corrupt" + remedy);
    }
    return matcher;
  }
}
