package dev.fdrepair.storage.column;

import dev.fdrepair.core.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the cells of one column until a {@link ValueInterner} codes them. Coding the columns one
 * after another keeps a single hash table in the processor's cache, instead of one per column.
 *
 * <p>A cell is one signed byte with its length and then its bytes. The byte is {@link #NULL_LENGTH}
 * for NULL, and {@link #LONG_VALUE_MARKER} before a 4-byte length. The cells are in pages of
 * growing size, because growing one array would allocate and copy three times their bytes. Confined
 * to one thread.
 */
public final class ColumnBuilder {
  static final int NULL_LENGTH = -1;

  /** A page extends this far beyond the start of every cell. */
  static final int SHORT_VALUE_BYTES = 2 * Long.BYTES;

  private static final int FIXED_COPY_BYTES = 3 * Long.BYTES;
  static final int LONG_VALUE_MARKER = Byte.MAX_VALUE;
  private static final int MAX_IDLE_BYTES = 1 << 14;
  private static final int STAGING_BYTES = 4096;

  /** The builders of a wider table share the fixed buffers of this many columns. */
  private static final int MAX_FULL_SIZE_COLUMN_COUNT = 128;

  /** A new page has this share of the earlier ones' bytes, which bounds the spare capacity. */
  private static final int PAGE_SIZE_DIVISOR = 2;

  /** Some whole cells, at the start of {@link #bytes}. */
  static final class Page {
    final byte[] bytes;
    int byteCount;

    private Page(int capacity) {
      bytes = new byte[capacity + SHORT_VALUE_BYTES];
    }

    private int getFreeBytes() {
      return bytes.length - SHORT_VALUE_BYTES - byteCount;
    }
  }

  /** Those after {@link #pageIndex} are empty. */
  private final List<Page> pages = new ArrayList<>(0);

  private int pageIndex;
  private int byteCount;
  private int expectedByteCount;
  private int rowCount;
  private final IntConsumer longValueListener;

  /** The latest cells. Appending to all columns' large arrays in turn would miss the cache. */
  private final byte[] staging;

  private final int maxIdleBytes;

  private int stagedByteCount;

  public ColumnBuilder() {
    this(1, _ -> {});
  }

  /**
   * Creates one of {@code columnCount} builders, which reports the length of each cell of more than
   * 126 bytes.
   */
  public ColumnBuilder(int columnCount, IntConsumer longValueListener) {
    int divisor = Math.ceilDiv(columnCount, MAX_FULL_SIZE_COLUMN_COUNT);
    this.staging = new byte[STAGING_BYTES / divisor + LONG_VALUE_MARKER];
    this.maxIdleBytes = MAX_IDLE_BYTES / divisor;
    this.longValueListener = longValueListener;
  }

  public void addNull() {
    staging[stagedByteCount] = NULL_LENGTH;
    endCell(stagedByteCount + 1);
  }

  public void addBytes(byte[] bytes, int offset, int length) {
    if (length >= LONG_VALUE_MARKER) {
      addLongValue(bytes, offset, length);
      return;
    }
    int start = stagedByteCount + 1;
    staging[start - 1] = (byte) length;
    if (length <= FIXED_COPY_BYTES && offset <= bytes.length - FIXED_COPY_BYTES) {
      // Copying too much is harmless, and needs no branch that depends on the length.
      for (int i = 0; i < FIXED_COPY_BYTES; i += Long.BYTES) {
        ByteStrings.storeWord(staging, start + i, ByteStrings.loadWord(bytes, offset + i));
      }
    } else {
      System.arraycopy(bytes, offset, staging, start, length);
    }
    endCell(start + length);
  }

  public void addValue(@Nullable Value value) {
    if (value == null) {
      addNull();
    } else {
      addBytes(value.getBytes(), 0, value.getLength());
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the heap bytes that the cells occupy, without the pages' spare capacity. */
  public int getByteCount() {
    return byteCount + stagedByteCount;
  }

  /** Sizes the next page for a little more than {@code factor} times the cells so far. */
  public void expectGrowth(double factor) {
    expectedByteCount = (int) (1.1 * factor * getByteCount());
  }

  /** Removes all cells. Keeps the pages only if they were well used, which bounds idle capacity. */
  public void clear() {
    long capacity = 0;
    for (Page page : pages) {
      capacity += page.bytes.length;
      page.byteCount = 0;
    }
    if (capacity > Math.max(maxIdleBytes, 2L * byteCount)) {
      pages.clear();
    }
    pageIndex = 0;
    byteCount = 0;
    expectedByteCount = 0;
    stagedByteCount = 0;
    rowCount = 0;
  }

  /** Returns the pages with all cells, of which some may be empty. */
  List<Page> flushAndGetPages() {
    flushStaging();
    return pages;
  }

  private void endCell(int stagingEnd) {
    stagedByteCount = stagingEnd;
    rowCount++;
    if (stagingEnd >= staging.length - LONG_VALUE_MARKER) {
      flushStaging();
    }
  }

  private void addLongValue(byte[] bytes, int offset, int length) {
    flushStaging();
    Page page = reserveBytes(1 + Integer.BYTES + length);
    page.bytes[page.byteCount] = LONG_VALUE_MARKER;
    ByteStrings.storeWord(page.bytes, page.byteCount + 1, length);
    System.arraycopy(bytes, offset, page.bytes, page.byteCount + 1 + Integer.BYTES, length);
    page.byteCount += 1 + Integer.BYTES + length;
    rowCount++;
    longValueListener.accept(length);
  }

  private void flushStaging() {
    if (stagedByteCount > 0) {
      Page page = reserveBytes(stagedByteCount);
      System.arraycopy(staging, 0, page.bytes, page.byteCount, stagedByteCount);
      page.byteCount += stagedByteCount;
      stagedByteCount = 0;
    }
  }

  /** Counts {@code length} further bytes, and returns the page that has room for them. */
  private Page reserveBytes(int length) {
    while (pageIndex < pages.size() && pages.get(pageIndex).getFreeBytes() < length) {
      if (pages.get(pageIndex).byteCount == 0) {
        pages.remove(pageIndex);
      } else {
        pageIndex++;
      }
    }
    if (pageIndex == pages.size()) {
      int capacity = Math.max(byteCount / PAGE_SIZE_DIVISOR, expectedByteCount - byteCount);
      pages.add(new Page(Math.max(length, capacity)));
    }
    byteCount += length;
    return pages.get(pageIndex);
  }
}
