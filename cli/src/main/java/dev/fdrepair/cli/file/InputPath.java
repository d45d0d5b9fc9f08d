package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The path of an input file.
 *
 * @param relativePath the file name, after any Hive partition directories below the input directory
 */
record InputPath(Path path, Path relativePath) {
  private static final Pattern PARTITION_NAME = Pattern.compile("([^=]+)=(.*)");
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  /** Returns {@code path}, or the table files in this directory and its partition directories. */
  static List<InputPath> listFiles(Path path, Consumer<String> noticeListener) {
    if (Files.isRegularFile(path)) {
      return List.of(new InputPath(path, Path.of(FileFormats.getFileName(path))));
    }
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw FileErrors.createError(
          path, "expected a regular file, because input is read more than once");
    }
    TableLayouts.checkWithParents(path);
    List<Path> files = listDirectory(path, noticeListener);
    if (files.isEmpty()) {
      throw FileErrors.createError(
          path, "the directory has no .csv, .tsv or .parquet file with content");
    }
    return files.stream().map(file -> new InputPath(file, path.relativize(file))).toList();
  }

  /** Returns the value of each partition column, from the outermost directory. */
  Map<String, @Nullable String> parsePartitionValues() {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    for (int index = 0; index < relativePath.getNameCount() - 1; index++) {
      Matcher partition = PARTITION_NAME.matcher(relativePath.getName(index).toString());
      if (partition.matches()) {
        String value = decodePercents(partition.group(2));
        values.put(decodePercents(partition.group(1)), value.equals(NULL_PARTITION) ? null : value);
      }
    }
    return values;
  }

  /** A plus sign, and a percent sign without two hexadecimal digits, are literal. */
  private static String decodePercents(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  private static List<Path> listDirectory(Path directory, Consumer<String> noticeListener) {
    List<Path> files = new ArrayList<>();
    for (Path entry : listVisibleEntries(directory)) {
      if (Files.isRegularFile(entry) && FileFormats.hasTableExtension(entry)) {
        // Spark writes a CSV file without a header for a partition without rows.
        if (entry.toFile().length() == 0 && !FileFormats.hasParquetExtension(entry)) {
          noticeListener.accept(entry + ": skipped, because it is empty");
        } else {
          files.add(entry);
        }
      } else if (Files.isDirectory(entry)
          && PARTITION_NAME.matcher(FileFormats.getFileName(entry)).matches()) {
        TableLayouts.checkDirectory(entry);
        files.addAll(listDirectory(entry, noticeListener));
      } else {
        noticeListener.accept(
            entry
                + ": skipped, because it is not a .csv, .tsv or .parquet file or a COLUMN=VALUE directory");
      }
    }
    return files;
  }

  /** Omits hidden files, and the marker files such as _SUCCESS that data tools write. */
  private static List<Path> listVisibleEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> !FileFormats.getFileName(entry).matches("\\..*|_[A-Z]+"))
          .sorted()
          .toList();
    } catch (IOException failure) {
      throw FileErrors.createAccessError(directory, failure);
    }
  }
}
