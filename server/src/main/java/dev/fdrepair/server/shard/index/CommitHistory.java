package dev.fdrepair.server.shard.index;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.server.shard.proto.GlobalIndexChanges;
import dev.fdrepair.server.shard.proto.GlobalIndexValues;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.merge.CommitValues;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The fingerprints that a leader's recent commits have added to one column, by the global index's
 * part. It covers only a period in which the shard has announced all of its writes. Thread-safe.
 */
final class CommitHistory implements AutoCloseable {
  static final int MAX_VERSION_COUNT = 255;

  private static final int MIN_ENTRY_LIMIT = 65_536;

  /** A part that lacks more than this share of the shard's rows reads the whole column. */
  private static final double MAX_ROW_SHARE = 0.25;

  private final ShardReplica replica;
  private final ShardTable table;
  private final GlobalIndexKey key;
  private final MemoryAccount memory;
  private final MemoryAccount retainedMemory;
  private final Runnable listenerRemover;

  /** By version, ascending entries that have a part's number above a fingerprint. */
  private final NavigableMap<Long, long[]> entriesByVersion = new TreeMap<>();

  private final long[] changeVersionsByPart;

  /** The history has the commits after this version, up to {@link #lastVersion}. */
  private long firstVersion;

  private long lastVersion;
  private boolean isClosed;

  /** Completes when the history has all commits so far. It never fails. */
  private CompletableFuture<?> completion = CompletableFuture.completedFuture(true);

  /** Runs in a reader of {@code table} on the Raft executor. */
  CommitHistory(
      ShardReplica replica,
      ShardTable table,
      GlobalIndexKey key,
      int partCount,
      MemoryAccount memory) {
    this.replica = replica;
    this.table = table;
    this.key = key;
    this.memory = memory;
    retainedMemory = memory.openChild();
    firstVersion = table.store().getVersion();
    lastVersion = firstVersion;
    changeVersionsByPart = new long[partCount];
    Arrays.fill(changeVersionsByPart, firstVersion);
    listenerRemover = table.store().addCommitListener(this::startReading);
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  /** Yields the values of {@code part} after {@code knownVersion}, unless some are not retained. */
  synchronized CompletableFuture<Optional<GlobalIndexValues>> readPart(
      int part, long knownVersion) {
    return completion.thenApply(_ -> findValues(part, knownVersion));
  }

  /** {@code version} has been committed on this shard. */
  synchronized CompletableFuture<GlobalIndexChanges> summarizeChanges(long version) {
    return completion.thenApply(_ -> countUnchangedVersions(version));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    listenerRemover.run();
    entriesByVersion.clear();
    memory.close();
  }

  private synchronized Optional<GlobalIndexValues> findValues(int part, long knownVersion) {
    if (isClosed || knownVersion < firstVersion) {
      return Optional.empty();
    }
    GlobalIndexValues.Builder values = GlobalIndexValues.newBuilder().setTableVersion(lastVersion);
    for (long[] entries : entriesByVersion.tailMap(knownVersion, false).values()) {
      int index = Arrays.binarySearch(entries, encodeEntry(part, 0));
      for (index = index < 0 ? -index - 1 : index;
          index < entries.length && entries[index] < encodeEntry(part + 1, 0);
          index++) {
        values.addFingerprints((int) entries[index]);
      }
    }
    return Optional.of(values.build())
        .filter(_ -> values.getFingerprintsCount() <= ShardValues.MAX_PART_SIZE);
  }

  private synchronized GlobalIndexChanges countUnchangedVersions(long version) {
    byte[] counts = new byte[changeVersionsByPart.length];
    for (int part = 0; part < counts.length && !isClosed && version <= lastVersion; part++) {
      counts[part] = (byte) Math.clamp(version - changeVersionsByPart[part], 0, MAX_VERSION_COUNT);
    }
    return GlobalIndexChanges.newBuilder()
        .setUnchangedVersionCounts(ByteString.copyFrom(counts))
        .build();
  }

  /** Runs under the store's lock, so the store must not be called under this object's. */
  private void startReading(CommitValues commit) {
    // In the new version, the shard no longer announces its writes to a dropped index.
    if (!table.participant().getRetained().getGlobalIndexes().contains(key)) {
      close();
      return;
    }
    long version = table.store().getVersion();
    long entryLimit = MIN_ENTRY_LIMIT + (long) (MAX_ROW_SHARE * table.store().estimateRowCount());
    CompletableFuture<long[]> entries = replica.startReadTask(() -> readEntries(commit));
    synchronized (this) {
      completion =
          completion
              .thenCompose(_ -> entries)
              .thenAccept(sorted -> addEntries(version, sorted, entryLimit))
              .exceptionally(_ -> {
                close();
                return null;
              });
    }
  }

  private long[] readEntries(CommitValues commit) {
    var entries = new LongArrayList();
    try (MemoryAccount listMemory = memory.openChild()) {
      commit.visitValues(
          key.getColumn(),
          (_, bytes, offset, length) -> {
            if (entries.size() % ColumnVector.CHUNK_SIZE == 0) {
              listMemory.reserveBytes(3L * Long.BYTES * ColumnVector.CHUNK_SIZE);
            }
            long hash = GlobalIndexes.hashValue(bytes, offset, length);
            entries.add(
                encodeEntry(Hashes.getBucket(hash, changeVersionsByPart.length), (int) hash));
          });
      return GlobalIndexPart.sortDistinct(entries.elements(), entries.size());
    }
  }

  private synchronized void addEntries(long version, long[] entries, long entryLimit) {
    if (isClosed) {
      return;
    }
    for (long entry : entries) {
      changeVersionsByPart[(int) (entry >>> Integer.SIZE)] = version;
    }
    lastVersion = version;
    entriesByVersion.put(version, entries);
    long entryCount = entriesByVersion.values().stream().mapToLong(array -> array.length).sum();
    while (entriesByVersion.size() > MAX_VERSION_COUNT
        || (entryCount > entryLimit && entriesByVersion.size() > 1)) {
      firstVersion = entriesByVersion.firstKey();
      entryCount -= entriesByVersion.pollFirstEntry().getValue().length;
    }
    retainedMemory.resizeTo(Long.BYTES * entryCount);
  }

  private static long encodeEntry(int part, int fingerprint) {
    return (long) part << Integer.SIZE | Integer.toUnsignedLong(fingerprint);
  }
}
