package dev.fdrepair.formats.io;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Recognizes the table formats whose directories keep superseded data files. */
public final class TableLayouts {
  private record Layout(String name, String metadataDirectory, String filePattern) {}

  private static final List<Layout> LAYOUTS =
      List.of(
          new Layout("a Delta", "", "_delta_log"),
          new Layout("a Hudi", "", ".hoodie*"),
          new Layout("an Iceberg", "metadata", "*.metadata.json*"));

  private TableLayouts() {}

  /** Throws INVALID_INPUT if {@code directory} is such a table, or a partition of one. */
  public static void checkWithParents(Path directory) {
    try {
      for (Path current = directory.toRealPath(); current != null; current = current.getParent()) {
        checkDirectory(current);
        if (!canBeWithinTable(current)) {
          return;
        }
      }
    } catch (IOException failure) {
      throw FileErrors.createAccessError(directory, failure);
    }
  }

  /** Whether the parent of {@code directory} can be such a table, or a partition of one. */
  public static boolean canBeWithinTable(Path directory) {
    return FileTypes.getFileName(directory).matches("data|[^=]+=.*");
  }

  /** Returns how the paths of the metadata start, relative to a table's directory. */
  public static List<String> listMetadataPrefixes() {
    return LAYOUTS.stream()
        .map(layout ->
            layout.metadataDirectory().isEmpty()
                ? layout.filePattern().replace("*", "")
                : layout.metadataDirectory() + "/")
        .toList();
  }

  /** Throws INVALID_INPUT if {@code directory} has the metadata of such a table. */
  static void checkDirectory(Path directory) {
    for (Layout layout : LAYOUTS) {
      if (hasEntry(directory.resolve(layout.metadataDirectory()), layout.filePattern())) {
        throw FileErrors.createError(
            directory,
            "the files of %s table include deleted and superseded rows; export it to Parquet first"
                .formatted(layout.name()));
      }
    }
  }

  private static boolean hasEntry(Path directory, String pattern) {
    if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
      return false;
    }
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, pattern)) {
      return entries.iterator().hasNext();
    } catch (IOException failure) {
      throw FileErrors.createAccessError(directory, failure);
    }
  }
}
