package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.PrimitiveSink;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes the rows of deleted keys from a shard's other changes, in bounded memory. Few keys stay
 * in a set. Many go to a log and a Bloom filter, and the rare rows that match the filter are
 * deferred and checked against the log. Not thread-safe.
 */
final class DeletedKeyFilter implements AutoCloseable {
  /** The limit of the set, of the log's buffer and of the deferred rows. */
  private static final int MAX_BUFFER_BYTES = 1 << 20;

  /** A cell's objects and its share of a hash table's entry. */
  private static final int CELL_OVERHEAD_BYTES = 112;

  /** A smaller filter, or more keys than it has bytes, cause only more reads of the log. */
  private static final long FILTER_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 64);

  /** A filter with this rate has eight bits for each expected key. */
  private static final double FALSE_POSITIVE_RATE = 0.022;

  private final Projection keyProjection;
  private final MemoryAccount memory;
  private final KeyLog log;
  private final Set<List<Value>> recentKeys = new HashSet<>();
  private final Map<List<Value>, Row> deferredRows = new LinkedHashMap<>();
  private @Nullable BloomFilter<List<Value>> loggedKeys;
  private long recentBytes;
  private long deferredBytes;

  /** Takes ownership of {@code memory}. */
  DeletedKeyFilter(Schema schema, Disk disk, MemoryAccount memory) {
    this.keyProjection =
        new Projection(
            Lists.transform(schema.keyColumns(), schema::getColumnName), schema.keyColumns());
    this.memory = memory;
    this.log = new KeyLog(disk, MAX_BUFFER_BYTES);
  }

  /** All deleted rows precede the first call of {@link #filterRow}. */
  void addDeletedRow(Row row) {
    List<Value> key = selectKey(row);
    recentKeys.add(key);
    recentBytes += estimateBytes(key);
    if (recentBytes <= MAX_BUFFER_BYTES) {
      return;
    }
    if (loggedKeys == null) {
      memory.reserveBytes(FILTER_BYTES + 3 * MAX_BUFFER_BYTES);
      loggedKeys = BloomFilter.create(DeletedKeyFilter::hashKey, FILTER_BYTES, FALSE_POSITIVE_RATE);
    }
    recentKeys.forEach(loggedKeys::put);
    log.appendChunk(ResumableScan.encodeRows(List.copyOf(recentKeys), keyProjection));
    recentKeys.clear();
    recentBytes = 0;
  }

  /** Returns the rows, of {@code row} and earlier ones, that are now known not to be deleted. */
  List<Row> filterRow(Row row) {
    if (recentKeys.isEmpty() && loggedKeys == null) {
      return List.of(row);
    }
    List<Value> key = selectKey(row);
    if (recentKeys.contains(key)) {
      return List.of();
    }
    if (loggedKeys == null || !loggedKeys.mightContain(key)) {
      return List.of(row);
    }
    deferredRows.put(key, row);
    deferredBytes += estimateBytes(row.values());
    return deferredBytes > MAX_BUFFER_BYTES ? takeDeferredRows() : List.of();
  }

  /** Returns the rows that {@link #filterRow} has held back, and whose keys are not deleted. */
  List<Row> takeDeferredRows() {
    if (!deferredRows.isEmpty()) {
      log.forEachChunk(chunk ->
          keyProjection.decodeChunk(chunk).forEach(key -> deferredRows.remove(key.values())));
    }
    List<Row> rows = new ArrayList<>(deferredRows.values());
    deferredRows.clear();
    deferredBytes = 0;
    return rows;
  }

  @Override
  public void close() {
    memory.close();
    log.close();
  }

  private List<Value> selectKey(Row row) {
    return keyProjection.columns().stream()
        .map(column -> Objects.requireNonNull(row.values().get(column)))
        .toList();
  }

  private static long estimateBytes(List<? extends @Nullable Value> cells) {
    long byteCount = 0;
    for (Value cell : cells) {
      byteCount += CELL_OVERHEAD_BYTES + (cell == null ? 0 : cell.getLength());
    }
    return byteCount;
  }

  private static void hashKey(List<Value> key, PrimitiveSink sink) {
    key.forEach(cell -> sink.putInt(cell.getLength()).putBytes(cell.getBytes()));
  }
}
