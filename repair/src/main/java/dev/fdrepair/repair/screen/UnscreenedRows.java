package dev.fdrepair.repair.screen;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that no screen of an incremental pass has covered under one projection. The first
 * request scans the key columns. If memory allows, it keeps the key hashes of the other rows, so
 * that later requests decode nothing. One task uses it at a time.
 */
public final class UnscreenedRows {
  private static final int OFFSET_BITS = Long.SIZE - KeySpace.KEY_HASH_BITS;
  private static final int MAX_PAGE_LENGTH = (1 << 18) - 8;

  private final RowScan scan;
  private final ScreenMemory memory;
  private final BitSet takenRows = new BitSet();
  private @Nullable List<Page> pages;

  /** Each word is a key hash above the offset of its row from {@code firstRow}. */
  private record Page(int firstRow, LongArrayList words) {}

  UnscreenedRows(RowScan scan, ScreenMemory memory) {
    this.scan = scan;
    this.memory = memory;
  }

  /** Removes the rows whose key hash passes a thread-safe filter, and returns them in order. */
  public int[] takeRows(LongPredicate keyFilter) {
    var rows = new BitSet();
    if (pages == null) {
      scanRows(keyFilter, rows);
    } else {
      pages.forEach(page -> filterPage(page, keyFilter, rows));
    }
    rows.andNot(takenRows);
    takenRows.or(rows);
    return new RankedSet(rows.toLongArray()).listMembers();
  }

  private void scanRows(LongPredicate keyFilter, BitSet matches) {
    long maxByteCount = (long) Long.BYTES * scan.rows().getSourceCount();
    boolean keepsHashes = memory.reserveBytes(maxByteCount);
    List<ScanTask> tasks =
        scan.runInParallel(hasher -> {
          var task = new ScanTask(keyFilter, keepsHashes, HashedChunk.getMaxSize(scan.rows()));
          hasher.hashAllBlocks(task::addChunk);
          return task;
        });
    tasks.forEach(task -> matches.or(task.matches));
    if (keepsHashes) {
      pages = tasks.stream().flatMap(task -> task.pages.stream()).toList();
      long wordCount = pages.stream().mapToLong(page -> page.words().elements().length).sum();
      memory.releaseBytes(Math.max(0, maxByteCount - wordCount * Long.BYTES));
    }
  }

  private static void filterPage(Page page, LongPredicate keyFilter, BitSet matches) {
    long[] words = page.words().elements();
    for (int i = page.words().size() - 1; i >= 0; i--) {
      if (keyFilter.test(words[i] >>> OFFSET_BITS)) {
        matches.set(page.firstRow() + (int) (words[i] & Bits.getLowMask(OFFSET_BITS)));
      }
    }
  }

  /** One thread's part of a scan. */
  private static final class ScanTask {
    final BitSet matches = new BitSet();
    final List<Page> pages = new ArrayList<>();
    private final LongPredicate keyFilter;
    private final boolean keepsHashes;
    private int pageLength;

    ScanTask(LongPredicate keyFilter, boolean keepsHashes, int maxChunkSize) {
      this.keyFilter = keyFilter;
      this.keepsHashes = keepsHashes;
      pageLength = maxChunkSize;
    }

    void addChunk(HashedChunk chunk) {
      Page page = findOrAddPage(chunk);
      for (int i = 0; i < chunk.size(); i++) {
        long keyHash = chunk.keyHashes()[i];
        int row = chunk.firstSource() + i;
        if (keyHash == HashedChunk.EXCLUDED) {
          continue;
        }
        if (keyFilter.test(keyHash)) {
          matches.set(row);
        } else if (keepsHashes) {
          page.words().add((keyHash << OFFSET_BITS) | (row - page.firstRow()));
        }
      }
    }

    private Page findOrAddPage(HashedChunk chunk) {
      if (pages.isEmpty() || !canHoldChunk(pages.getLast(), chunk)) {
        pageLength = Math.min(MAX_PAGE_LENGTH, 2 * pageLength);
        int firstRow = chunk.firstSource() - (1 << (OFFSET_BITS - 1));
        pages.add(new Page(firstRow, new LongArrayList(pageLength)));
      }
      return pages.getLast();
    }

    private boolean canHoldChunk(Page page, HashedChunk chunk) {
      long offset = (long) chunk.firstSource() - page.firstRow();
      return offset >= 0
          && offset + chunk.size() <= 1 << OFFSET_BITS
          && page.words().size() + chunk.size() <= pageLength;
    }
  }
}
