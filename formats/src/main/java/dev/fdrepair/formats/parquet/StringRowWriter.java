package dev.fdrepair.formats.parquet;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.RowWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Writes nullable strings. It buffers a row group, and then encodes one column after another. The
 * library's record writer alternates between the dictionaries of all columns, and so misses the
 * cache for most cells.
 */
final class StringRowWriter implements RowWriter {
  private static final long MAX_ROW_GROUP_BYTES = 96L << 20;
  private static final int NULL_LENGTH = -1;

  /** A dictionary entry of a few bytes takes about a hundred on the heap. */
  private static final int HEAP_BYTES_PER_DICTIONARY_BYTE = 24;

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
  private final ByteArrayList[] bytesByColumn;
  private final IntArrayList[] lengthsByColumn;
  private long bufferedBytes;

  /** With a {@code scheduler}, it encodes several columns at a time. */
  StringRowWriter(Path file, MessageType schema, long maxHeapBytes, @Nullable Scheduler scheduler)
      throws IOException {
    this.scheduler = scheduler;
    int taskCount = scheduler == null ? 1 : MAX_TASK_COUNT;
    this.schema = schema;
    maxRowGroupBytes = Math.min(MAX_ROW_GROUP_BYTES, maxHeapBytes / BUFFER_HEAP_DIVISOR);
    long maxDictionaryBytes =
        maxHeapBytes / BUFFER_HEAP_DIVISOR / HEAP_BYTES_PER_DICTIONARY_BYTE / taskCount;
    properties =
        ParquetProperties.builder()
            // Statistics retain two whole cells per column and row group until the file is closed.
            .withStatisticsEnabled(maxHeapBytes == Long.MAX_VALUE)
            .withDictionaryPageSize(
                Math.clamp(maxDictionaryBytes, 1, ParquetProperties.DEFAULT_DICTIONARY_PAGE_SIZE))
            .withMinRowCountForPageSizeCheck(1)
            .withMaxRowCountForPageSizeCheck(100)
            .build();
    codecs =
        Stream.generate(() ->
                new CodecFactory(
                    new PlainParquetConfiguration(), ParquetProperties.DEFAULT_PAGE_SIZE))
            .limit(taskCount)
            .toList();
    bytesByColumn = new ByteArrayList[schema.getFieldCount()];
    lengthsByColumn = new IntArrayList[schema.getFieldCount()];
    Arrays.setAll(bytesByColumn, _ -> new ByteArrayList());
    Arrays.setAll(lengthsByColumn, _ -> new IntArrayList());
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
    long startBytes = bufferedBytes;
    for (int column = 0; column < bytesByColumn.length; column++) {
      Value cell = cells.get(column);
      lengthsByColumn[column].add(cell == null ? NULL_LENGTH : cell.getLength());
      bufferedBytes += Integer.BYTES;
      if (cell != null) {
        bytesByColumn[column].addElements(bytesByColumn[column].size(), cell.getBytes());
        bufferedBytes += cell.getLength();
      }
    }
    // Leaves room for two more such rows, because a reader's memory grows with the row group.
    if (bufferedBytes + 2 * (bufferedBytes - startBytes) > maxRowGroupBytes) {
      FileErrors.runUnchecked(this::writeRowGroup);
    }
  }

  @Override
  public void close() {
    FileErrors.runUnchecked(() -> {
      try (output) {
        if (bufferedBytes > 0) {
          writeRowGroup();
        }
        output.end(Map.of());
      } finally {
        codecs.forEach(CodecFactory::release);
      }
    });
  }

  private void writeRowGroup() throws IOException {
    bufferedBytes = 0;
    output.startBlock(lengthsByColumn[0].size());
    int batchSize = scheduler == null ? 1 : COLUMNS_PER_PARALLEL_BATCH;
    for (int first = 0; first < bytesByColumn.length; first += batchSize) {
      for (ColumnChunkPageWriteStore pages :
          encodeColumns(first, Math.min(batchSize, bytesByColumn.length - first))) {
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
    ByteArrayList bytes = bytesByColumn[column];
    IntArrayList lengths = lengthsByColumn[column];
    try (ColumnWriteStore store = properties.newColumnWriteStore(columnSchema, pages)) {
      ColumnWriter writer = store.getColumnWriter(columnSchema.getColumns().getFirst());
      int offset = 0;
      for (int row = 0; row < lengths.size(); row++) {
        int length = lengths.getInt(row);
        if (length == NULL_LENGTH) {
          writer.writeNull(0, 0);
        } else {
          writer.write(Binary.fromReusedByteArray(bytes.elements(), offset, length), 0, 1);
          offset += length;
        }
        store.endRecord();
      }
      store.flush();
    }
    // One long cell must not leave a large array behind in every column.
    bytes.trim(bytes.size() + bytes.size() / 2);
    bytes.clear();
    lengths.clear();
    return pages;
  }
}
