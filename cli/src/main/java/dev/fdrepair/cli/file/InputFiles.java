package dev.fdrepair.cli.file;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.load.ReorderingSink;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * The files that a list of paths names, as one row source. All files have the same columns in any
 * order and letter case. Rows have the first file's column order, followed by its Hive partition
 * columns.
 */
public final class InputFiles implements RowSource {
  private final List<TableFile> files = new ArrayList<>();
  private final List<InputPath> inputPaths = new ArrayList<>();

  /** For each file, the values of the partition columns that it does not store. */
  private final List<Map<String, @Nullable String>> partitionValues = new ArrayList<>();

  private final List<FileSplit> splits = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();

  /** For each file, the index in the first file of each of its columns. */
  private final List<List<Integer>> columnMappings;

  private final List<Instant> modificationTimes;

  /** Reads the header of each file in {@code paths}, and of the table files in each directory. */
  public InputFiles(List<Path> paths, CsvOptions options) {
    for (Path path : paths) {
      for (InputPath inputPath : InputPath.listFiles(path, notices::add)) {
        inputPaths.add(inputPath);
        files.add(FileFormats.openFile(inputPath.path(), options));
        var storedColumns = new ColumnMatcher(files.getLast().getColumnNames());
        partitionValues.add(inputPath.parsePartitionValues());
        partitionValues
            .getLast()
            .keySet()
            .removeIf(name -> !storedColumns.findMatches(name).isEmpty());
        notices.addAll(files.getLast().getNotices());
        for (int split = 0; split < files.getLast().getSplitCount(); split++) {
          splits.add(new FileSplit(files.size() - 1, split));
        }
      }
    }
    columnMappings =
        IntStream.range(0, files.size())
            .mapToObj(index ->
                ColumnNames.resolvePermutation(
                    getColumnNames(), listColumnNames(index), files.get(index).describeHeader()))
            .toList();
    unifyParquetTypes();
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

  /**
   * Returns the index in {@link #getColumnNames} of each stored and then partition column of a
   * file.
   */
  public List<Integer> getColumnMapping(int fileIndex) {
    return columnMappings.get(fileIndex);
  }

  /** Returns the name of a file, after its partition directories. */
  public Path getRelativePath(int fileIndex) {
    return inputPaths.get(fileIndex).relativePath();
  }

  /** Returns the indexes of the columns that the directories of a file name. */
  public List<Integer> getPartitionColumns(int fileIndex) {
    return ColumnNames.resolveColumns(
        getColumnNames(),
        List.copyOf(inputPaths.get(fileIndex).parsePartitionValues().keySet()),
        files.get(fileIndex).describeHeader());
  }

  @Override
  public List<String> getColumnNames() {
    return listColumnNames(0);
  }

  @Override
  public int getSplitCount() {
    return splits.size();
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    int fileIndex = getFileIndex(split);
    var reorderingSink = new ReorderingSink(getColumnMapping(fileIndex), sink);
    files
        .get(fileIndex)
        .readSplit(
            splits.get(split).splitInFile(), appendPartitionValues(fileIndex, reorderingSink));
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

  private List<String> listColumnNames(int fileIndex) {
    return Stream.concat(
            files.get(fileIndex).getColumnNames().stream(),
            partitionValues.get(fileIndex).keySet().stream())
        .toList();
  }

  private RowSink appendPartitionValues(int fileIndex, RowSink sink) {
    List<@Nullable Value> values = new ArrayList<>();
    partitionValues.get(fileIndex).forEach((_, text) -> values.add(Value.ofNullable(text)));
    if (values.isEmpty()) {
      return sink;
    }
    var row = new RowBuilder(getColumnMapping(fileIndex).size());
    return (buffer, offsets, lengths, position) -> {
      for (int cell = 0; cell < lengths.length; cell++) {
        row.addCell(buffer, offsets[cell], lengths[cell]);
      }
      for (Value value : values) {
        row.addCell(value);
      }
      row.emitRow(sink, position);
    };
  }

  private void unifyParquetTypes() {
    boolean haveSameArrowSchema =
        ParquetFile.haveSameArrowSchema(Iterables.filter(files, ParquetFile.class));
    ListMultimap<Integer, Type> typesByColumn = ArrayListMultimap.create();
    ListMultimap<Integer, Field> arrowFieldsByColumn = ArrayListMultimap.create();
    for (int index = 0; index < files.size(); index++) {
      if (files.get(index) instanceof ParquetFile file) {
        for (int field = 0; field < file.getColumnNames().size(); field++) {
          int column = getColumnMapping(index).get(field);
          typesByColumn.put(column, file.getType(field));
          if (!haveSameArrowSchema) {
            file.findArrowField(field).ifPresent(arrowFieldsByColumn.get(column)::add);
          }
        }
      }
    }
    List<ParquetColumnTypes> columnTypes =
        getColumnMapping(0).stream()
            .map(column ->
                ParquetColumnTypes.of(typesByColumn.get(column))
                    .withArrowFields(arrowFieldsByColumn.get(column)))
            .toList();
    for (int index = 0; index < files.size(); index++) {
      if (files.get(index) instanceof ParquetFile file) {
        files.set(
            index,
            file.withColumnTypes(getColumnMapping(index).stream().map(columnTypes::get).toList()));
      }
    }
  }

  private record FileSplit(int fileIndex, int splitInFile) {}
}
