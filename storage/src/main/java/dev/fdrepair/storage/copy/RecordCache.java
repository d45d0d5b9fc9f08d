package dev.fdrepair.storage.copy;

import dev.fdrepair.core.Hashes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The latest entries that were read from a node's {@linkplain RowCopy row copies}, in a ring in
 * native memory. An entry takes a twentieth of its page, so the rows of a pass fit here while their
 * pages would not fit the page cache.
 *
 * <p>Any thread may use it, and none takes a lock. A reader that races with a writer gets arbitrary
 * bytes, which the entry's checksum rejects.
 */
public final class RecordCache {
  private static final long MIN_RING_BYTES = 64 << 10;
  private static final long MAX_RING_BYTES = 8L << 30;
  private static final int RING_BYTES_PER_SLOT = 128;
  private static final int SLOTS_PER_BUCKET = 8;
  private static final long BUCKET_BYTES = (long) SLOTS_PER_BUCKET * Long.BYTES;
  private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;

  /** Each element is a key, a length and that many bytes, padded to whole words. */
  private final MemorySegment ring;

  /** A hash table of the elements' word offsets, each below the low half of its key's hash. */
  private final MemorySegment slots;

  private final int bucketCount;
  private final long startOffsetLimit;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong nextOwnerId = new AtomicLong(1);

  public RecordCache(long byteCount) {
    startOffsetLimit = Math.clamp(byteCount, MIN_RING_BYTES, MAX_RING_BYTES) & -Long.BYTES;
    bucketCount = (int) (startOffsetLimit / RING_BYTES_PER_SLOT / SLOTS_PER_BUCKET);
    Arena arena = Arena.ofAuto();
    ring = arena.allocate(startOffsetLimit + 2 * RowCopy.PAGE_BYTES, Long.BYTES);
    slots = arena.allocate(BUCKET_BYTES * bucketCount, BUCKET_BYTES);
  }

  /** Returns a new first key, to which its owner adds row numbers. */
  long createKeyRange() {
    return nextOwnerId.getAndIncrement() << Integer.SIZE;
  }

  /** Returns bytes that the caller must verify. */
  byte @Nullable [] findEntry(long key) {
    long offset = findOffset(key);
    if (offset < 0) {
      return null;
    }
    int length = ring.get(ValueLayout.JAVA_INT, offset + Long.BYTES);
    if (length < 0 || length > RowCopy.PAGE_BYTES + Long.BYTES) {
      return null;
    }
    byte[] entry = new byte[length];
    MemorySegment.copy(ring, ValueLayout.JAVA_BYTE, offset + PREFIX_BYTES, entry, 0, length);
    return entry;
  }

  /** Adds an entry of up to a page and a word, in place of the oldest of its bucket. */
  void addEntry(long key, byte[] entry) {
    long byteCount = (PREFIX_BYTES + entry.length + Long.BYTES - 1L) & -Long.BYTES;
    long offset = writtenBytes.getAndAdd(byteCount) % startOffsetLimit;
    ring.set(ValueLayout.JAVA_LONG, offset, key);
    ring.set(ValueLayout.JAVA_INT, offset + Long.BYTES, entry.length);
    MemorySegment.copy(entry, 0, ring, ValueLayout.JAVA_BYTE, offset + PREFIX_BYTES, entry.length);
    long hash = Hashes.mixBits(key);
    long bucketOffset = getBucketOffset(hash);
    MemorySegment.copy(
        slots, bucketOffset, slots, bucketOffset + Long.BYTES, BUCKET_BYTES - Long.BYTES);
    slots.set(ValueLayout.JAVA_LONG, bucketOffset, hash << Integer.SIZE | offset / Long.BYTES);
  }

  private long findOffset(long key) {
    long hash = Hashes.mixBits(key);
    long bucketOffset = getBucketOffset(hash);
    for (int index = 0; index < SLOTS_PER_BUCKET; index++) {
      long slot = slots.get(ValueLayout.JAVA_LONG, bucketOffset + (long) index * Long.BYTES);
      long offset = Integer.toUnsignedLong((int) slot) * Long.BYTES;
      if ((int) (slot >>> Integer.SIZE) == (int) hash
          && offset < startOffsetLimit
          && ring.get(ValueLayout.JAVA_LONG, offset) == key) {
        return offset;
      }
    }
    return -1;
  }

  private long getBucketOffset(long hash) {
    return Hashes.getBucket(hash, bucketCount) * BUCKET_BYTES;
  }
}
