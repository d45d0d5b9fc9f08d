package dev.fdrepair.repair.verify;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stores records in byte arrays, with fixed-width counts that can be updated in place. A record's
 * address is its page index above its offset in the page. One thread at a time writes.
 */
final class RecordPages {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  // The offsets of a record's fields after its row count.
  private static final int DIFFERING_DEPENDENTS = 8;
  private static final int KEY_LENGTH = 12;
  private static final int TUPLE_LENGTH = 16;
  private static final int TUPLE = 20;

  /** The unused end of a page, which {@link Bits} requires. */
  private static final int PADDING_BYTES = Long.BYTES;

  private static final int OFFSET_BITS = 17;
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;
  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int CACHE_LINE_BYTES = 64;

  private final List<byte[]> pages = new ArrayList<>();
  private final IntArrayList usedByteCounts = new IntArrayList();
  private int freeByteCount;
  private long heapBytes;

  long getHeapBytes() {
    return heapBytes;
  }

  int getPageCount() {
    return pages.size();
  }

  /** Copies {@code record} and returns its address. */
  @CanIgnoreReturnValue
  int appendRecord(GroupRecord record) {
    int size = TUPLE + record.tupleLength;
    if (size > freeByteCount) {
      addPage(size);
    }
    int pageIndex = pages.size() - 1;
    byte[] page = pages.get(pageIndex);
    int offset = page.length - PADDING_BYTES - freeByteCount;
    LONGS.set(page, offset, record.rowCount);
    INTS.set(page, offset + DIFFERING_DEPENDENTS, record.differingDependents);
    INTS.set(page, offset + KEY_LENGTH, record.keyLength);
    INTS.set(page, offset + TUPLE_LENGTH, record.tupleLength);
    System.arraycopy(record.bytes, record.offset, page, offset + TUPLE, record.tupleLength);
    usedByteCounts.set(pageIndex, offset + size);
    freeByteCount -= size;
    return (pageIndex << OFFSET_BITS) | offset;
  }

  /** Points {@code record} at the stored record, without computing its key hash. */
  void readRecord(int address, GroupRecord record) {
    readRecord(pages.get(address >>> OFFSET_BITS), address & (PAGE_BYTES - 1), record);
  }

  /** Returns whether the stored record has the tuple, and therefore the key, of {@code record}. */
  boolean hasTuple(int address, GroupRecord record) {
    byte[] page = pages.get(address >>> OFFSET_BITS);
    int offset = address & (PAGE_BYTES - 1);
    return Arrays.equals(
        page,
        offset + TUPLE,
        offset + TUPLE + (int) INTS.get(page, offset + TUPLE_LENGTH),
        record.bytes,
        record.offset,
        record.offset + record.tupleLength);
  }

  void addCounts(int address, long rowCount, int differingDependents) {
    byte[] page = pages.get(address >>> OFFSET_BITS);
    int offset = address & (PAGE_BYTES - 1);
    LONGS.set(page, offset, (long) LONGS.get(page, offset) + rowCount);
    int maskOffset = offset + DIFFERING_DEPENDENTS;
    INTS.set(page, maskOffset, (int) INTS.get(page, maskOffset) | differingDependents);
  }

  /** Loads the cache lines of a record of about {@code tupleLength}, and returns a checksum. */
  int prefetchRecord(int address, int tupleLength) {
    byte[] page = pages.get(address >>> OFFSET_BITS);
    int start = address & (PAGE_BYTES - 1);
    int last = Math.min(page.length, start + TUPLE + tupleLength) - 1;
    return page[start]
        + page[Math.min(last, start + CACHE_LINE_BYTES)]
        + page[Math.max(start, last - CACHE_LINE_BYTES)]
        + page[last];
  }

  /** Passes each record to {@code action}, in one reused object and without its key hash. */
  void forEachRecord(Consumer<GroupRecord> action) {
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      forEachRecord(pageIndex, action);
    }
  }

  /** Does the same for the records of one page. */
  void forEachRecord(int pageIndex, Consumer<GroupRecord> action) {
    var record = new GroupRecord();
    int end = usedByteCounts.getInt(pageIndex);
    for (int offset = 0; offset < end; offset = record.offset + record.tupleLength) {
      readRecord(pages.get(pageIndex), offset, record);
      action.accept(record);
    }
  }

  private static void readRecord(byte[] page, int offset, GroupRecord record) {
    record.bytes = page;
    record.offset = offset + TUPLE;
    record.rowCount = (long) LONGS.get(page, offset);
    record.differingDependents = (int) INTS.get(page, offset + DIFFERING_DEPENDENTS);
    record.keyLength = (int) INTS.get(page, offset + KEY_LENGTH);
    record.tupleLength = (int) INTS.get(page, offset + TUPLE_LENGTH);
  }

  /** Page sizes double up to {@link #PAGE_BYTES}. A larger record fills a page of its own. */
  private void addPage(int recordSize) {
    checkState(pages.size() < MAX_PAGE_COUNT, "a partition exceeds %s pages", MAX_PAGE_COUNT);
    freeByteCount = Math.max(recordSize, (int) Math.min(heapBytes, PAGE_BYTES));
    pages.add(new byte[freeByteCount + PADDING_BYTES]);
    usedByteCounts.add(0);
    heapBytes += freeByteCount;
  }
}
