package dev.fdrepair.server.shard.state;

import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.shard.proto.Announcement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The values of indexed columns that this shard's writes have stored, and that the global indexes
 * may lack. They are replicated, so the next leader announces those of a write that no client
 * repeats. Only the shard's Raft executor changes this object. Any thread may read it.
 */
final class Announcements {
  /** Beyond this number, the leader refuses writes of indexed columns. */
  private static final int MAX_HASH_COUNT = 100_000;

  private final NavigableMap<Long, Announcement> announcementsByPosition =
      new ConcurrentSkipListMap<>();
  private final Set<Consumer<Announcement>> listeners = new CopyOnWriteArraySet<>();
  private final AtomicLong hashCount = new AtomicLong();

  Announcements(List<Announcement> stored) {
    stored.forEach(this::addAnnouncement);
  }

  /** Returns the values of {@code request}, whether or not its conditions hold. */
  static Announcement.Builder collectValues(ShardTable table, WriteRequest request) {
    Announcement.Builder announcement = Announcement.newBuilder().setTableId(request.getTableId());
    for (GlobalIndexKey key : table.participant().getRetained().getAnnouncedIndexes()) {
      Set<Long> hashes = new LinkedHashSet<>();
      for (RowMutation mutation : request.getMutationsList()) {
        Value value = findValue(table.getSchema(), mutation, key.getColumn());
        if (value != null) {
          hashes.add(GlobalIndexes.hashValue(value));
        }
      }
      if (!hashes.isEmpty()) {
        announcement.addValuesBuilder().setKey(key).addAllHashes(hashes);
      }
    }
    return announcement;
  }

  /** Records a write that has been applied or prepared at {@code position}. */
  void addWrite(ShardTable table, WriteRequest request, long position) {
    if (table.participant().getRetained().getAnnouncedIndexes().isEmpty()) {
      return;
    }
    Announcement announcement = collectValues(table, request).setPosition(position).build();
    if (announcement.getValuesCount() > 0) {
      addAnnouncement(announcement);
      listeners.forEach(listener -> listener.accept(announcement));
    }
  }

  void removeAnnouncements(List<Long> positions) {
    for (long position : positions) {
      Announcement removed = announcementsByPosition.remove(position);
      hashCount.addAndGet(removed == null ? 0 : -countHashes(removed));
    }
  }

  boolean isEmpty() {
    return hashCount.get() == 0;
  }

  boolean isFull() {
    return hashCount.get() > MAX_HASH_COUNT;
  }

  @Nullable Announcement findAnnouncement(long position) {
    return announcementsByPosition.get(position);
  }

  List<Announcement> listAnnouncements() {
    return List.copyOf(announcementsByPosition.values());
  }

  /** Passes each later announcement to {@code listener}, until the result is run. */
  Runnable addListener(Consumer<Announcement> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  private void addAnnouncement(Announcement announcement) {
    announcementsByPosition.put(announcement.getPosition(), announcement);
    hashCount.addAndGet(countHashes(announcement));
  }

  private static long countHashes(Announcement announcement) {
    return announcement.getValuesList().stream()
        .mapToLong(Announcement.Values::getHashesCount)
        .sum();
  }

  private static @Nullable Value findValue(Schema schema, RowMutation mutation, int column) {
    int keyIndex = schema.keyColumns().indexOf(column);
    if (keyIndex >= 0) {
      boolean canInsert =
          mutation.getKind() == RowMutation.Kind.PUT
              || mutation.getKind() == RowMutation.Kind.INSERT;
      return canInsert
          ? CellReader.decodeKey(mutation.getKey(), schema.keyColumns().size()).get(keyIndex)
          : null;
    }
    int cellIndex = mutation.getColumnsList().indexOf(column);
    return cellIndex < 0
        ? null
        : CellReader.decodeCells(mutation.getCells(), mutation.getColumnsCount()).get(cellIndex);
  }
}
