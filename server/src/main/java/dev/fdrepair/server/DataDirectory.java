package dev.fdrepair.server;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * Binds a data directory to one node of one cluster. The file {@code identity} holds one line:
 * {@code format 1 cluster ID node K}.
 */
final class DataDirectory {
  private static final int FORMAT_VERSION = 1;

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
    String actual = new String(disk.readFile(file), StandardCharsets.UTF_8).strip();
    if (!actual.equals(expected)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the data directory %s belongs to \"%s\", but this is \"%s\""
              .formatted(options.dataDirectory(), actual, expected));
    }
  }
}
