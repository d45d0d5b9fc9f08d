package dev.fdrepair.formats.parquet;

import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.RowWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Writes nullable strings. It buffers a row group, and then compresses one column after another.
 */
final class StringRowWriter implements RowWriter {
  private static final long MAX_ROW_GROUP_BYTES = 96L << 20;

  /** A short entry of a dictionary has an offset and hash slots beside its bytes. */
  private static final int HEAP_BYTES_PER_DICTIONARY_BYTE = 4;

  /** The size of a row group bounds any further dictionaries. */
  private static final int LARGE_DICTIONARY_COUNT = 8;

  private static final int MIN_BATCHES_PER_ROW_GROUP = 8;

  /** The buffers' spare capacity, the dictionaries and the encoded columns take the rest. */
  private static final int BUFFER_HEAP_DIVISOR = 4;

  private static final int MAX_TASK_COUNT = 4;
  private static final int COLUMNS_PER_PARALLEL_BATCH = 32;

  private final MessageType schema;
  private final @Nullable Scheduler scheduler;
  private final ParquetProperties properties;

  /** One for each task, because a compressor has state. */
  private final List<CodecFactory> codecs;

  private final ParquetFileWriter output;
  private final long maxRowGroupBytes;
  private final StringChunkBuilder[] columns;
  private final List<ColumnDescriptor> descriptors;
  private int rowCount;
  private long bufferedBytes;

  /** With a {@code scheduler}, it encodes several columns at a time. */
  StringRowWriter(Path file, MessageType schema, long maxHeapBytes, @Nullable Scheduler scheduler)
      throws IOException {
    this.scheduler = scheduler;
    int taskCount = scheduler == null ? 1 : MAX_TASK_COUNT;
    this.schema = schema;
    maxRowGroupBytes = Math.min(MAX_ROW_GROUP_BYTES, maxHeapBytes / BUFFER_HEAP_DIVISOR);
    long maxDictionaryBytes =
        maxHeapBytes
            / BUFFER_HEAP_DIVISOR
            / HEAP_BYTES_PER_DICTIONARY_BYTE
            / Math.clamp(schema.getFieldCount(), 1, LARGE_DICTIONARY_COUNT);
    properties =
        ParquetProperties.builder()
            // Statistics retain two whole cells per column and row group until the file is closed.
            .withStatisticsEnabled(maxHeapBytes == Long.MAX_VALUE)
            .withDictionaryPageSize(
                Math.clamp(maxDictionaryBytes, 1, ParquetProperties.DEFAULT_DICTIONARY_PAGE_SIZE))
            .build();
    codecs =
        Stream.generate(() ->
                new CodecFactory(
                    new PlainParquetConfiguration(), ParquetProperties.DEFAULT_PAGE_SIZE))
            .limit(taskCount)
            .toList();
    columns = new StringChunkBuilder[schema.getFieldCount()];
    descriptors = schema.getColumns();
    Arrays.setAll(columns, this::createBuilder);
    output =
        new ParquetFileWriter(
            new LocalOutputFile(file),
            schema,
            ParquetFileWriter.Mode.CREATE,
            MAX_ROW_GROUP_BYTES,
            0,
            null,
            properties);
    output.start();
  }

  @Override
  public void writeRow(List<@Nullable Value> cells) {
    long byteCount = 0;
    for (int column = 0; column < columns.length; column++) {
      Value cell = cells.get(column);
      columns[column].addCell(cell);
      byteCount += Integer.BYTES + (cell == null ? 0 : cell.getLength());
    }
    finishRows(1, byteCount);
  }

  @Override
  public void writeBatch(CellBatch batch) {
    long byteCount =
        (long) Integer.BYTES * columns.length * batch.getRowCount()
            + batch.getColumns().stream().mapToLong(ColumnCells::estimateCellBytes).sum();
    if (byteCount > maxRowGroupBytes / MIN_BATCHES_PER_ROW_GROUP) {
      batch.forEachRow(this::writeRow);
      return;
    }
    for (int column = 0; column < columns.length; column++) {
      columns[column].addCells(batch.getColumns().get(column), batch.getRowCount());
    }
    finishRows(batch.getRowCount(), byteCount);
  }

  @Override
  public void close() {
    FileErrors.runUnchecked(() -> {
      try (output) {
        if (rowCount > 0) {
          writeRowGroup();
        }
        output.end(Map.of());
      } finally {
        codecs.forEach(CodecFactory::release);
      }
    });
  }

  private StringChunkBuilder createBuilder(int column) {
    return new StringChunkBuilder(descriptors.get(column), properties);
  }

  private void finishRows(int count, long byteCount) {
    rowCount += count;
    bufferedBytes += byteCount;
    // Leaves room for twice as much, because a reader's memory grows with the row group.
    if (bufferedBytes + 2 * byteCount > maxRowGroupBytes) {
      FileErrors.runUnchecked(this::writeRowGroup);
    }
  }

  private void writeRowGroup() throws IOException {
    bufferedBytes = 0;
    output.startBlock(rowCount);
    rowCount = 0;
    int batchSize = scheduler == null ? 1 : COLUMNS_PER_PARALLEL_BATCH;
    for (int first = 0; first < columns.length; first += batchSize) {
      for (ColumnChunkPageWriteStore pages :
          encodeColumns(first, Math.min(batchSize, columns.length - first))) {
        try (pages) {
          pages.flushToFileWriter(output);
        }
      }
    }
    output.endBlock();
  }

  private ColumnChunkPageWriteStore[] encodeColumns(int firstColumn, int count) {
    var chunks = new ColumnChunkPageWriteStore[count];
    var nextIndex = new AtomicInteger();
    IntConsumer loop =
        task -> {
          for (int i = nextIndex.getAndIncrement(); i < count; i = nextIndex.getAndIncrement()) {
            chunks[i] = encodeColumn(firstColumn + i, codecs.get(task));
          }
        };
    if (scheduler == null) {
      loop.accept(0);
    } else {
      scheduler.runInParallel(codecs.size(), loop);
    }
    return chunks;
  }

  /** Empties the column's buffers. */
  private ColumnChunkPageWriteStore encodeColumn(int column, CodecFactory codec) {
    var columnSchema = new MessageType(schema.getName(), schema.getType(column));
    CompressionCodecFactory.BytesInputCompressor compressor =
        codec.getCompressor(CompressionCodecName.SNAPPY);
    var pages =
        new ColumnChunkPageWriteStore(
            compressor,
            columnSchema,
            new HeapByteBufferAllocator(),
            properties.getColumnIndexTruncateLength(),
            properties.getPageWriteChecksumEnabled());
    FileErrors.runUnchecked(() ->
        columns[column].writePages(pages.getPageWriter(columnSchema.getColumns().getFirst())));
    columns[column] = createBuilder(column);
    return pages;
  }
}
