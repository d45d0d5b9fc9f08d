package dev.fdrepair.cli.file;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * A Parquet input file with flat columns and one split per row group. A row's position is its
 * number, from 1.
 */
final class ParquetFile implements TableFile {
  /** A column's dictionary and one page, both uncompressed. */
  private static final long COLUMN_BUFFER_BYTES = 2 << 20;

  private final Path path;
  private final ParquetMetadata footer;
  private final MessageType schema;
  private final List<ParquetCodec> codecs;
  private final ParquetFormat format;

  ParquetFile(Path path) {
    this.path = path;
    try (ParquetFileReader reader =
        ParquetFileReader.open(new LocalInputFile(path), createOptions())) {
      footer = reader.getFooter();
      schema = reader.getFileMetaData().getSchema();
    } catch (IOException | RuntimeException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, path + ": not a complete Parquet file", failure);
    }
    for (Type field : schema.getFields()) {
      if (!field.isPrimitive() || field.isRepetition(Type.Repetition.REPEATED)) {
        throw FileErrors.createError(
            path,
            "column \""
                + field.getName()
                + "\" is a list, map or struct; only flat columns are supported");
      }
    }
    codecs =
        schema.getFields().stream().map(field -> ParquetCodec.of(field.asPrimitiveType())).toList();
    format = ParquetFormat.of(path, footer.getFileMetaData());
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
    return format;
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
    var row = new RowBuilder(codecs.size());
    var file = new LocalInputFile(path);
    long rowNumber = 1 + groups.stream().limit(split).mapToLong(BlockMetaData::getRowCount).sum();
    try (var reader = new ParquetFileReader(file, footer, createOptions(), file.newStream());
        PageReadStore group = reader.readRowGroup(split)) {
      List<ColumnReader> columns = openColumns(group, footer.getFileMetaData());
      for (long end = rowNumber + group.getRowCount(); rowNumber < end; rowNumber++) {
        readCells(columns, row);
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
    return group.getCompressedSize()
        + Math.min(group.getTotalByteSize(), COLUMN_BUFFER_BYTES * codecs.size());
  }

  @Override
  public String describePosition(int split, long position) {
    return path + ", row " + position;
  }

  @Override
  public String describeHeader() {
    return path.toString();
  }

  private static ParquetReadOptions createOptions() {
    return ParquetReadOptions.builder(new PlainParquetConfiguration())
        .withCodecFactory(new ParquetCompression())
        .usePageChecksumVerification()
        .build();
  }

  private List<ColumnReader> openColumns(PageReadStore group, FileMetaData metadata) {
    var store =
        new ColumnReadStoreImpl(
            group,
            new DummyRecordConverter(schema).getRootConverter(),
            schema,
            metadata.getCreatedBy());
    return schema.getColumns().stream().map(store::getColumnReader).toList();
  }

  private void readCells(List<ColumnReader> columns, RowBuilder row) {
    for (int index = 0; index < columns.size(); index++) {
      ColumnReader column = columns.get(index);
      boolean isNull =
          column.getCurrentDefinitionLevel() < column.getDescriptor().getMaxDefinitionLevel();
      row.addCell(isNull ? null : codecs.get(index).reader().apply(column));
      column.consume();
    }
  }
}
