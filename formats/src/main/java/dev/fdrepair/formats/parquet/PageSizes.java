package dev.fdrepair.formats.parquet;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.SeekableInputStream;

/**
 * Finds the heap that reading a column chunk needs. The footer has no page sizes, and writers
 * exceed their nominal size by any factor if cells are long, so it reads the page headers.
 */
final class PageSizes {
  /** A column's dictionary and one page of the usual size, both uncompressed. */
  private static final long COLUMN_BUFFER_BYTES = 2 << 20;

  /** A page is copied for its checksum, by the decompressor and for the column's reader. */
  private static final long PAGE_COPY_COUNT = 3;

  private static final int HEADER_BUFFER_BYTES = 512;

  private PageSizes() {}

  static long estimateHeapBytes(ColumnChunkMetaData chunk, SeekableInputStream file)
      throws IOException {
    if (chunk.getTotalUncompressedSize() <= COLUMN_BUFFER_BYTES) {
      return chunk.getTotalUncompressedSize();
    }
    long dictionaryBytes = 0;
    long maxPageBytes = 0;
    long end = chunk.getStartingPos() + chunk.getTotalSize();
    for (long offset = chunk.getStartingPos(); offset < end; ) {
      file.seek(offset);
      var input = new CountingInputStream(new BufferedInputStream(file, HEADER_BUFFER_BYTES));
      PageHeader header = Util.readPageHeader(input);
      long byteCount = header.getUncompressed_page_size();
      long heapBytes = byteCount > COLUMN_BUFFER_BYTES ? PAGE_COPY_COUNT * byteCount : byteCount;
      if (header.isSetDictionary_page_header()) {
        dictionaryBytes = heapBytes;
      } else {
        maxPageBytes = Math.max(maxPageBytes, heapBytes);
      }
      offset += input.getCount() + Math.max(0, header.getCompressed_page_size());
    }
    return Math.max(COLUMN_BUFFER_BYTES, dictionaryBytes + maxPageBytes);
  }
}
