package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.load.proto.CommitLoadRequest;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadHistoryRequest;
import dev.fdrepair.client.load.proto.LoadPolicyRequest;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import java.util.ArrayList;
import java.util.List;

/** The commands that change a table's {@link LoadHistory}. */
final class LoadTransitions {
  private static final int MAX_LOAD_COUNT = 1000;

  /** The tables share this equally. Beyond its share, a table loses its oldest loads. */
  private static final int MAX_HISTORY_BYTES = 2 << 20;

  private static final int MIN_LOAD_COUNT = 4;

  /**
   * The names of a load's files are omitted beyond this size, or a quarter of the table's share.
   */
  private static final int MAX_RECORD_BYTES = 64 << 10;

  private LoadTransitions() {}

  static Catalog requestCommit(Catalog catalog, CommitLoadRequest request) {
    OperationRecord operation = catalog.getOperation(request.getOperationId());
    if (operation.hasDecision()) {
      return catalog;
    }
    LoadRecord.Builder record = request.getRecord().toBuilder();
    if (request.getRecord().getSerializedSize()
        > Math.min(MAX_RECORD_BYTES, getShareBytes(catalog) / MIN_LOAD_COUNT)) {
      record.clearFiles();
    }
    return catalog.withOperation(
        operation.toBuilder().setCommitRequested(true).setLoad(record).build());
  }

  /** Returns {@code history} with the load of the committed {@code operation}. */
  static LoadHistory recordLoad(Catalog catalog, LoadHistory history, OperationRecord operation) {
    int number = history.getLastNumber() + 1;
    List<LoadRecord> loads = new ArrayList<>(history.getLoadsList());
    loads.add(
        operation.getLoad().toBuilder()
            .setNumber(number)
            .setOperationId(operation.getId())
            .setTimeMillis(operation.getDecision().getTimeMillis())
            .setTableVersion(operation.getDecision().getTableVersion())
            .build());
    long byteCount = loads.stream().mapToLong(LoadRecord::getSerializedSize).sum();
    while (loads.size() > MAX_LOAD_COUNT
        || (loads.size() > MIN_LOAD_COUNT && byteCount > getShareBytes(catalog))) {
      byteCount -= loads.removeFirst().getSerializedSize();
    }
    return history.toBuilder().clearLoads().addAllLoads(loads).setLastNumber(number).build();
  }

  static Catalog setPolicy(Catalog catalog, LoadPolicyRequest request) {
    TableRecord current = catalog.getTable(request.getTable(), request.getTableId());
    if (RecentRequests.isDuplicate(current, request.getRequestId())) {
      return catalog;
    }
    RecentRequests.checkSettingNotEvicted(current, request.getKnownPosition());
    TableRecord.Builder table =
        RecentRequests.recordRequest(catalog, current, request.getRequestId());
    table.getLoadHistoryBuilder().setAllowsNearDuplicates(request.getAllowsNearDuplicates());
    return catalog.withTable(table.build());
  }

  static LoadHistory readHistory(Catalog catalog, LoadHistoryRequest request) {
    LoadHistory history =
        catalog.getTable(request.getTable(), request.getTableId()).getLoadHistory();
    if (!request.hasLoadId()) {
      return history;
    }
    return history.toBuilder()
        .clearLoads()
        .addAllLoads(
            Iterables.filter(
                history.getLoadsList(),
                load ->
                    !load.getLoadId().isEmpty() && load.getLoadId().equals(request.getLoadId())))
        .build();
  }

  private static int getShareBytes(Catalog catalog) {
    return MAX_HISTORY_BYTES / catalog.state().getTablesCount();
  }
}
