package dev.fdrepair.formats.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.fdrepair.client.load.FileOrder;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.proto.ListedFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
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
 * The path of an input file, and the version that it had when it was listed.
 *
 * @param relativePath the file name, after any Hive partition directories below the input directory
 * @param version differs after the file has been modified or replaced
 * @param status the permissions, owner and link count, whose changes also set {@code changeTime}
 * @param isArgument whether the user named this file, and not its directory
 */
public record InputPath(
    Path path,
    Path relativePath,
    String version,
    String changeTime,
    String status,
    boolean isArgument) {
  private static final Pattern PARTITION_NAME = Pattern.compile("([^=]+)=(.*)");
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  private static final int MAX_BLANK_FILE_BYTES = 16;

  /** Returns {@code path}, or the table files in this directory and its partition directories. */
  public static List<InputPath> listFiles(Path path, Consumer<String> noticeListener) {
    List<InputPath> files = findFiles(path, noticeListener);
    if (files.isEmpty()) {
      throw createNoFilesError(path);
    }
    return files;
  }

  /** Like {@link #listFiles}, but {@code path} may be absent or have no table file. */
  public static List<InputPath> findFiles(Path path, Consumer<String> noticeListener) {
    if (Files.notExists(path)) {
      return List.of();
    }
    BasicFileAttributes attributes = readAttributes(path);
    if (attributes.isRegularFile()) {
      return List.of(readVersion(path, requireNonNull(path.getFileName()), true));
    }
    if (!attributes.isDirectory()) {
      throw FileErrors.createError(
          path, "expected a regular file, because input is read more than once");
    }
    TableLayouts.checkWithParents(path);
    return FileOrder.sortFiles(listDirectory(path, noticeListener), Path::toString).stream()
        .map(file -> readVersion(file, path.relativize(file), false))
        .toList();
  }

  public static FdRepairException createNoFilesError(Path path) {
    return FileErrors.createError(
        path,
        Files.notExists(path)
            ? "no such file or directory"
            : "the directory has no .csv, .tsv or .parquet file with content");
  }

  public static BasicFileAttributes readAttributes(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException failure) {
      throw FileErrors.createAccessError(path, failure);
    }
  }

  public static InputPath fromMessage(ListedFile file) {
    return new InputPath(
        Path.of(file.getPath()),
        Path.of(file.getRelativePath()),
        file.getVersion(),
        file.getChangeTime(),
        file.getStatus(),
        file.getIsArgument());
  }

  public ListedFile toMessage() {
    return ListedFile.newBuilder()
        .setPath(path.toString())
        .setRelativePath(relativePath.toString())
        .setVersion(version)
        .setChangeTime(changeTime)
        .setStatus(status)
        .setIsArgument(isArgument)
        .build();
  }

  /**
   * Throws INVALID_INPUT if the file has been modified, replaced or deleted since it was listed.
   */
  public void checkUnmodified() {
    InputPath current = readVersion(path, relativePath, isArgument);
    // A program can restore the modification time, as cp -p does, but not the change time.
    if (!current.version.equals(version)
        || (!current.changeTime.equals(changeTime) && current.status.equals(status))) {
      throw FileErrors.createError(path, "the file changed while it was being read");
    }
  }

  /** Returns the value of each partition column, from the outermost directory. */
  public Map<String, @Nullable String> parsePartitionValues() {
    return parseParentDirectories(relativePath);
  }

  /** Like {@link #parsePartitionValues}, but includes the input directory and those above it. */
  public Map<String, @Nullable String> parseAllPartitionValues() {
    return parseParentDirectories(path.toAbsolutePath().normalize());
  }

  private static Map<String, @Nullable String> parseParentDirectories(Path file) {
    Path parent = file.getParent();
    Matcher partition = PARTITION_NAME.matcher(parent == null ? "" : FileTypes.getFileName(parent));
    if (parent == null || !partition.matches()) {
      return new LinkedHashMap<>();
    }
    Map<String, @Nullable String> values = parseParentDirectories(parent);
    String value = decodePercents(partition.group(2));
    values.put(decodePercents(partition.group(1)), value.equals(NULL_PARTITION) ? null : value);
    return values;
  }

  private static InputPath readVersion(Path file, Path relativePath, boolean isArgument) {
    try {
      Map<String, Object> attributes =
          Files.readAttributes(file, "unix:ino,size,lastModifiedTime,ctime,mode,uid,gid,nlink");
      return new InputPath(
          file,
          relativePath,
          joinAttributes(attributes, "ino", "size", "lastModifiedTime"),
          joinAttributes(attributes, "ctime"),
          joinAttributes(attributes, "mode", "uid", "gid", "nlink"),
          isArgument);
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  private static String joinAttributes(Map<String, Object> attributes, String... names) {
    return Stream.of(names).map(name -> String.valueOf(attributes.get(name))).collect(joining(" "));
  }

  /** A plus sign, and a percent sign without two hexadecimal digits, are literal. */
  private static String decodePercents(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  private static List<Path> listDirectory(Path directory, Consumer<String> noticeListener) {
    List<Path> files = new ArrayList<>();
    for (Path entry : listVisibleEntries(directory)) {
      String name = FileTypes.getFileName(entry);
      boolean isPartitionName = PARTITION_NAME.matcher(name).matches();
      if (isTableFile(entry)) {
        checkDecodable(entry);
        // Spark writes a CSV file without a header for a partition without rows.
        if (!FileTypes.hasParquetExtension(entry) && isBlank(entry)) {
          noticeListener.accept(entry + ": skipped, because it is empty");
        } else {
          files.add(entry);
        }
      } else if (isPartitionName && readAttributes(entry).isDirectory()) {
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

  /**
   * Hive and Trino name their Parquet files without an extension. Spark's summaries, such as
   * _metadata, have the magic number but no rows.
   */
  private static boolean isTableFile(Path entry) {
    if (FileTypes.hasTableExtension(entry)) {
      return readAttributes(entry).isRegularFile();
    }
    return FileTypes.getFileName(entry).matches("[^._][^.]*")
        && !Files.notExists(entry)
        && readAttributes(entry).isRegularFile()
        && FileTypes.hasParquetMagicNumber(entry);
  }

  /** Whether the decompressed {@code file} has at most a byte order mark and a few blanks. */
  private static boolean isBlank(Path file) {
    try (InputStream bytes = TextFiles.openStream(file)) {
      return new String(bytes.readNBytes(MAX_BLANK_FILE_BYTES), UTF_8).matches("\uFEFF?\\s*")
          && bytes.read() < 0;
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  private static void checkDecodable(Path file) {
    if (file.toString().indexOf(TextFiles.REPLACEMENT_CHARACTER) >= 0) {
      throw FileErrors.createError(
          file,
          "the locale cannot decode this path; rename it, or set LC_ALL to a locale with its encoding");
    }
  }

  /** Omits hidden files, and the marker files such as _SUCCESS that data tools write. */
  private static List<Path> listVisibleEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> !FileTypes.getFileName(entry).matches("\\..*|_[A-Z]+"))
          .sorted()
          .toList();
    } catch (IOException failure) {
      throw FileErrors.createAccessError(directory, failure);
    }
  }
}
