package dev.fdrepair.cli.file;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Chooses a file's format from its name. */
public final class FileFormats {
  /** Parquet in which every column is a string. */
  public static final FileFormat PARQUET = ParquetFormat.ALL_STRINGS;

  private static final List<String> CSV_EXTENSIONS = List.of(".csv", ".tsv");
  private static final List<String> PARQUET_EXTENSIONS = List.of(".parquet", ".pq");

  private FileFormats() {}

  /** Opens a Parquet file, or a CSV file if {@code path} has any other extension. */
  static TableFile openFile(Path path, CsvOptions options) {
    return hasExtension(path, PARQUET_EXTENSIONS)
        ? new ParquetFile(path)
        : new CsvFile(path, options, CsvFile.DEFAULT_SPLIT_BYTES);
  }

  public static boolean hasParquetExtension(Path path) {
    return hasExtension(path, PARQUET_EXTENSIONS);
  }

  static boolean hasTableExtension(Path path) {
    return hasExtension(path, CSV_EXTENSIONS) || hasExtension(path, PARQUET_EXTENSIONS);
  }

  /**
   * Returns {@code preferredFormat}, unless the extension of {@code output} names the other type.
   */
  public static FileFormat chooseFormat(
      Path output, FileFormat preferredFormat, CsvOptions options) {
    if (preferredFormat instanceof ParquetFormat) {
      return hasExtension(output, CSV_EXTENSIONS) ? options.getOutputFormat() : preferredFormat;
    }
    return hasExtension(output, PARQUET_EXTENSIONS) ? PARQUET : preferredFormat;
  }

  /** Whether {@code output} is a directory, or does not exist and has no extension. */
  public static boolean isDirectoryOutput(Path output) {
    return Files.exists(output) ? Files.isDirectory(output) : !getFileName(output).contains(".");
  }

  public static String getFileName(Path path) {
    return Objects.toString(path.getFileName(), "");
  }

  private static boolean hasExtension(Path path, List<String> extensions) {
    return extensions.stream().anyMatch(getFileName(path).toLowerCase(Locale.ROOT)::endsWith);
  }
}
