package dev.fdrepair.formats.io;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Recognizes the type of a file by its extension or its magic number. */
public final class FileTypes {
  private static final List<String> CSV_EXTENSIONS = List.of(".csv", ".csv.gz", ".tsv", ".tsv.gz");
  private static final List<String> PARQUET_EXTENSIONS = List.of(".parquet", ".pq");

  /** PAR1, and the first byte of a page header or footer. */
  private static final String PARQUET_MAGIC_NUMBER = "5041523115";

  private FileTypes() {}

  public static boolean hasMagicNumber(Path file, String hexDigits) {
    try (InputStream bytes = Files.newInputStream(file)) {
      return HexFormat.of().formatHex(bytes.readNBytes(hexDigits.length() / 2)).equals(hexDigits);
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  public static boolean hasParquetMagicNumber(Path file) {
    return hasMagicNumber(file, PARQUET_MAGIC_NUMBER);
  }

  public static boolean hasParquetExtension(Path path) {
    return hasExtension(path, PARQUET_EXTENSIONS);
  }

  public static boolean hasCsvExtension(Path path) {
    return hasExtension(path, CSV_EXTENSIONS);
  }

  static boolean hasTableExtension(Path path) {
    return hasExtension(path, CSV_EXTENSIONS) || hasExtension(path, PARQUET_EXTENSIONS);
  }

  public static String getFileName(Path path) {
    return Objects.toString(path.getFileName(), "");
  }

  public static boolean hasExtension(Path path, List<String> extensions) {
    return extensions.stream().anyMatch(getFileName(path).toLowerCase(Locale.ROOT)::endsWith);
  }
}
