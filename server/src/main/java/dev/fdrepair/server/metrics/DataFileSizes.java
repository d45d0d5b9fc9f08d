package dev.fdrepair.server.metrics;

import com.google.common.io.Files;
import dev.fdrepair.client.admin.proto.DiskUsage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Measures a node's data directory. */
public final class DataFileSizes {
  private DataFileSizes() {}

  /** Counts a file with several hard links once. Blocks on the file system. */
  public static DiskUsage measureDirectory(Path directory) {
    Map<String, Long> bytesByExtension = new TreeMap<>();
    Set<Object> fileKeys = new HashSet<>();
    // Unlike Files.walk, this traversal tolerates files that the node deletes meanwhile.
    for (File file : Files.fileTraverser().breadthFirst(directory.toFile())) {
      try {
        BasicFileAttributes attributes =
            java.nio.file.Files.readAttributes(file.toPath(), BasicFileAttributes.class);
        if (attributes.isRegularFile() && fileKeys.add(attributes.fileKey())) {
          String extension = Files.getFileExtension(file.getName());
          bytesByExtension.merge(
              extension.isEmpty() ? "other" : extension, attributes.size(), Long::sum);
        }
      } catch (IOException _) {
        // The file has been deleted.
      }
    }
    return DiskUsage.newBuilder().putAllBytesByExtension(bytesByExtension).build();
  }
}
