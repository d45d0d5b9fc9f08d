package dev.fdrepair.storage.undo;

import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.SectionSlice;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * A multiset of hashes in sorted runs, of which only the last is on the heap. Thread-safe after
 * {@link #finish}.
 */
public final class HashCounts implements AutoCloseable {
  private static final int RUN_LENGTH = 1 << 17;

  private final TableFiles files;
  private final int runLength;
  private final List<Run> runs = new ArrayList<>();
  private final Long2LongOpenHashMap buffer = new Long2LongOpenHashMap();

  /** {@code words} has each distinct hash, in ascending order, before its count. */
  private record Run(int length, IntToLongFunction words) {
    long getHash(int index) {
      return words.applyAsLong(2 * index);
    }

    long getCount(int index) {
      return words.applyAsLong(2 * index + 1);
    }

    int findFirstIndex(long minHash) {
      int low = 0;
      int high = length;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (getHash(middle) >= minHash) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }
  }

  public HashCounts(TableFiles files) {
    this(files, RUN_LENGTH);
  }

  HashCounts(TableFiles files, int runLength) {
    this.files = files.withEmptyCache();
    this.runLength = runLength;
  }

  public void add(long hash, long count) {
    buffer.addTo(hash, count);
    if (buffer.size() == runLength) {
      SectionSlice words = files.spillLongs(FileKind.KEY_HASHES, drainBuffer());
      runs.add(
          new Run(runLength, index -> words.readLong((long) index * Long.BYTES, words.getReads())));
    }
  }

  public void finish() {
    LongArrayList words = drainBuffer();
    buffer.trim();
    runs.add(new Run(words.size() / 2, words::getLong));
  }

  public long getCount(long hash) {
    long count = 0;
    for (Run run : runs) {
      int index = run.findFirstIndex(hash);
      count += index < run.length() && run.getHash(index) == hash ? run.getCount(index) : 0;
    }
    return count;
  }

  /**
   * Passes the counts of the hashes from {@code first} to the returned hash, which is {@code last}
   * unless that range has more than about {@code limit} of them. A hash can have several counts.
   */
  public long visitRange(long first, long last, int limit, LongLongBiConsumer visitor) {
    long end = last;
    for (Run run : runs) {
      int index = run.findFirstIndex(first) + limit / runs.size();
      end = index < run.length() ? Math.min(end, run.getHash(index)) : end;
    }
    for (Run run : runs) {
      for (int index = run.findFirstIndex(first);
          index < run.length() && run.getHash(index) <= end;
          index++) {
        visitor.accept(run.getHash(index), run.getCount(index));
      }
    }
    return end;
  }

  /** Lets the files be unmapped. */
  @Override
  public void close() {
    files.getCache().setReferences(Set::of);
  }

  private LongArrayList drainBuffer() {
    long[] hashes = buffer.keySet().toLongArray();
    LongArrays.radixSort(hashes);
    var words = new LongArrayList(2 * hashes.length);
    for (long hash : hashes) {
      words.add(hash);
      words.add(buffer.get(hash));
    }
    buffer.clear();
    return words;
  }
}
