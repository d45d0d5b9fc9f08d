package dev.fdrepair.formats.parquet;

import dev.fdrepair.core.Value;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.RowWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Writes a Parquet file of one row group in which some columns have given dictionaries. The
 * library's {@code ParquetWriter} does not let its caller choose the encoders.
 */
public final class CategoricalRowWriter implements RowWriter {
  private final Path file;
  private final MessageType schema;
  private final ParquetProperties properties;
  private final CompressionCodecFactory codecs =
      new CodecFactory(new PlainParquetConfiguration(), ParquetProperties.DEFAULT_PAGE_SIZE);
  private final ColumnChunkPageWriteStore pages;
  private final ColumnWriteStore columns;
  private final RecordConsumer records;
  private final ParquetWriteSupport support;
  private long rowCount;

  public CategoricalRowWriter(
      Path file, List<Type> columnTypes, Map<String, Categories> categoriesByColumn) {
    this.file = file;
    schema = new MessageType("part", columnTypes);
    properties =
        ParquetProperties.builder()
            .withValuesWriterFactory(new EncoderFactory(categoriesByColumn))
            .build();
    pages =
        new ColumnChunkPageWriteStore(
            codecs.getCompressor(CompressionCodecName.SNAPPY),
            schema,
            properties.getAllocator(),
            properties.getColumnIndexTruncateLength());
    columns = properties.newColumnWriteStore(schema, pages);
    records = new ColumnIOFactory().getColumnIO(schema).getRecordWriter(columns);
    support = new ParquetWriteSupport(schema);
    support.prepareForWrite(records);
  }

  @Override
  public void writeRow(List<@Nullable Value> cells) {
    support.write(cells);
    rowCount++;
  }

  @Override
  public void close() {
    try (var writer =
        new ParquetFileWriter(
            new LocalOutputFile(file),
            schema,
            ParquetFileWriter.Mode.CREATE,
            ParquetFormat.UNLIMITED_ROW_GROUP_BYTES,
            0,
            null,
            properties)) {
      writer.start();
      if (rowCount > 0) {
        records.flush();
        writer.startBlock(rowCount);
        columns.flush();
        pages.flushToFileWriter(writer);
        writer.endBlock();
      }
      writer.end(Map.of());
    } catch (IOException failure) {
      throw FileErrors.createAccessError(file, failure);
    } finally {
      codecs.release();
    }
  }

  private static final class EncoderFactory extends DefaultV1ValuesWriterFactory {
    private final Map<String, Categories> categoriesByColumn;

    EncoderFactory(Map<String, Categories> categoriesByColumn) {
      this.categoriesByColumn = categoriesByColumn;
    }

    @Override
    public ValuesWriter newValuesWriter(ColumnDescriptor column) {
      return Optional.ofNullable(categoriesByColumn.get(column.getPath()[0]))
          .flatMap(Categories::createWriter)
          .orElseGet(() -> super.newValuesWriter(column));
    }
  }
}
