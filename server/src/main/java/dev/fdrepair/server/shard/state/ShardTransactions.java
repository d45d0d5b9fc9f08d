package dev.fdrepair.server.shard.state;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.shard.proto.ShardCommandOrBuilder;
import dev.fdrepair.server.shard.proto.StoredTransactions;
import dev.fdrepair.server.shard.proto.StoredTransactions.CommitRecord;
import dev.fdrepair.server.shard.proto.StoredTransactions.PreparedPart;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;

/**
 * The replicated state of a shard's open transactions: the parts that it has prepared, with their
 * row locks, and the commits that it has decided as the primary and that other shards have yet to
 * apply. See journal/design/multi-shard-transactions.md.
 *
 * <p>Only the shard's Raft executor changes it. Any thread may read it.
 */
final class ShardTransactions {
  /** Bounds the checkpoint's manifest, which has the prepared parts. */
  private static final long MAX_PREPARED_BYTES = 2L * RowLimits.MAX_WRITE_BYTES;

  private final ListMultimap<TransactionKey, Part> partsByTransaction =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private final Map<LockedRow, Part> partsByRow = new HashMap<>();
  private final Map<TransactionKey, CommitRecord> commitRecords = new LinkedHashMap<>();
  private final Map<Long, Long> appliedPositionsByTableId = new ConcurrentSkipListMap<>();
  private final Map<Long, NavigableMap<Long, Part>> partsByTableIdAndSequence = new HashMap<>();
  private final RecentPartLog recentParts;
  private long nextSequence;
  private long preparedBytes;
  private long heapBytes;

  /** Spares point reads and writes the lock of this object. */
  private volatile boolean isEmpty = true;

  /** Identifies a transaction by the write that commits it, whether or not that is a retry. */
  record TransactionKey(long clientId, long sequence) {
    static TransactionKey of(WriteId commitId) {
      return new TransactionKey(commitId.getClientId(), commitId.getSequence());
    }
  }

  /**
   * {@code release} completes when this replica has applied or discarded the part. {@code sequence}
   * orders the parts by their arrival at this replica.
   */
  record Part(
      PreparedPart stored,
      List<LockedRow> rows,
      CompletableFuture<Boolean> release,
      long sequence) {
    WriteRequest getRequest() {
      return stored.getCommand().getRequest();
    }
  }

  record LockedRow(long tableId, List<Value> key) {}

  /** {@code schemas} returns the schema of a table id. */
  ShardTransactions(StoredTransactions stored, LongFunction<Schema> schemas) {
    recentParts = new RecentPartLog(stored.getRecentParts());
    for (PreparedPart part : stored.getPreparedPartsList()) {
      addPart(part, schemas.apply(part.getCommand().getRequest().getTableId()));
    }
    stored.getCommitRecordsList().forEach(this::addCommitRecord);
    appliedPositionsByTableId.putAll(stored.getAppliedPositionsMap());
  }

