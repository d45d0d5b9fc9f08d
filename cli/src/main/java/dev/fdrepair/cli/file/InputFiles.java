package dev.fdrepair.cli.file;

import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.load.ReorderingSink;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The files that a list of paths names, as one row source. All files have the same columns in any
 * order and letter case. Rows have the first file's column order.
 */
public final class InputFiles implements RowSource {
  private final List<TableFile> files = new ArrayList<>();
  private final List<FileSplit> splits = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();

  /** For each file, the index in the first file of each of its columns. */
  private final List<List<Integer>> columnMappings;

  private final List<Instant> modificationTimes;

  /** Reads the header of each file in {@code paths}, and of the table files in each directory. */
  public InputFiles(List<Path> paths, CsvOptions options) {
    for (Path path : paths) {
      for (Path file : listFiles(path, notices::add)) {
        files.add(FileFormats.openFile(file, options));
        notices.addAll(files.getLast().getNotices());
        for (int split = 0; split < files.getLast().getSplitCount(); split++) {
          splits.add(new FileSplit(files.size() - 1, split));
        }
      }
    }
    columnMappings =
        files.stream()
            .map(file ->
                ColumnNames.resolvePermutation(
                    getColumnNames(), file.getColumnNames(), file.describeHeader()))
            .toList();
    modificationTimes = files.stream().map(InputFiles::readModificationTime).toList();
  }

  /** Throws INVALID_INPUT if a file has been modified since its header was read. */
  public void checkUnmodified() {
    for (int index = 0; index < files.size(); index++) {
      if (!readModificationTime(files.get(index)).equals(modificationTimes.get(index))) {
        throw FileErrors.createError(
            files.get(index).getPath(), "the file changed while it was being read");
      }
    }
  }

  public long getByteCount() {
    return files.stream().mapToLong(file -> file.getPath().toFile().length()).sum();
  }

  public List<TableFile> getFiles() {
    return Collections.unmodifiableList(files);
  }

  /** Returns what was skipped or inferred that the user should know. */
  public List<String> getNotices() {
    return Collections.unmodifiableList(notices);
  }

  /** Returns the index in {@link #getFiles} of the file that holds {@code split}. */
  public int getFileIndex(int split) {
    return splits.get(split).fileIndex();
  }

  /** Returns the index in {@link #getColumnNames} of each column of a file. */
  public List<Integer> getColumnMapping(int fileIndex) {
    return columnMappings.get(fileIndex);
  }

  @Override
  public List<String> getColumnNames() {
    return files.getFirst().getColumnNames();
  }

  @Override
  public int getSplitCount() {
    return splits.size();
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    int fileIndex = getFileIndex(split);
    files
        .get(fileIndex)
        .readSplit(
            splits.get(split).splitInFile(), new ReorderingSink(getColumnMapping(fileIndex), sink));
  }

  @Override
  public long estimateHeapBytes(int split) {
    return files.get(getFileIndex(split)).estimateHeapBytes(splits.get(split).splitInFile());
  }

  @Override
  public String describePosition(int split, long position) {
    return files
        .get(getFileIndex(split))
        .describePosition(splits.get(split).splitInFile(), position);
  }

  @Override
  public String describeHeader() {
    return files.getFirst().describeHeader();
  }

  private static Instant readModificationTime(TableFile file) {
    try {
      return Files.getLastModifiedTime(file.getPath()).toInstant();
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file.getPath(), failure);
    }
  }

  private static List<Path> listFiles(Path path, Consumer<String> noticeListener) {
    if (Files.isRegularFile(path)) {
      return List.of(path);
    }
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw FileErrors.createError(
          path, "expected a regular file, because input is read more than once");
    }
    List<Path> tableFiles = new ArrayList<>();
    for (Path entry : listVisibleEntries(path)) {
      if (Files.isRegularFile(entry) && FileFormats.hasTableExtension(entry)) {
        tableFiles.add(entry);
      } else {
        noticeListener.accept(entry + ": skipped, because it is not a .csv, .tsv or .parquet file");
      }
    }
    if (tableFiles.isEmpty()) {
      throw FileErrors.createError(path, "the directory has no .csv, .tsv or .parquet file");
    }
    return tableFiles;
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

  private record FileSplit(int fileIndex, int splitInFile) {}
}
