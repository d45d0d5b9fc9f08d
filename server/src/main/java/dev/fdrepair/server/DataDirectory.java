package dev.fdrepair.server;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Binds a data directory to one node of one cluster. The file {@code identity} holds one line:
 * {@code format 1 cluster ID node K}.
 */
final class DataDirectory {
  private static final int FORMAT_VERSION = 1;
  private static final Pattern IDENTITY =
      Pattern.compile("format \\d+ cluster \\P{Cntrl}+ node \\d+");

  private DataDirectory() {}

  /** Claims a new directory, and throws INVALID_INPUT if an existing one has another identity. */
  static void claimDirectory(Disk disk, NodeOptions options) {
    Path file = options.dataDirectory().resolve("identity");
    String expected =
        "format %d cluster %s node %d"
            .formatted(FORMAT_VERSION, options.config().clusterId(), options.getNodeId());
    if (!disk.exists(file)) {
      disk.createDirectories(options.dataDirectory());
      disk.writeFileAtomically(file, (expected + "\n").getBytes(StandardCharsets.UTF_8));
    }
    String actual = readIdentity(disk, file, expected);
    if (!actual.equals(expected)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the data directory %s belongs to \"%s\", but this is \"%s\""
              .formatted(options.dataDirectory(), actual, expected));
    }
  }

  /** A damaged file is not replaced, because the replicas beside it may be another cluster's. */
  private static String readIdentity(Disk disk, Path file, String expected) {
    String remedy =
        ". If the data directory belongs to \"%s\", delete that file and start the node again"
            .formatted(expected);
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
    if (!IDENTITY.matcher(identity).matches()) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "the identity file " + file + " is corrupt" + remedy);
    }
    return identity;
  }
}
