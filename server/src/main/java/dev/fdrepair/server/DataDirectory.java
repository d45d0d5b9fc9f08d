package dev.fdrepair.server;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.env.Disk;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Binds a data directory to one node of one cluster. The file {@code identity} holds one line:
 * {@code format VERSION cluster ID node K}.
 */
final class DataDirectory {
  private static final FormatVersion FORMAT = FormatVersion.DATA_DIRECTORY;
  private static final Pattern IDENTITY =
      Pattern.compile("format (?<version>\\d{1,9}) (?<owner>cluster \\P{Cntrl}+ node \\d+)");

  private DataDirectory() {}

  /**
   * Returns whether this release has claimed the directory. Throws INVALID_INPUT if it belongs to
   * another node or mixes two states, and UNSUPPORTED if a later release has claimed it.
   */
  static boolean isClaimed(Disk disk, NodeOptions options) {
    Path file = getIdentityFile(options);
    if (!disk.exists(file)) {
      return false;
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
    new StartCounter(disk, options.dataDirectory()).checkMarkers(version);
    return version == FORMAT.getCurrent();
  }

  /** Claims a new directory or one of an earlier release, which refuses it from then on. */
  static void claimDirectory(Disk disk, NodeOptions options) {
    if (!isClaimed(disk, options)) {
      String identity = "format %d %s".formatted(FORMAT.getCurrent(), formatOwner(options)) + "\n";
      disk.createDirectories(options.dataDirectory());
      disk.writeFileAtomically(getIdentityFile(options), identity.getBytes(StandardCharsets.UTF_8));
    }
  }

  static Path getIdentityFile(NodeOptions options) {
    return options.dataDirectory().resolve("identity");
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
