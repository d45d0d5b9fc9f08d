package dev.fdrepair.server.shard.state;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.recovery.proto.RecentParts;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The latest parts of transactions that a shard has applied, by which a recovery names those that a
 * promoted shard has missed. Each other shard has its own queue, so the transactions of the running
 * shards do not evict those of a lost one. Thread-safe.
 */
final class RecentPartLog {
  /** Every checkpoint has the entries. */
  private static final int MAX_ENTRY_COUNT = 1024;

  private static final int MIN_ENTRY_COUNT_PER_PEER = 4;
  private static final int MAX_KEY_BYTES = 128;

  private final Map<Integer, Deque<Entry>> entriesByPeer = new TreeMap<>();
  private final Map<Integer, Long> evictedTimesByPeer = new TreeMap<>();
  private long nextIndex;

  /** {@code part} has no peer shards. */
  private record Entry(long index, RecentParts.Part part) {}

  RecentPartLog(RecentParts stored) {
    evictedTimesByPeer.putAll(stored.getEvictedTimesMap());
    for (RecentParts.Part part : stored.getPartsList()) {
      addEntry(part.toBuilder().clearPeerShards().build(), part.getPeerShardsList());
    }
  }

  /** {@code request} has a commit step or a prepare step. */
  void addPart(WriteRequest request, int keyCellCount, long commitTime) {
    WriteId commitId = request.hasCommit() ? request.getId() : request.getPrepare().getCommitId();
    RecentParts.Part.Builder part =
        RecentParts.Part.newBuilder()
            .setClientId(commitId.getClientId())
            .setSequence(commitId.getSequence())
            .setCommitTime(commitTime)
            .setStartTimeMillis(request.getTransactionStartMillis())
            .setTableId(request.getTableId())
            .setRowCount(request.getMutationsCount());
    if (request.getMutationsCount() > 0
        && request.getMutations(0).getKey().size() <= MAX_KEY_BYTES) {
      // The copy lets the request be collected.
      part.setFirstKey(ByteString.copyFrom(request.getMutations(0).getKey().asReadOnlyByteBuffer()))
          .setKeyCellCount(keyCellCount);
    }
    addEntry(
        part.build(),
        request.hasCommit()
            ? request.getCommit().getPreparedShardsList()
            : List.of(request.getPrepare().getPrimaryShard()));
  }

  private synchronized void addEntry(RecentParts.Part part, List<Integer> peers) {
    var entry = new Entry(nextIndex++, part);
    for (int peer : peers) {
      Deque<Entry> entries = entriesByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
      if (entries.isEmpty() || entries.getLast().index() != entry.index()) {
        entries.add(entry);
      }
      int maxCount = Math.max(MIN_ENTRY_COUNT_PER_PEER, MAX_ENTRY_COUNT / entriesByPeer.size());
      while (entries.size() > maxCount) {
        evictedTimesByPeer.merge(peer, entries.remove().part().getCommitTime(), Math::max);
      }
    }
  }

  synchronized RecentParts toMessage(IntPredicate peerFilter) {
    Map<Entry, RecentParts.Part.Builder> partsByEntry =
        new TreeMap<>(Comparator.comparingLong(Entry::index));
    entriesByPeer.forEach((peer, entries) -> {
      if (peerFilter.test(peer)) {
        entries.forEach(entry ->
            partsByEntry.computeIfAbsent(entry, _ -> entry.part().toBuilder()).addPeerShards(peer));
      }
    });
    RecentParts.Builder message = RecentParts.newBuilder();
    partsByEntry.values().forEach(message::addParts);
    return message
        .putAllEvictedTimes(Maps.filterKeys(evictedTimesByPeer, peerFilter::test))
        .build();
  }
}
