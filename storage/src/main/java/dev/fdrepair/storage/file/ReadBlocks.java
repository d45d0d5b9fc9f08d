package dev.fdrepair.storage.file;

import dev.fdrepair.core.env.MappedPages;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.IntConsumer;

/**
 * The blocks of one section that have been read but not verified since. A block is added after its
 * read, so a concurrent verification that removes it has seen the same damage. Thread-safe.
 */
public final class ReadBlocks {
  /** Ignores all reads, for a section that is not in a file or that a row hash verifies. */
  public static final ReadBlocks UNTRACKED = new ReadBlocks(MemorySegment.NULL);

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int WORD_SHIFT = 6;

  /** A set that is half full becomes full, which spares a scan the rest of its records. */
  private static final int FULL_SHARE_DIVISOR = 2;

  private static final int MIN_FULL_BLOCK_COUNT = 32;

  /** Reading one page by itself costs about as much as reading this many blocks in sequence. */
  private static final int BLOCKS_PER_RANDOM_READ = 32;

  /** More than a point read has in one section. */
  private static final int MIN_PREFETCH_ACCESS_COUNT = 16;

  private final MemorySegment content;
  private final int blockCount;
  private final long[] words;

  /** A lost update only delays {@link #isFull}. */
  private int addedCount;

  /** If true, the set has every block, whatever {@link #words} says. */
  private boolean isFull;

  /** The accesses that may still happen in {@link #faultEpoch} before the section is prefetched. */
  private int remainingAccessCount;

  private int faultEpoch;

  ReadBlocks(MemorySegment content) {
    this.content = content;
    blockCount = (int) Math.ceilDiv(content.byteSize(), Section.BLOCK_BYTES);
    words = new long[Math.ceilDiv(blockCount, Long.SIZE)];
    isFull = blockCount == 0;
  }

  /** Whether the reads that precede this call need no record. */
  public boolean isFull() {
    return isFull;
  }

  /**
   * Announces {@code count} accesses. While pages are being read from the disk, it prefetches the
   * whole section once that is cheaper than a page fault for each. A race only repeats or delays
   * it.
   */
  public void expectAccesses(int count) {
    int epoch = MappedPages.getFaultEpoch();
    if (epoch == MappedPages.NO_FAULTS || blockCount == 0) {
      return;
    }
    if (epoch != faultEpoch) {
      faultEpoch = epoch;
      remainingAccessCount =
          Math.max(MIN_PREFETCH_ACCESS_COUNT, blockCount / BLOCKS_PER_RANDOM_READ);
    }
    if (remainingAccessCount > 0 && (remainingAccessCount -= count) <= 0) {
      MappedPages.prefetchPages(content);
    }
  }

  void addBlock(int block) {
    if (!isFull && (words[block >>> WORD_SHIFT] & (1L << block)) == 0) {
      addNewBlock(block);
    }
  }

  boolean isEmpty() {
    long bits = 0;
    for (long word : words) {
      bits |= word;
    }
    return bits == 0 && !isFull;
  }

  /** Removes each block and then passes it to {@code action}. If that throws, the block stays. */
  void drainBlocks(IntConsumer action) {
    expectAccesses(isFull ? blockCount : addedCount / 2);
    addedCount = 0;
    if (isFull) {
      isFull = false;
      for (int first = 0; first < blockCount; first += Long.SIZE) {
        addBits(first >>> WORD_SHIFT, -1L >>> Math.max(0, first + Long.SIZE - blockCount));
      }
    }
    for (int index = 0; index < words.length; index++) {
      if (words[index] == 0) {
        continue;
      }
      long bits = (long) WORDS.getAndSet(words, index, 0L);
      try {
        for (; bits != 0; bits &= bits - 1) {
          action.accept((index << WORD_SHIFT) + Long.numberOfTrailingZeros(bits));
        }
      } finally {
        if (bits != 0) {
          addBits(index, bits);
        }
      }
    }
  }

  private void addNewBlock(int block) {
    expectAccesses(1);
    addBits(block >>> WORD_SHIFT, 1L << block);
    if (++addedCount
        >= Math.min(blockCount, Math.max(MIN_FULL_BLOCK_COUNT, blockCount / FULL_SHARE_DIVISOR))) {
      isFull = true;
    }
  }

  private void addBits(int index, long bits) {
    var _ = (long) WORDS.getAndBitwiseOr(words, index, bits);
  }
}
