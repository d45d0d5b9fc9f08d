package dev.fdrepair.server.shard.review;

import dev.fdrepair.client.table.proto.CellVersion;
import dev.fdrepair.client.table.proto.CellVersions;
import dev.fdrepair.client.table.proto.RowHistoryRequest;
import dev.fdrepair.client.table.proto.RowHistoryResponse;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.shard.state.RequestMemory;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.time.LogicalClock;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.change.RowChangeLog;
import dev.fdrepair.storage.row.MergedRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves the history of single rows. It keeps no state, and reads in background tasks. */
public record RowHistoryService(
    Scheduler scheduler, LogicalClock clock, IntFunction<ShardReplica> replicas) {
  public void registerHandlers(Dispatcher dispatcher, RequestMemory memory) {
    dispatcher.register(
        ReviewMessages.READ_ROW_HISTORY, memory.wrapPageHandler(this::readRowHistory));
  }

  private CompletableFuture<RowHistoryResponse> readRowHistory(RowHistoryRequest request) {
    RowLimits.checkLimit(
        "the number of loads",
        request.getLoadOperationIdsCount(),
        ReviewMessages.MAX_SEARCHED_LOAD_COUNT);
    return replicas
        .apply(request.getShard())
        .readInTask(
            ShardReplica.selectLiveTable(request.getTableId(), request.getShardCount()),
            table -> {
              Schema schema = table.getCommittedSchema();
              List<Value> key = CellReader.decodeKey(request.getKey(), schema.keyColumns().size());
              RowChangeLog changes = table.store().openChangeLog();
              return () ->
                  describeRow(changes, schema, key, request)
                      .setLogicalTime(table.participant().toTableTime(clock.getTime()))
                      .build();
            });
  }

  private RowHistoryResponse.Builder describeRow(
      RowChangeLog changes, Schema schema, List<Value> key, RowHistoryRequest request) {
    RowHistoryResponse.Builder response =
        RowHistoryResponse.newBuilder().setTimeMillis(scheduler.getCurrentTimeMillis());

    MergedRow row = changes.openSnapshot().findRowWithHistory(key);
    if (row == null) {
      return response;
    }
    Map<Long, RowChange> changesByTime =
        findLoadChanges(changes, key, request.getLoadOperationIdsList());
    // A history retains no long former value, so whole ones keep the response small.
    Function<Value, String> formatter =
        value ->
            request.getWholeFormerValues() && !CellHistory.isTooLong(value)
                ? value.toString()
                : ReviewMessages.truncateValue(value);
    for (int column = 0; column < schema.getColumnCount(); column++) {
      CellVersions.Builder cell =
          listVersions(
              row.getCellHistory(column),
              row.getValue(column),
              row.getHistory().hasAllChanges(column),
              formatter);
      for (CellVersion.Builder version : cell.getVersionsBuilderList()) {
        RowChange change = changesByTime.get(version.getLogicalTime());
        if (change != null && getFileNumber(change, column) != RowChange.UNKNOWN_FILE) {
          version.setFile(getFileNumber(change, column));
        }
      }
      response.addCells(cell);
    }
    return response;
  }

  /** Omits the loads whose changes have expired. */
  private static Map<Long, RowChange> findLoadChanges(
      RowChangeLog changes, List<Value> key, List<Long> loadIds) {
    Map<Long, RowChange> changesByTime = new HashMap<>();
    for (long loadId : loadIds) {
      try {
        long time = changes.getLoadCommit(loadId).time();
        changes.forEachRecordedLoadChange(
            loadId,
            change -> {
              if (change.key().equals(key)) {
                changesByTime.put(time, change);
              }
            });
      } catch (FdRepairException failure) {
        if (failure.getCode() != ErrorCode.VERSION_EXPIRED) {
          throw failure;
        }
      }
    }
    return changesByTime;
  }

  private static int getFileNumber(RowChange change, int column) {
    return change.cells().stream()
        .filter(cell -> cell.column() == column)
        .mapToInt(RowChange.ChangedCell::fileNumber)
        .findAny()
        .orElse(change.fileNumber());
  }

  private static CellVersions.Builder listVersions(
      CellHistory history,
      @Nullable Value currentValue,
      boolean hasAllChanges,
      Function<Value, String> formatter) {
    CellVersions.Builder cell = CellVersions.newBuilder();
    List<CellChange> changes = history.changes();
    changes.forEach(change ->
        cell.addVersions(
            createVersion(change.newValue(), change.origin(), change.time(), formatter)));
    if (changes.isEmpty() && !hasAllChanges) {
      // A history retains the last change of each origin, so the forgotten ones were loads.
      cell.addVersions(createVersion(currentValue, CellOrigin.LOAD, /* time= */ 0, formatter));
    }
    boolean isComplete =
        hasAllChanges && (changes.isEmpty() || history.isOldValueKnown(changes.size() - 1));

    Value insertedValue = changes.isEmpty() ? currentValue : changes.getLast().oldValue();
    return cell.addVersions(
        createVersion(
                isComplete ? insertedValue : null,
                history.insertOrigin(),
                history.insertTime(),
                formatter)
            .setIsValueUnknown(!isComplete));
  }

  private static CellVersion.Builder createVersion(
      @Nullable Value value, CellOrigin origin, long time, Function<Value, String> formatter) {
    CellVersion.Builder version =
        CellVersion.newBuilder().setOrigin(origin.name()).setLogicalTime(time);
    return value == null ? version : version.setValue(formatter.apply(value));
  }
}
