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

  private static final String TSV_EXTENSION = ".tsv";
  private static final List<String> CSV_EXTENSIONS = List.of(".csv", TSV_EXTENSION);
  private static final List<String> PARQUET_EXTENSIONS = List.of(".parquet", ".pq");

  private FileFormats() {}

  /** Opens a Parquet file, or a CSV file if {@code path} has any other extension. */
  static TableFile openFile(Path path, CsvOptions options) {
    return hasParquetExtension(path)
        ? new ParquetFile(path)
        : new CsvFile(path, options, CsvFile.DEFAULT_SPLIT_BYTES);
  }

  public static boolean hasParquetExtension(Path path) {
    return hasExtension(path, PARQUET_EXTENSIONS);
  }

  static boolean hasTableExtension(Path path) {
    return hasExtension(path, CSV_EXTENSIONS) || hasExtension(path, PARQUET_EXTENSIONS);
  }

  /** Returns the format that the extension of {@code output} names, or else CSV. */
  public static FileFormat chooseFormat(Path output, CsvOptions options) {
    return chooseFormat(output, options.getOutputFormat(), options);
  }

  /** Returns {@code preferredFormat}, unless the extension of {@code output} names another type. */
  public static FileFormat chooseFormat(
      Path output, FileFormat preferredFormat, CsvOptions options) {
    if (hasParquetExtension(output)) {
      return preferredFormat instanceof ParquetFormat ? preferredFormat : PARQUET;
    }
    if (!hasExtension(output, CSV_EXTENSIONS)) {
      return preferredFormat;
    }
    CsvFormat format = preferredFormat instanceof CsvFormat csv ? csv : CsvFormat.of(options);
    return hasExtension(output, List.of(TSV_EXTENSION))
        ? format.withDelimiter(options.delimiter().orElse('\t'))
        : format;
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
