package dev.fdrepair.formats;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.load.BadRowListener;
import dev.fdrepair.client.load.ColumnNames;
import dev.fdrepair.client.load.ReorderingSink;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.proto.SourceFile;
import dev.fdrepair.core.ColumnMatcher;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.InputPath;
import dev.fdrepair.formats.io.TableFile;
import dev.fdrepair.formats.io.TableLayouts;
import dev.fdrepair.formats.parquet.NestedTypes;
import dev.fdrepair.formats.parquet.ParquetColumnTypes;
import dev.fdrepair.formats.parquet.ParquetFile;
import dev.fdrepair.formats.proto.FileListing;
import dev.fdrepair.formats.proto.NestedProperty;
import dev.fdrepair.formats.proto.ReadReport;
import dev.fdrepair.formats.proto.StoredTypes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * The files that a list of paths names, as one row source. Unless {@link CsvOptions#UNION_COLUMNS}
 * is set, all files have the same columns in any order and letter case. Rows have the first file's
 * column order, followed by its Hive partition columns and then by the further columns of other
 * files.
 */
public final class InputFiles implements RowSource {
  private static final Pattern DMS_FULL_LOAD_NAME = Pattern.compile("LOAD\\p{XDigit}{8}\\..+");

  /** AWS DMS names its change files after their time, so they precede its full load by name. */
  public static final Comparator<Path> DMS_FULL_LOAD_FIRST =
      Comparator.comparing(
          path -> !DMS_FULL_LOAD_NAME.matcher(path.getFileName().toString()).matches());

  private final List<TableFile> files = new ArrayList<>();
  private final List<InputPath> inputPaths;
  private final CsvOptions options;

  /** For each file, the values of the partition columns that it does not store. */
  private final List<Map<String, @Nullable String>> partitionValues = new ArrayList<>();

  private final List<FileSplit> splits = new ArrayList<>();
  private final Set<String> notices = new LinkedHashSet<>();

  private final List<String> columnNames;

  /** For each file, the index in {@link #columnNames} of each of its columns. */
  private final List<List<Integer>> columnMappings;

  /** Reads the header of each file in {@code paths}, and of the table files in each directory. */
  public InputFiles(List<Path> paths, CsvOptions options) {
    this(
        noticeListener ->
            paths.stream()
                .flatMap(path -> InputPath.listFiles(path, noticeListener).stream())
                .toList(),
        options,
        List.of());
    new ExportParts(Lists.transform(inputPaths, InputPath::path))
        .describeMissingParts()
        .ifPresent(this::reportMissingParts);
  }

  /** Only a user who names the files has chosen the parts. */
  private void reportMissingParts(String description) {
    if (!inputPaths.stream().allMatch(InputPath::isArgument)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          description
              + "; repeat the export, or to read only these parts, name the files and not their directory");
    }
    notices.add(description);
  }

  /**
   * Reads the headers of the files that {@code fileLister} returns when given a listener for
   * notices.
   *
   * @param otherTypes empty, or each column's types in the files that other nodes load
   */
  public InputFiles(
      Function<Consumer<String>, List<InputPath>> fileLister,
      CsvOptions options,
      List<StoredTypes> otherTypes) {
    this.options = options;
    inputPaths =
        fileLister.apply(notices::add).stream()
            .sorted(Comparator.comparing(InputPath::path, DMS_FULL_LOAD_FIRST))
            .toList();
    var tableColumns = new ColumnMatcher(options.getTableColumns());
    for (InputPath inputPath : inputPaths) {
      inputPath.checkUnmodified();
      TableFile file = FileFormats.openFile(inputPath.path(), options);
      files.add(file);
      partitionValues.add(selectPartitionValues(inputPath, file, tableColumns, notices::add));
      notices.addAll(file.getNotices());
      for (int split = 0; split < file.getSplitCount(); split++) {
        splits.add(new FileSplit(files.size() - 1, split));
      }
    }
    boolean isUnion = options.hasOption(CsvOptions.UNION_COLUMNS);
    columnNames =
        IntStream.range(0, isUnion ? files.size() : 1)
            .mapToObj(this::listColumnNames)
            .reduce(ColumnNames::appendMissingNames)
            .orElseThrow();
    columnMappings =
        IntStream.range(0, files.size())
            .mapToObj(index ->
                isUnion
                    ? ColumnNames.resolveColumns(
                        columnNames, listColumnNames(index), files.get(index).describeHeader())
                    : ColumnNames.resolvePermutation(
                        columnNames, listColumnNames(index), files.get(index).describeHeader()))
            .toList();
    unifyParquetTypes(otherTypes);
    if (files.size() > 1) {
      // A shell pattern passes the files of such a table without their directory.
      files.stream()
          .filter(ParquetFile.class::isInstance)
          .map(file -> requireNonNull(file.getPath().toAbsolutePath().getParent()))
          .distinct()
          .forEach(TableLayouts::checkWithParents);
    }
  }

  /** Returns the files that an input of {@code path} has, without reading their headers. */
  public static List<Path> listPaths(Path path) {
    return InputPath.findFiles(path, _ -> {}).stream().map(InputPath::path).toList();
  }

  /** Throws INVALID_INPUT if a file has been modified since it was listed. */
  public void checkUnmodified() {
    inputPaths.forEach(InputPath::checkUnmodified);
  }

  /** Returns a serialized {@link ReadReport}. */
  @Override
  public ByteString finishReading() {
    checkUnmodified();
    ReadReport.Builder report = ReadReport.newBuilder();
    files.forEach(file ->
        report.addAllNotices(file.getRowNotices()).mergeEscapeEvidence(file.getEscapeEvidence()));
    return report.build().toByteString();
  }

  CsvOptions getOptions() {
    return options;
  }

  /** Opens the same versions of the same files with {@code newOptions}. */
  InputFiles withOptions(CsvOptions newOptions) {
    var copy = new InputFiles(_ -> inputPaths, newOptions, List.of());
    for (int index = 0; index < files.size(); index++) {
      if (files.get(index) instanceof ParquetFile file) {
        copy.files.set(index, file);
      }
    }
    return copy;
  }

  /**
   * From now on, reads the floats of a column that also has other numeric types as the doubles that
   * they are in a merged Parquet file, except in {@code excludedColumns}.
   */
  public void widenFloats(Set<Integer> excludedColumns) {
    for (int index = 0; index < files.size(); index++) {
      if (files.get(index) instanceof ParquetFile file) {
        List<Integer> columns = getColumnMapping(index);
        files.set(
            index, file.withWidenedFloats(field -> !excludedColumns.contains(columns.get(field))));
      }
    }
  }

  public FileListing createListing() {
    return FileListing.newBuilder()
        .addAllFiles(Lists.transform(inputPaths, InputPath::toMessage))
        .setSplitCount(getSplitCount())
        .addAllColumnNames(getColumnNames())
        .addAllColumnTypes(
            Lists.transform(collectParquetTypes(true), ParquetColumnTypes::toMessage))
        .setHeaderLocation(describeHeader())
        .addAllNotices(notices)
        .build();
  }

  public long getByteCount() {
    return files.stream().mapToLong(file -> InputPath.readAttributes(file.getPath()).size()).sum();
  }

  public List<TableFile> getFiles() {
    return Collections.unmodifiableList(files);
  }

  /** Returns what was skipped or inferred that the user should know. */
  public List<String> getNotices() {
    return List.copyOf(notices);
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
    return columnNames;
  }

  @Override
  public int getSplitCount() {
    return splits.size();
  }

  @Override
  public List<SourceFile> listFiles() {
    List<SourceFile> sourceFiles = new ArrayList<>();
    int firstSplit = 0;
    int columnCount = 0;
    for (int index = 0; index < files.size(); index++) {
      TableFile file = files.get(index);
      int newColumnCount = Math.max(columnCount, Collections.max(getColumnMapping(index)) + 1);
      sourceFiles.add(
          SourceFile.newBuilder()
              .setName(file.getPath().toString())
              .setFirstSplit(firstSplit)
              .setColumnCount(getColumnMapping(index).size())
              .addAllNewColumnNames(columnNames.subList(columnCount, newColumnCount))
              .setHeaderLocation(newColumnCount > columnCount ? file.describeHeader() : "")
              .setRelativeNameLength(
                  inputPaths.get(index).isArgument()
                      ? 0
                      : getRelativePath(index).toString().length())
              .addAllMissingColumns(listMissingColumns(index))
              .build());
      firstSplit += file.getSplitCount();
      columnCount = newColumnCount;
    }
    return sourceFiles;
  }

  private List<Integer> listMissingColumns(int fileIndex) {
    Set<Integer> columns = Set.copyOf(getColumnMapping(fileIndex));
    return IntStream.range(0, columnNames.size())
        .filter(column -> !columns.contains(column))
        .boxed()
        .toList();
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    readSplit(
        split,
        sink,
        (position, cause, _) -> {
          throw FileErrors.createError(describePosition(split, position), cause);
        });
  }

  @Override
  public void readSplit(int split, RowSink sink, BadRowListener badRows) {
    int fileIndex = getFileIndex(split);
    List<Integer> mapping = getColumnMapping(fileIndex);
    RowSink reorderingSink =
        mapping.size() == columnNames.size() && Ordering.natural().isStrictlyOrdered(mapping)
            ? sink
            : new ReorderingSink(mapping, columnNames.size(), sink);
    try {
      files
          .get(fileIndex)
          .readSplit(
              splits.get(split).splitInFile(),
              appendPartitionValues(fileIndex, reorderingSink),
              badRows);
    } catch (FdRepairException failure) {
      // A change of the file is the likely cause of a malformed row.
      inputPaths.get(fileIndex).checkUnmodified();
      throw failure;
    }
    inputPaths.get(fileIndex).checkUnmodified();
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

  /**
   * Returns the partition values that {@code file} does not store. The input directory and those
   * above it count only if they name one of {@code tableColumns}. Those above a file argument never
   * count.
   */
  private static Map<String, @Nullable String> selectPartitionValues(
      InputPath inputPath,
      TableFile file,
      ColumnMatcher tableColumns,
      Consumer<String> noticeListener) {
    var storedColumns = new ColumnMatcher(file.getColumnNames());
    Map<String, @Nullable String> values = inputPath.parseAllPartitionValues();
    values.keySet().removeIf(name -> !storedColumns.findMatches(name).isEmpty());
    for (String name :
        List.copyOf(Sets.difference(values.keySet(), inputPath.parsePartitionValues().keySet()))) {
      if (inputPath.isArgument() || tableColumns.findMatches(name).isEmpty()) {
        values.remove(name);
        noticeListener.accept(
            "the directory %s=... is not read as a column, because it is not below PATH"
                .formatted(name));
      } else {
        noticeListener.accept(
            "reading the column \"%s\" from the name of the partition directory".formatted(name));
      }
    }
    return values;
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

  private List<ParquetColumnTypes> collectParquetTypes(boolean includesArrowFields) {
    ListMultimap<Integer, Type> typesByColumn = ArrayListMultimap.create();
    ListMultimap<Integer, Field> arrowFieldsByColumn = ArrayListMultimap.create();
    ListMultimap<Integer, NestedProperty> propertiesByColumn = ArrayListMultimap.create();
    for (int index = 0; index < files.size(); index++) {
      if (files.get(index) instanceof ParquetFile file) {
        for (int field = 0; field < file.getColumnNames().size(); field++) {
          int column = getColumnMapping(index).get(field);
          typesByColumn.put(column, file.getType(field));
          Optional<Field> arrowField =
              includesArrowFields && file.canHaveDurations(field)
                  ? file.findArrowField(field)
                  : Optional.empty();
          arrowField.ifPresent(arrowFieldsByColumn.get(column)::add);
          propertiesByColumn.putAll(
              column, NestedTypes.listProperties(file.getPath(), file.getType(field), arrowField));
        }
      }
    }
    return IntStream.range(0, columnNames.size())
        .mapToObj(column ->
            ParquetColumnTypes.of(typesByColumn.get(column))
                .withProperties(arrowFieldsByColumn.get(column), propertiesByColumn.get(column)))
        .toList();
  }

  private void unifyParquetTypes(List<StoredTypes> otherTypes) {
    if (otherTypes.isEmpty() && !Iterables.any(files, ParquetFile.class::isInstance)) {
      return;
    }
    List<ParquetColumnTypes> columnTypes =
        new ArrayList<>(
            collectParquetTypes(
                !ParquetFile.haveSameArrowSchema(Iterables.filter(files, ParquetFile.class))));
    for (int column = 0; column < otherTypes.size(); column++) {
      columnTypes.set(column, columnTypes.get(column).withStoredTypes(otherTypes.get(column)));
    }
    for (int column = 0; column < columnTypes.size(); column++) {
      NestedTypes.checkAgreement(
          getColumnNames().get(column), columnTypes.get(column).nestedProperties());
    }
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
