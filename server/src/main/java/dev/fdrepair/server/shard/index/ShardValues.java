package dev.fdrepair.server.shard.index;

import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.table.proto.GlobalIndexRequest;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.shard.proto.Announcement;
import dev.fdrepair.server.shard.proto.GlobalIndexValues;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The fingerprints of one column's values on one shard, by the global index's part. All parts that
 * are built at about the same time share one scan of the column. Thread-safe.
 */
final class ShardValues implements AutoCloseable {
  /** Includes the unused capacity of a list. */
  private static final long FINGERPRINT_BYTES = 6;

  /** Fits in one response. */
  static final int MAX_PART_SIZE = Transport.MAX_MESSAGE_BYTES / Integer.BYTES / 2;

  private final GlobalIndexKey key;
  private final MemoryAccount memory;
  private final IntArrayList[] writtenFingerprints;
  private final CompletableFuture<IntArrayList[]> storedFingerprints;
  private final Runnable watchRemover;

  /** Runs in a reader of {@code table} on the Raft executor. */
  ShardValues(
      ShardReplica replica,
      ShardTable table,
      GlobalIndexRequest request,
      int partCount,
      MemoryAccount memory) {
    this.key = request.getKey();
    this.memory = memory;
    writtenFingerprints = createLists(partCount);
    watchRemover =
        replica.watchValues(table, request.getView().getTableId(), this::addWrittenValues);
    TableSnapshot snapshot = table.store().openLive();
    storedFingerprints = replica.startReadTask(() -> scanColumn(snapshot, partCount));
    Futures.onCompletion(
        storedFingerprints,
        (_, failure) -> {
          if (failure != null) {
            close();
          }
        });
  }

  /** Yields at least the values of {@code part} that the shard has now. */
  CompletableFuture<GlobalIndexValues.Builder> readPart(int part) {
    return storedFingerprints.thenApply(stored -> {
      RowLimits.checkLimit(
          "the number of a shard's values in an index's part", stored[part].size(), MAX_PART_SIZE);
      GlobalIndexValues.Builder values = GlobalIndexValues.newBuilder();
      stored[part].forEach(values::addFingerprints);
      synchronized (this) {
        writtenFingerprints[part].forEach(values::addFingerprints);
      }
      return values;
    });
  }

  /** Yields the parts for which {@link #readPart} would yield nothing. */
  CompletableFuture<BitSet> findEmptyParts() {
    return storedFingerprints.thenApply(stored -> {
      var parts = new BitSet();
      synchronized (this) {
        for (int part = 0; part < stored.length; part++) {
          parts.set(part, stored[part].isEmpty() && writtenFingerprints[part].isEmpty());
        }
      }
      return parts;
    });
  }

  boolean hasFailed() {
    return storedFingerprints.isCompletedExceptionally();
  }

  @Override
  public void close() {
    watchRemover.run();
    memory.close();
  }

  /** Reads the dictionaries, which have every stored value and some earlier ones. */
  private IntArrayList[] scanColumn(TableSnapshot snapshot, int partCount) {
    IntArrayList[] fingerprints = createLists(partCount);
    for (RowBatch batch : snapshot.getBatches()) {
      ColumnVector column = batch.getColumn(key.getColumn());
      memory.reserveBytes(FINGERPRINT_BYTES * column.getDictionarySize());
      column.visitDictionary((_, bytes, offset, length) ->
          addHash(fingerprints, GlobalIndexes.hashValue(bytes, offset, length)));
    }
    return fingerprints;
  }

  private synchronized void addWrittenValues(Announcement announcement) {
    for (Announcement.Values values : announcement.getValuesList()) {
      if (values.getKey().equals(key)) {
        memory.forceReserveBytes(FINGERPRINT_BYTES * values.getHashesCount());
        values.getHashesList().forEach(hash -> addHash(writtenFingerprints, hash));
      }
    }
  }

  private static void addHash(IntArrayList[] fingerprints, long hash) {
    fingerprints[Hashes.getBucket(hash, fingerprints.length)].add((int) hash);
  }

  private static IntArrayList[] createLists(int partCount) {
    return Stream.generate(IntArrayList::new).limit(partCount).toArray(IntArrayList[]::new);
  }
}
