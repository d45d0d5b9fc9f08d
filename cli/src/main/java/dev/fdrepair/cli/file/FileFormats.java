package dev.fdrepair.cli.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Chooses a file's format from its name or its magic number. */
public final class FileFormats {
  /** Parquet in which every column is a string. */
  public static final FileFormat PARQUET = new ParquetFormat(Long.MAX_VALUE);

  private static final List<String> TSV_EXTENSIONS = List.of(".tsv", ".tsv.gz");
  private static final List<String> CSV_EXTENSIONS = List.of(".csv", ".csv.gz", ".tsv", ".tsv.gz");
  private static final List<String> PARQUET_EXTENSIONS = List.of(".parquet", ".pq");

  /** PAR1, and the first byte of a page header or footer. */
  private static final String PARQUET_MAGIC_NUMBER = "5041523115";

  private static final Map<String, String> UNSUPPORTED_FORMATS_BY_MAGIC_NUMBER =
      Map.of(
          "504b0304",
          "ZIP or Excel",
          "d0cf11e0",
          "Excel",
          "28b52ffd",
          "zstd",
          "fd377a58",
          "xz",
          "425a683931",
          "bzip2");

  private FileFormats() {}

  /** Opens a file with the extension or magic number of Parquet as such, and any other as CSV. */
  static TableFile openFile(Path path, CsvOptions options) {
    UNSUPPORTED_FORMATS_BY_MAGIC_NUMBER.forEach((magicNumber, name) -> {
      if (hasMagicNumber(path, magicNumber)) {
        throw FileErrors.createError(
            path, "expected CSV, gzip-compressed CSV or Parquet, but the format is " + name);
      }
    });
    return hasParquetExtension(path) || hasParquetMagicNumber(path)
        ? ParquetFile.openFile(path)
        : new CsvFile(path, options, CsvFile.DEFAULT_SPLIT_BYTES);
  }

  static boolean hasMagicNumber(Path file, String hexDigits) {
    try (InputStream bytes = Files.newInputStream(file)) {
      return HexFormat.of().formatHex(bytes.readNBytes(hexDigits.length() / 2)).equals(hexDigits);
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  static boolean hasParquetMagicNumber(Path file) {
    return hasMagicNumber(file, PARQUET_MAGIC_NUMBER);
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
      return PARQUET;
    }
    if (!hasExtension(output, CSV_EXTENSIONS) && !(preferredFormat instanceof CsvFormat)) {
      return preferredFormat;
    }
    CsvFormat format = preferredFormat instanceof CsvFormat csv ? csv : CsvFormat.of(options);
    if (hasExtension(output, TSV_EXTENSIONS)) {
      format = format.withDelimiter(options.getDelimiter().orElse('\t'));
    }
    return format.withGzip(hasExtension(output, List.of(".gz")));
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
