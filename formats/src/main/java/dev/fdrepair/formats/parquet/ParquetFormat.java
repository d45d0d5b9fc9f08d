package dev.fdrepair.formats.parquet;

import blue.strategic.parquet.ParquetReader;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Writes Snappy-compressed Parquet in which every column is a nullable string. */
public final class ParquetFormat implements FileFormat {
  public static final FileFormat ALL_STRINGS = new ParquetFormat(Long.MAX_VALUE, null);

  /**
   * A size that no row group reaches, and with which the library's arithmetic does not overflow.
   */
  public static final long UNLIMITED_ROW_GROUP_BYTES = 1L << 50;

  private static final long ROW_GROUP_BYTES = 32L << 20;
  private static final String SCHEMA_NAME = "table";

  private final long maxBufferBytes;

  private final @Nullable Scheduler scheduler;

  private ParquetFormat(long maxBufferBytes, @Nullable Scheduler scheduler) {
    this.scheduler = scheduler;
    this.maxBufferBytes = maxBufferBytes;
  }

  @Override
  public FileFormat limitBuffers(long heapBytes) {
    return new ParquetFormat(heapBytes, scheduler);
  }

  @Override
  public FileFormat withScheduler(Scheduler newScheduler) {
    return new ParquetFormat(maxBufferBytes, newScheduler);
  }

  @Override
  public String getExtension() {
    return ".parquet";
  }

  @Override
  public RowWriter createWriter(Path file, List<String> columnNames) {
    try {
      return new StringRowWriter(
          file,
          new MessageType(SCHEMA_NAME, createStringTypes(columnNames)),
          maxBufferBytes,
          scheduler);
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    }
  }

  public static RowWriter createTypedWriter(Path file, List<Type> columnTypes, long rowGroupBytes) {
    try {
      return new ParquetRowWriter(
          new WriterBuilder(file, new MessageType(SCHEMA_NAME, columnTypes))
              .withCompressionCodec(CompressionCodecName.SNAPPY)
              .withRowGroupSize(rowGroupBytes)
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
            new MessageType(SCHEMA_NAME, createStringTypes(columnNames)),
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
      writer.end(Map.of());
    }
  }

  private static List<Type> createStringTypes(List<String> columnNames) {
    return columnNames.stream().map(ParquetColumnTypes::createStringType).toList();
  }

  private record ParquetRowWriter(ParquetWriter<List<@Nullable Value>> writer)
      implements RowWriter {
    @Override
    public void writeRow(List<@Nullable Value> cells) {
      FileErrors.runUnchecked(() -> writer.write(cells));
    }

    @Override
    public void close() {
      FileErrors.runUnchecked(writer::close);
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
