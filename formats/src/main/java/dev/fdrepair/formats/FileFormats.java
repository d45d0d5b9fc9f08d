package dev.fdrepair.formats;

import dev.fdrepair.formats.csv.CsvFile;
import dev.fdrepair.formats.csv.CsvFormat;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.FileTypes;
import dev.fdrepair.formats.io.TableFile;
import dev.fdrepair.formats.parquet.ParquetFile;
import dev.fdrepair.formats.parquet.ParquetFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Chooses a file's format from its name or its magic number. */
public final class FileFormats {
  /** Parquet in which every column is a string. */
  public static final FileFormat PARQUET = ParquetFormat.ALL_STRINGS;

  private static final List<String> TSV_EXTENSIONS = List.of(".tsv", ".tsv.gz");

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
  public static TableFile openFile(Path path, CsvOptions options) {
    UNSUPPORTED_FORMATS_BY_MAGIC_NUMBER.forEach((magicNumber, name) -> {
      if (FileTypes.hasMagicNumber(path, magicNumber)) {
        throw FileErrors.createError(
            path, "expected CSV, gzip-compressed CSV or Parquet, but the format is " + name);
      }
    });
    return FileTypes.hasParquetExtension(path) || FileTypes.hasParquetMagicNumber(path)
        ? ParquetFile.openFile(path)
        : new CsvFile(path, options, CsvFile.DEFAULT_SPLIT_BYTES);
  }

  /** Returns the format that the extension of {@code output} names, or else CSV. */
  public static FileFormat chooseFormat(Path output, CsvOptions options) {
    return chooseFormat(output, options.getOutputFormat(), options);
  }

  /** Returns {@code preferredFormat}, unless the extension of {@code output} names another type. */
  public static FileFormat chooseFormat(
      Path output, FileFormat preferredFormat, CsvOptions options) {
    if (FileTypes.hasParquetExtension(output)) {
      return PARQUET;
    }
    if (!FileTypes.hasCsvExtension(output) && !(preferredFormat instanceof CsvFormat)) {
      return preferredFormat;
    }
    CsvFormat format = preferredFormat instanceof CsvFormat csv ? csv : CsvFormat.of(options);
    if (FileTypes.hasExtension(output, TSV_EXTENSIONS)) {
      format = format.withDelimiter(options.getDelimiter().orElse('\t'));
    }
    return format.withGzip(FileTypes.hasExtension(output, List.of(".gz")));
  }

  /** Whether {@code output} is a directory, or does not exist and has no extension. */
  public static boolean isDirectoryOutput(Path output) {
    return Files.exists(output)
        ? Files.isDirectory(output)
        : !FileTypes.getFileName(output).contains(".");
  }
}
