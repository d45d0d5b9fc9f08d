package dev.fdrepair.storage.file;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.IntConsumer;

/**
 * The blocks of one section that have been read but not verified since. A block is added after its
 * read, so a concurrent verification that removes it has seen the same damage. Thread-safe.
 */
public final class ReadBlocks {
  /** Ignores all reads, for a section that is not in a file. */
  static final ReadBlocks UNTRACKED = new ReadBlocks(0);

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int WORD_SHIFT = 6;

  private final long[] words;

  ReadBlocks(int blockCount) {
    words = new long[Math.ceilDiv(blockCount, Long.SIZE)];
  }

  void addBlock(int block) {
    int index = block >>> WORD_SHIFT;
    if (index < words.length && (words[index] & (1L << block)) == 0) {
      addBits(index, 1L << block);
    }
  }

  boolean isEmpty() {
    long bits = 0;
    for (long word : words) {
      bits |= word;
    }
    return bits == 0;
  }

  /** Removes each block and then passes it to {@code action}. If that throws, the block stays. */
  void drainBlocks(IntConsumer action) {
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

  private void addBits(int index, long bits) {
    var _ = (long) WORDS.getAndBitwiseOr(words, index, bits);
  }
}
