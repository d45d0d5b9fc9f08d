package dev.fdrepair.server.controller;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.fdrepair.client.admin.Loads;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.storage.change.ChangeRecorder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Bounds the load histories of all tables together. Only the largest ones shrink, and they keep the
 * ids of their latest loads whatever else they lose, so that a retry is always recognized.
 */
final class LoadHistoryLimits {
  static final int MAX_LOAD_COUNT = 1000;
  static final int MIN_LOAD_COUNT = 4;

  /** The size of the records of all tables, before each commit adds to them. */
  static final int MAX_HISTORY_BYTES = 2 << 20;

  private LoadHistoryLimits() {}

  static Catalog shrinkHistories(Catalog catalog) {
    if (!catalog.getClusterVersion().sharesLoadHistoryByUse()) {
      return catalog;
    }
    List<TableRecord> tables = List.copyOf(catalog.state().getTablesMap().values());
    long[] sizes =
        tables.stream()
            .mapToLong(table -> countBytes(table.getLoadHistory().getLoadsList()))
            .toArray();
    long maxBytes = computeMaxBytes(sizes.clone());

    Catalog result = catalog;
    for (int index = 0; index < sizes.length; index++) {
      if (sizes[index] > maxBytes) {
        TableRecord table = tables.get(index);
        LoadHistory history = shrinkHistory(table.getLoadHistory(), maxBytes);
        if (!history.equals(table.getLoadHistory())) {
          result = result.withTable(table.toBuilder().setLoadHistory(history).build());
        }
      }
    }
    return result;
  }

  /** Forgets the ids that are no longer among those of the latest {@link #MAX_LOAD_COUNT} loads. */
  static LoadHistory expireEvictedIds(LoadHistory history) {
    List<Integer> numbers = history.getEvictedIdNumbersList();
    int expiredCount =
        (int)
            numbers.stream()
                .takeWhile(number -> number <= history.getLastNumber() - MAX_LOAD_COUNT)
                .count();
    return history.toBuilder()
        .clearEvictedIdHashes()
        .addAllEvictedIdHashes(
            history.getEvictedIdHashesList().subList(expiredCount, numbers.size()))
        .clearEvictedIdNumbers()
        .addAllEvictedIdNumbers(numbers.subList(expiredCount, numbers.size()))
        .build();
  }

  /** Returns the evicted load with {@code loadId}, if any, with only its number and that id. */
  static List<LoadRecord> findEvictedLoads(LoadHistory history, String loadId) {
    int index = history.getEvictedIdHashesList().indexOf(hashLoadId(loadId));
    return index < 0
        ? List.of()
        : List.of(
            LoadRecord.newBuilder()
                .setNumber(history.getEvictedIdNumbers(index))
                .setLoadId(loadId)
                .build());
  }

  /** Returns the equal share of what the histories that need less than such a share leave. */
  private static long computeMaxBytes(long[] sizes) {
    Arrays.sort(sizes);
    long remainingBytes = MAX_HISTORY_BYTES;
    for (int index = 0; index < sizes.length; index++) {
      long shareBytes = remainingBytes / (sizes.length - index);
      if (sizes[index] > shareBytes) {
        return shareBytes;
      }
      remainingBytes -= sizes[index];
    }
    return Long.MAX_VALUE;
  }

  /** The loads that can no longer be undone shrink first. */
  private static LoadHistory shrinkHistory(LoadHistory history, long maxBytes) {
    long time = history.getLoadsList().getLast().getLogicalTime();
    LoadHistory.Builder result = history.toBuilder();
    List<LoadRecord> loads = new ArrayList<>(history.getLoadsList());
    long byteCount = countBytes(loads);
    for (long maxTime : new long[] {time - ChangeRecorder.RETENTION.toMillis(), Long.MAX_VALUE}) {
      for (int index = 0;
          byteCount > maxBytes
              && index < loads.size()
              && loads.get(index).getLogicalTime() < maxTime;
          index++) {
        LoadRecord withoutFiles = removeFileNames(loads.get(index));
        byteCount -=
            loads.set(index, withoutFiles).getSerializedSize() - withoutFiles.getSerializedSize();
      }
      while (byteCount > maxBytes
          && loads.size() > MIN_LOAD_COUNT
          && loads.getFirst().getLogicalTime() < maxTime) {
        LoadRecord evicted = loads.removeFirst();
        byteCount -= evicted.getSerializedSize();
        if (!evicted.getLoadId().isEmpty() && !Loads.isUndone(evicted)) {
          result
              .addEvictedIdHashes(hashLoadId(evicted.getLoadId()))
              .addEvictedIdNumbers(evicted.getNumber());
        }
      }
    }
    return result.clearLoads().addAllLoads(loads).build();
  }

  private static LoadRecord removeFileNames(LoadRecord load) {
    LoadRecord.Builder result = load.toBuilder().clearFiles();
    for (LoadRecord.Undo.Builder undo : result.getUndosBuilderList()) {
      if (load.getFilesList().contains(undo.getFile())) {
        undo.setFileIndex(load.getFilesList().indexOf(undo.getFile()));
      }
    }
    return result.build();
  }

  private static long countBytes(List<LoadRecord> loads) {
    return loads.stream().mapToLong(LoadRecord::getSerializedSize).sum();
  }

  private static long hashLoadId(String loadId) {
    return Hashing.sha256().hashString(loadId, UTF_8).asLong();
  }
}
