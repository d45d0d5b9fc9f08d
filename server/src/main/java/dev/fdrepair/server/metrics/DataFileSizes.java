package dev.fdrepair.server.metrics;

import com.google.common.io.Files;
import dev.fdrepair.client.admin.proto.DiskUsage;
import java.io.File;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Measures a node's data directory. */
public final class DataFileSizes {
  private DataFileSizes() {}

  /** Blocks on the file system. */
  public static DiskUsage measureDirectory(Path directory) {
    Map<String, Long> bytesByExtension = new TreeMap<>();
    // Unlike Files.size, File.length tolerates files that the node deletes meanwhile.
    for (File file : Files.fileTraverser().breadthFirst(directory.toFile())) {
      if (file.isFile()) {
        String extension = Files.getFileExtension(file.getName());
        bytesByExtension.merge(extension.isEmpty() ? "other" : extension, file.length(), Long::sum);
      }
    }
    return DiskUsage.newBuilder().putAllBytesByExtension(bytesByExtension).build();
  }
}
