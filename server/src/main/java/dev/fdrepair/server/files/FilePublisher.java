package dev.fdrepair.server.files;

import dev.fdrepair.core.env.Disk;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Gives fsynced files their names, so that a name that exists counts as durable. Thread-safe.
 *
 * <p>After a failed fsync a rename stays visible without being durable, and a killed process can
 * neither undo it nor tell its successor. So a file gets its name only after a staged name, from
 * which {@link #publishStagedFiles} derives it, has been fsynced.
 */
record FilePublisher(FileContext context) {
  private static final String STAGED_SUFFIX = "~staged";

  /** Renames {@code source} to {@code name}. After a failure it may have a staged name. */
  void publishFile(Path source, String name) {
    Disk disk = context.disk();
    Path file = context.resolveName(name);
    String randomPart = HexFormat.of().toHexDigits(context.environment().random().nextLong());
    Path stagedFile = file.resolveSibling(name + "~" + randomPart + STAGED_SUFFIX);
    try (Disk.Directory directory = disk.openDirectory(context.directory())) {
      disk.renameFile(source, stagedFile);
      directory.sync();
      disk.renameFile(stagedFile, file);
      directory.sync();
    }
  }

  /** Completes the publications that a failure, a kill or a power loss has interrupted. */
  void publishStagedFiles() {
    for (String entry : context.disk().listDirectory(context.directory())) {
      if (entry.endsWith(STAGED_SUFFIX)) {
        String name = entry.substring(0, entry.indexOf('~'));
        if (!context.disk().exists(context.resolveName(name))) {
          publishFile(context.directory().resolve(entry), name);
        }
      }
    }
  }
}
