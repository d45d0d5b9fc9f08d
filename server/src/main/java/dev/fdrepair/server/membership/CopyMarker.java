package dev.fdrepair.server.membership;

import dev.fdrepair.core.env.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Shows that a data directory is a copy, which may lack writes that its original has acknowledged.
 * The name of the empty file {@code original-ID} has the id that the file system gave it, and a
 * copy of the file gets another. A snapshot of the whole file system keeps the id.
 */
record CopyMarker(Disk disk, Path dataDirectory) {
  private static final String PREFIX = "original-";

  boolean isCopy() {
    return listMarkers().stream()
        .anyMatch(file -> !findExpectedPath(file).orElse(file).equals(file));
  }

  /**
   * Called once all replicas have caught up. A new file is one that no earlier copy can overwrite.
   */
  void markOriginal() {
    if (disk.findFileId(dataDirectory).isEmpty()) {
      return;
    }
    listMarkers().forEach(disk::deleteRecursively);
    Path file = dataDirectory.resolve("original.tmp");
    disk.deleteRecursively(file);
    disk.createFile(file).close();
    disk.renameFile(file, findExpectedPath(file).orElseThrow());
  }

  private Optional<Path> findExpectedPath(Path file) {
    return disk.findFileId(file).map(id -> dataDirectory.resolve(PREFIX + id));
  }

  private List<Path> listMarkers() {
    return disk.listDirectory(dataDirectory).stream()
        .filter(name -> name.startsWith(PREFIX))
        .map(dataDirectory::resolve)
        .toList();
  }
}
