package dev.fdrepair.cli.file;

import blue.strategic.parquet.ParquetReader;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/**
 * Writes Snappy-compressed Parquet. Every column is nullable, because a repair can write NULL.
 *
 * @param columnTypes the types by column name; any other column is a string
 * @param storedTypes the same types as the input's footer has them
 * @param keyValueMetadata the input's metadata, in which pandas and Spark keep their own types
 */
record ParquetFormat(
    Map<String, Type> columnTypes,
    Map<String, SchemaElement> storedTypes,
    Map<String, String> keyValueMetadata)
    implements FileFormat {
  static final ParquetFormat ALL_STRINGS = new ParquetFormat(Map.of(), Map.of(), Map.of());

  private static final long ROW_GROUP_BYTES = 32L << 20;

  /** Returns the format that keeps the types and the {@code metadata} of {@code file}. */
  static ParquetFormat of(Path file, FileMetaData metadata) {
    try {
      return new ParquetFormat(
          metadata.getSchema().getFields().stream()
              .collect(
                  Collectors.toMap(Type::getName, field -> toNullable(field.asPrimitiveType()))),
          ParquetFooter.readFooter(file).getSchemaElements().stream()
              .skip(1)
              .collect(
                  Collectors.toMap(
                      SchemaElement::getName,
                      element -> element.setRepetition_type(FieldRepetitionType.OPTIONAL))),
          metadata.getKeyValueMetaData());
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  @Override
  public String getExtension() {
    return ".parquet";
  }

  @Override
  public RowWriter createWriter(Path file, List<String> columnNames) {
    try {
      return new ParquetRowWriter(
          new WriterBuilder(file, createSchema(columnNames))
              .withCompressionCodec(CompressionCodecName.SNAPPY)
              .withRowGroupSize(ROW_GROUP_BYTES)
              // By default, 100 to 10,000 rows of any size are buffered between two checks.
              .withMinRowCountForPageSizeCheck(1)
              .withMaxRowCountForPageSizeCheck(100)
              .build());
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  @Override
  public void mergeFiles(List<Path> parts, Path target, List<String> columnNames)
      throws IOException {
    try (var writer =
        new ParquetFileWriter(
            new LocalOutputFile(target),
            createSchema(columnNames),
            ParquetFileWriter.Mode.CREATE,
            ROW_GROUP_BYTES,
            0,
            null,
            ParquetProperties.builder().build())) {
      writer.start();
      for (Path part : parts) {
        // With LocalInputFile, this copy would make one system call per byte.
        writer.appendFile(ParquetReader.makeInputFile(part.toFile()));
        Files.delete(part);
      }
      writer.end(keyValueMetadata);
    }
    ParquetFooter footer = ParquetFooter.readFooter(target);
    List<SchemaElement> elements = footer.getSchemaElements();
    elements
        .subList(1, elements.size())
        .replaceAll(element -> storedTypes.getOrDefault(element.getName(), element));
    footer.writeFooter(target);
  }

  private MessageType createSchema(List<String> columnNames) {
    return new MessageType(
        "table",
        columnNames.stream()
            .map(name -> columnTypes.getOrDefault(name, createStringType(name)))
            .toList());
  }

  private static Type createStringType(String name) {
    return Types.optional(PrimitiveTypeName.BINARY)
        .as(LogicalTypeAnnotation.stringType())
        .named(name);
  }

  private static Type toNullable(PrimitiveType type) {
    return Types.optional(type.getPrimitiveTypeName())
        .length(type.getTypeLength())
        .as(type.getLogicalTypeAnnotation())
        .named(type.getName());
  }

  private record ParquetRowWriter(ParquetWriter<List<@Nullable Value>> writer)
      implements RowWriter {
    @Override
    public void writeRow(List<@Nullable Value> cells) {
      try {
        writer.write(cells);
      } catch (IOException failure) {
        throw FdRepairException.from(failure);
      }
    }

    @Override
    public void close() {
      try {
        writer.close();
      } catch (IOException failure) {
        throw FdRepairException.from(failure);
      }
    }
  }

  private static final class WriterBuilder
      extends ParquetWriter.Builder<List<@Nullable Value>, WriterBuilder> {
    private final MessageType schema;

    WriterBuilder(Path file, MessageType schema) {
      super(new LocalOutputFile(file));
      this.schema = schema;
    }

    @Override
    protected WriterBuilder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // The method is deprecated but abstract.
    protected WriteSupport<List<@Nullable Value>> getWriteSupport(Configuration configuration) {
      return new ParquetWriteSupport(schema);
    }
  }
}
