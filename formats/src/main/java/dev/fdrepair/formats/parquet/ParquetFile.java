package dev.fdrepair.formats.parquet;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.TableFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.DictionaryPageReadStore;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/** A Parquet input file with one split per row group. A row's position is its number, from 1. */
public final class ParquetFile implements TableFile {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path path;
  private final ParquetMetadata footer;
  private final MessageType schema;
  private final List<ParquetColumnTypes> columnTypes;
  private final Supplier<List<Field>> arrowFields = Suppliers.memoize(this::parseArrowFields);

  private ParquetFile(Path path, ParquetMetadata footer, List<ParquetColumnTypes> columnTypes) {
    this.path = path;
    this.footer = footer;
    this.schema = footer.getFileMetaData().getSchema();
    this.columnTypes = columnTypes;
  }

  public static ParquetFile openFile(Path path) {
    try (ParquetFileReader reader =
        ParquetFileReader.open(new LocalInputFile(path), createOptions())) {
      return new ParquetFile(
          path,
          reader.getFooter(),
          reader.getFileMetaData().getSchema().getFields().stream()
              .map(type -> ParquetColumnTypes.of(List.of(type)))
              .toList());
    } catch (IOException | RuntimeException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, path + ": not a complete Parquet file", failure);
    }
  }

  /** Returns this file as one of several, in which its columns have {@code inputTypes}. */
  public ParquetFile withColumnTypes(List<ParquetColumnTypes> inputTypes) {
    return new ParquetFile(path, footer, inputTypes);
  }

  public ParquetFile withWidenedFloats(IntPredicate isWidened) {
    return withColumnTypes(
        IntStream.range(0, columnTypes.size())
            .mapToObj(column ->
                isWidened.test(column)
                    ? columnTypes.get(column).withWidenedFloats()
                    : columnTypes.get(column))
            .toList());
  }

  /** Passes the values of each dictionary page of the binary {@code column} to {@code consumer}. */
  public void readDictionaries(int column, Consumer<List<Binary>> consumer) {
    ColumnDescriptor descriptor =
        schema.getColumnDescription(new String[] {getType(column).getName()});
    var file = new LocalInputFile(path);
    try (var reader = new ParquetFileReader(file, footer, createOptions(), file.newStream())) {
      for (BlockMetaData group : footer.getBlocks()) {
        DictionaryPageReadStore pages = reader.getDictionaryReader(group);
        DictionaryPage page =
            group.getRowCount() == 0 ? null : pages.readDictionaryPage(descriptor);
        if (page != null) {
          Dictionary dictionary = page.getEncoding().initDictionary(descriptor, page);
          consumer.accept(
              IntStream.rangeClosed(0, dictionary.getMaxId())
                  .mapToObj(dictionary::decodeToBinary)
                  .toList());
        }
      }
    } catch (IOException failure) {
      throw FileErrors.createAccessError(path, failure);
    }
  }

  public Type getType(int column) {
    return schema.getType(column);
  }

  /** Whether {@code column} is nested, or has the type in which Arrow stores a duration. */
  public boolean canHaveDurations(int column) {
    Type type = getType(column);
    return !type.isPrimitive()
        || (ParquetColumnTypes.hasPhysicalType(type, PrimitiveTypeName.INT64)
            && ParquetColumnTypes.isNumber(type));
  }

  public ParquetColumnTypes getColumnTypes(int column) {
    return columnTypes.get(column);
  }

  public static boolean haveSameArrowSchema(Iterable<ParquetFile> files) {
    return Streams.stream(files).map(ParquetFile::findArrowSchema).distinct().count() <= 1;
  }

  public Optional<String> findArrowSchema() {
    return Optional.ofNullable(
        footer.getFileMetaData().getKeyValueMetaData().get(ArrowSchemas.METADATA_KEY));
  }

  public Optional<Field> findArrowField(int column) {
    List<Field> fields = arrowFields.get();
    // Arrow also ignores a schema with another number of fields.
    return fields.size() == schema.getFieldCount()
        ? Optional.of(fields.get(column))
        : Optional.empty();
  }

  /** Returns what converts this file's durations in {@code column} to the unit of the input. */
  public long getDurationFactor(int column) {
    return columnTypes
        .get(column)
        .durationExponent()
        .flatMap(finest ->
            findArrowField(column)
                .flatMap(ArrowSchemas::findDurationExponent)
                .map(own -> LongMath.pow(1_000, finest - own)))
        .orElse(1L);
  }

  /** Returns the conversion of any text of a value of {@code column} to the text that is read. */
  public Optional<UnaryOperator<String>> findCanonicalizer(int column) {
    return getType(column) instanceof PrimitiveType type && !type.isRepetition(Repetition.REPEATED)
        ? Optional.ofNullable(
            convertCodec(column, columnTypes.get(column).createCodec(type)).canonicalizer())
        : Optional.empty();
  }

  private ParquetCodec convertCodec(int column, ParquetCodec codec) {
    return getType(column).isPrimitive()
        ? findConversion(column).map(conversion -> conversion.convertCodec(codec)).orElse(codec)
        : codec;
  }

  private Optional<ArrowConversion> findConversion(int column) {
    Type type = getType(column);
    if (!ArrowConversion.canApplyTo(type)) {
      return Optional.empty();
    }
    try {
      return findArrowField(column).flatMap(field -> ArrowConversion.findConversion(field, type));
    } catch (FdRepairException _) {
      // A Parquet file is complete without its Arrow schema, which may have types of a later Arrow.
      return Optional.empty();
    }
  }

  private List<Field> parseArrowFields() {
    return findArrowSchema().map(text -> ArrowSchemas.parseFields(path, text)).orElse(List.of());
  }

  @Override
  public Path getPath() {
    return path;
  }

  @Override
  public List<String> getColumnNames() {
    return schema.getFields().stream().map(Type::getName).toList();
  }

  @Override
  public FileFormat getFormat() {
    return ParquetFormat.ALL_STRINGS;
  }

  @Override
  public int getSplitCount() {
    return Math.max(1, footer.getBlocks().size());
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    List<BlockMetaData> groups = footer.getBlocks();
    if (groups.isEmpty() || groups.get(split).getRowCount() == 0) {
      return;
    }
    var row = new RowBuilder(schema.getFieldCount());
    var file = new LocalInputFile(path);
    long rowNumber = 1 + groups.stream().limit(split).mapToLong(BlockMetaData::getRowCount).sum();
    try (var reader = new ParquetFileReader(file, footer, createOptions(), file.newStream());
        PageReadStore group = reader.readRowGroup(split)) {
      ParquetRowReader rows = openColumns(group, footer.getFileMetaData());
      for (long end = rowNumber + group.getRowCount(); rowNumber < end; rowNumber++) {
        rows.readRow(row);
        row.emitRow(sink, rowNumber);
      }
    } catch (FdRepairException sinkFailure) {
      throw sinkFailure;
    } catch (IOException | RuntimeException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          describePosition(split, rowNumber) + ": " + failure.getMessage(),
          failure);
    }
  }

  @Override
  public long estimateHeapBytes(int split) {
    if (footer.getBlocks().isEmpty()) {
      return 0;
    }
    BlockMetaData group = footer.getBlocks().get(split);
    long byteCount = group.getCompressedSize();
    try (SeekableInputStream file = new LocalInputFile(path).newStream()) {
      for (ColumnChunkMetaData chunk : group.getColumns()) {
        byteCount += PageSizes.estimateHeapBytes(chunk, file);
      }
    } catch (IOException | RuntimeException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          path + ": cannot read a page header: " + failure.getMessage(),
          failure);
    }
    return byteCount;
  }

  @Override
  public String describePosition(int split, long position) {
    return path + ", row " + position;
  }

  @Override
  public String describeHeader() {
    return path.toString();
  }

  /** pandas stores an index of consecutive integers only as a range in its metadata. */
  @Override
  public List<String> getNotices() {
    String metadata = footer.getFileMetaData().getKeyValueMetaData().get(ParquetFooter.PANDAS_KEY);
    try {
      return Streams.stream(JSON.readTree(requireNonNullElse(metadata, "{}")).path("index_columns"))
          .filter(index -> index.hasNonNull("name"))
          .map(index ->
              "%s: the pandas index %s is not a column of the file; to store it, pass index=True to to_parquet"
                  .formatted(path, index.get("name")))
          .toList();
    } catch (JsonProcessingException _) {
      return List.of(path + ": the pandas metadata is not valid JSON");
    }
  }

  private static ParquetReadOptions createOptions() {
    return ParquetReadOptions.builder(new PlainParquetConfiguration())
        .withCodecFactory(new ParquetCompression())
        .usePageChecksumVerification()
        .build();
  }

  private ParquetRowReader openColumns(PageReadStore group, FileMetaData metadata) {
    var rows = new ParquetRowReader(schema);
    var store =
        new ColumnReadStoreImpl(
            new NonEmptyPageStore(group), rows.getConverter(), schema, metadata.getCreatedBy());
    List<ColumnReader> leaves = schema.getColumns().stream().map(store::getColumnReader).toList();
    // A field creates the codecs of its leaves in the order of the schema.
    Iterator<ColumnDescriptor> descriptors = schema.getColumns().iterator();
    var calendar = new LegacyCalendar(metadata.getKeyValueMetaData());
    int leafIndex = 0;
    for (int column = 0; column < schema.getFieldCount(); column++) {
      ParquetColumnTypes types = columnTypes.get(column);
      long factor = getDurationFactor(column);
      int fieldIndex = column;
      var field =
          new ParquetField(
              getType(column),
              type ->
                  calendar.restrictCodec(
                      convertCodec(
                          fieldIndex,
                          types
                              .getLeafTypes(descriptors.next())
                              .createCodec(type)
                              .multiplyIntegers(factor)),
                      type));
      rows.addColumn(
          field,
          leaves.subList(leafIndex, leafIndex + field.getLeafCount()),
          getType(column).isPrimitive() ? null : findConversion(column).orElse(null));
      leafIndex += field.getLeafCount();
    }
    return rows;
  }

  /** Skips the pages without values, from which the library would try to read one. */
  private record NonEmptyPageStore(PageReadStore group) implements PageReadStore {
    @Override
    public PageReader getPageReader(ColumnDescriptor column) {
      return new NonEmptyPageReader(group.getPageReader(column));
    }

    @Override
    public long getRowCount() {
      return group.getRowCount();
    }
  }

  private record NonEmptyPageReader(PageReader pages) implements PageReader {
    @Override
    public DictionaryPage readDictionaryPage() {
      return pages.readDictionaryPage();
    }

    @Override
    public long getTotalValueCount() {
      return pages.getTotalValueCount();
    }

    @Override
    public @Nullable DataPage readPage() {
      DataPage page = pages.readPage();
      while (page != null && page.getValueCount() == 0) {
        page = pages.readPage();
      }
      return page;
    }
  }
}
