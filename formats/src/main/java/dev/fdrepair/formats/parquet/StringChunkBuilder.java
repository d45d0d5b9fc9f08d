package dev.fdrepair.formats.parquet;

import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.BitSet;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Buffers one string column of a row group, and encodes its pages. The library's column writer
 * creates several objects for each cell. Not thread-safe.
 */
final class StringChunkBuilder {
  private static final int INITIAL_ENCODER_BYTES = 4096;

  /** If nearly all of this many first values are distinct, the others would rarely repeat. */
  private static final int SAMPLE_COUNT = 1 << 13;

  private final ColumnDescriptor column;
  private final ParquetProperties properties;
  private final BitSet nullRows = new BitSet();
  private int rowCount;

  // The values are codes of the dictionary until that is given up, and then plain.
  private @Nullable StringDictionary dictionary = new StringDictionary();
  private final IntArrayList codes = new IntArrayList();
  private PlainStrings values = new PlainStrings(0);

  /** The size of the values in the plain encoding. */
  private long plainByteCount;

  StringChunkBuilder(ColumnDescriptor column, ParquetProperties properties) {
    this.column = column;
    this.properties = properties;
  }

  void addCell(@Nullable Value cell) {
    if (cell == null) {
      nullRows.set(rowCount);
    } else if (dictionary == null) {
      values.addString(cell.getBytes(), 0, cell.getLength());
    } else {
      addCode(dictionary.internString(cell.getBytes(), 0, cell.getLength()), cell.getLength());
      limitDictionary();
    }
    rowCount++;
  }

  void addCells(ColumnCells cells, int count) {
    int[] codesByEntry = dictionary == null ? null : dictionary.internEntries(cells);
    for (int row = 0; row < count; row++) {
      int entry = cells.getEntry(row);
      int length = cells.getLength(entry);
      if (length == ColumnCells.NULL_LENGTH) {
        nullRows.set(rowCount + row);
      } else if (codesByEntry == null) {
        values.addString(cells.getBytes(), cells.getOffset(entry), length);
      } else {
        addCode(codesByEntry[entry], length);
      }
    }
    rowCount += count;
    limitDictionary();
  }

  /** Writes the buffered cells. No cell may be added afterwards. */
  void writePages(PageWriter output) throws IOException {
    if (dictionary != null
        && dictionary.getEntries().getByteCount() + (long) Short.BYTES * codes.size()
            >= plainByteCount) {
      expandCodes(dictionary);
    }
    Statistics<?> bounds = computeBounds(dictionary == null ? values : dictionary.getEntries());
    var page = new PageRange();
    while (page.endRow < rowCount) {
      BytesInput levels = advancePage(page);
      int pageRowCount = page.endRow - page.startRow;
      int valueCount = page.endValue - page.startValue;
      Statistics<?> statistics = valueCount == 0 ? createStatistics() : bounds.copy();
      statistics.incrementNumNulls(pageRowCount - valueCount);
      output.writePage(
          BytesInput.concat(
              levels,
              dictionary == null
                  ? values.getRange(page.startOffset, page.endOffset)
                  : encodeCodes(dictionary.getEntries().getCount(), page)),
          pageRowCount,
          pageRowCount,
          statistics,
          Encoding.RLE,
          Encoding.RLE,
          dictionary == null ? Encoding.PLAIN : Encoding.RLE_DICTIONARY);
    }
    if (dictionary != null) {
      PlainStrings entries = dictionary.getEntries();
      output.writeDictionaryPage(
          new DictionaryPage(
              entries.getRange(0, entries.getByteCount()), entries.getCount(), Encoding.PLAIN));
    }
  }

  private void addCode(int code, int length) {
    codes.add(code);
    plainByteCount += Integer.BYTES + (long) length;
  }

  private void limitDictionary() {
    if (dictionary != null) {
      PlainStrings entries = dictionary.getEntries();
      if (entries.getByteCount() > properties.getDictionaryPageSizeThreshold()
          || (codes.size() >= SAMPLE_COUNT && entries.getCount() > codes.size() / 32 * 31)) {
        expandCodes(dictionary);
      }
    }
  }

  private void expandCodes(StringDictionary source) {
    values = new PlainStrings(Math.toIntExact(plainByteCount));
    codes.forEach(code -> source.copyString(code, values));
    codes.clear();
    codes.trim();
    dictionary = null;
  }

  /** Makes {@code page} the next one, and returns its definition levels. */
  private BytesInput advancePage(PageRange page) throws IOException {
    page.startRow = page.endRow;
    page.startValue = page.endValue;
    page.startOffset = page.endOffset;
    int maxRow = Math.min(rowCount, page.startRow + properties.getPageRowCountLimit());
    long maxOffset = (long) page.startOffset + properties.getPageSizeThreshold();
    try (ValuesWriter levels = properties.newDefinitionLevelWriter(column)) {
      for (; page.endRow < maxRow && page.endOffset < maxOffset; page.endRow++) {
        boolean isNull = nullRows.get(page.endRow);
        levels.writeInteger(isNull ? 0 : 1);
        if (!isNull) {
          page.endValue++;
          page.endOffset = dictionary == null ? values.getEndOffset(page.endOffset) : 0;
        }
      }
      return levels.getBytes().copy(properties.getAllocator(), _ -> {});
    }
  }

  private BytesInput encodeCodes(int entryCount, PageRange page) throws IOException {
    int bitWidth = BytesUtils.getWidthFromMaxInt(entryCount - 1);
    try (var encoder =
        new RunLengthBitPackingHybridEncoder(
            bitWidth,
            INITIAL_ENCODER_BYTES,
            properties.getPageSizeThreshold(),
            properties.getAllocator())) {
      for (int index = page.startValue; index < page.endValue; index++) {
        encoder.writeInt(codes.getInt(index));
      }
      return BytesInput.concat(BytesInput.from(new byte[] {(byte) bitWidth}), encoder.toBytes())
          .copy(properties.getAllocator(), _ -> {});
    }
  }

  /** All pages get the bounds of the whole chunk, because rows are in no order. */
  private Statistics<?> computeBounds(PlainStrings strings) {
    Statistics<?> statistics = createStatistics();
    if (properties.getStatisticsEnabled(column)) {
      strings.findExtremes().forEach(statistics::updateStats);
    }
    return statistics;
  }

  private Statistics<?> createStatistics() {
    return properties.getStatisticsEnabled(column)
        ? Statistics.createStats(column.getPrimitiveType())
        : Statistics.noopStats(column.getPrimitiveType());
  }

  /**
   * The rows of a page, the indexes of those that are not NULL, and the offsets of their values.
   */
  private static final class PageRange {
    int startRow;
    int endRow;
    int startValue;
    int endValue;
    int startOffset;
    int endOffset;
  }
}