  RecentPartLog getRecentParts() {
    return recentParts;
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Returns the estimated heap of the prepared parts. */
  synchronized long getHeapBytes() {
    return heapBytes;
  }

  synchronized boolean hasCapacityFor(WriteRequest request) {
    return preparedBytes + request.getSerializedSize() <= MAX_PREPARED_BYTES;
  }

  /** Returns the prepared parts of a table. */
  List<Part> listParts(long tableId) {
    return isEmpty
        ? List.of()
        : listParts().stream().filter(part -> part.getRequest().getTableId() == tableId).toList();
  }

  synchronized List<Part> listParts() {
    return List.copyOf(partsByTransaction.values());
  }

  /** Returns the parts that have locked any of the encoded {@code keys}. */
  List<Part> findLockHolders(long tableId, Schema schema, List<ByteString> keys) {
    if (isEmpty) {
      return List.of();
    }
    List<LockedRow> rows = decodeRows(tableId, schema, keys);
    Set<Part> holders = Sets.newIdentityHashSet();
    synchronized (this) {
      return rows.stream()
          .map(partsByRow::get)
          .filter(part -> part != null && holders.add(part))
          .toList();
    }
  }

  static List<ByteString> listKeys(WriteRequest request) {
    return Lists.transform(request.getMutationsList(), RowMutation::getKey);
  }

  /** Returns a blocker that ends once this replica has finished all {@code parts}. */
  static Blocker combineReleases(List<Part> parts) {
    // The last part is likely to be finished last, which saves wake-ups.
    return () ->
        parts.reversed().stream()
            .flatMap(part -> Blocker.of(part.release()).findPendingFuture().stream())
            .findFirst();
  }

  /** Like {@link #combineReleases}, for the parts that a table has now, in constant memory. */
  synchronized Blocker combineTableReleases(long tableId) {
    long endSequence = nextSequence;
    return () -> findLastPart(tableId, endSequence).map(Part::release);
  }

  private synchronized Optional<Part> findLastPart(long tableId, long endSequence) {
    return Optional.ofNullable(partsByTableIdAndSequence.get(tableId))
        .map(parts -> parts.lowerEntry(endSequence))
        .map(Map.Entry::getValue);
  }

  /** Locks the rows of {@code stored}, also those of its skipped mutations. */
  synchronized void addPart(PreparedPart stored, Schema schema) {
    WriteRequest request = stored.getCommand().getRequest();
    var part =
        new Part(
            stored,
            decodeRows(request.getTableId(), schema, listKeys(request)),
            new CompletableFuture<>(),
            nextSequence++);
    partsByTableIdAndSequence
        .computeIfAbsent(request.getTableId(), _ -> new TreeMap<>())
        .put(part.sequence(), part);
    partsByTransaction.put(TransactionKey.of(request.getPrepare().getCommitId()), part);
    part.rows().forEach(row -> partsByRow.put(row, part));
    preparedBytes += request.getSerializedSize();
    heapBytes += RequestMemory.estimatePreparedBytes(request);
    isEmpty = false;
  }

  synchronized List<Part> listParts(WriteId commitId) {
    return List.copyOf(partsByTransaction.get(TransactionKey.of(commitId)));
  }

  /** Unlocks the rows of {@code parts}, and resumes the requests that wait for them. */
  void removeParts(List<Part> parts) {
    synchronized (this) {
      for (Part part : parts) {
        partsByTransaction
            .get(TransactionKey.of(part.getRequest().getPrepare().getCommitId()))
            .remove(part);
        partsByTableIdAndSequence.computeIfPresent(
            part.getRequest().getTableId(),
            (_, tableParts) -> {
              tableParts.remove(part.sequence());
              return tableParts.isEmpty() ? null : tableParts;
            });
        part.rows().forEach(partsByRow::remove);
        preparedBytes -= part.getRequest().getSerializedSize();
        heapBytes -= RequestMemory.estimatePreparedBytes(part.getRequest());
      }
      isEmpty = partsByTransaction.isEmpty() && commitRecords.isEmpty();
    }
    parts.forEach(part -> part.release().complete(true));
  }

  synchronized void addCommitRecord(CommitRecord record) {
    commitRecords.put(TransactionKey.of(record.getCommitId()), record);
    isEmpty = false;
  }

  synchronized Optional<CommitRecord> findCommitRecord(WriteId commitId) {
    return Optional.ofNullable(commitRecords.get(TransactionKey.of(commitId)));
  }

  synchronized List<CommitRecord> listCommitRecords() {
    return List.copyOf(commitRecords.values());
  }

  synchronized void removeCommitRecord(WriteId commitId) {
    commitRecords.remove(TransactionKey.of(commitId));
    isEmpty = partsByTransaction.isEmpty() && commitRecords.isEmpty();
  }

  /** Returns the position at which the table's latest part of a transaction was applied, or 0. */
  long getAppliedPosition(long tableId) {
    return appliedPositionsByTableId.getOrDefault(tableId, 0L);
  }

  /** Returns the ids of the tables to which {@code command} may apply a part of a transaction. */
  List<Long> listCommittedTables(ShardCommandOrBuilder command) {
    if (command.getWrite().getRequest().hasCommit()) {
      return List.of(command.getWrite().getRequest().getTableId());
    }
    return command.getTransaction().getFinish().getCommitTime() > 0
        ? Lists.transform(
            listParts(command.getTransaction().getCommitId()),
            part -> part.getRequest().getTableId())
        : List.of();
  }

  void recordAppliedPart(long tableId, long position) {
    appliedPositionsByTableId.put(tableId, position);
  }

  void removeTable(long tableId) {
    appliedPositionsByTableId.remove(tableId);
    removeParts(listParts(tableId));
  }

  /** Fails the waiting requests, because this state is being replaced. */
  void failWaiters() {
    var failure =
        new FdRepairException(ErrorCode.UNAVAILABLE, "the replica has restarted or moved");
    listParts().forEach(part -> part.release().completeExceptionally(failure));
  }

  synchronized StoredTransactions toMessage() {
    return StoredTransactions.newBuilder()
        .addAllPreparedParts(Lists.transform(listParts(), Part::stored))
        .addAllCommitRecords(commitRecords.values())
        .putAllAppliedPositions(appliedPositionsByTableId)
        .setRecentParts(recentParts.toMessage(_ -> true))
        .build();
  }

  private static List<LockedRow> decodeRows(long tableId, Schema schema, List<ByteString> keys) {
    return keys.stream()
        .map(key -> new LockedRow(tableId, CellReader.decodeKey(key, schema.keyColumns().size())))
        .toList();
  }
}
