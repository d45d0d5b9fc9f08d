package dev.fdrepair.server.controller;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.admin.Loads;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.admin.proto.StartPassRequest;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.load.proto.CommitLoadRequest;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadHistoryRequest;
import dev.fdrepair.client.load.proto.LoadPolicyRequest;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.load.proto.LoadUndo;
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
    if (!request.hasRecord()) {
      return OperationTransitions.requestCommit(catalog, operation.getId());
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
            .setRulesVersion(operation.getTable().getRulesVersion())
            .clearUndos()
            .setTimeMillis(operation.getDecision().getTimeMillis())
            .setLogicalTime(
                operation.getDecision().getLogicalTime()
                    + operation.getTable().getTimeOffsetMillis())
            .setTableVersion(operation.getDecision().getTableVersion())
            .build());
    long byteCount = loads.stream().mapToLong(LoadRecord::getSerializedSize).sum();
    while (loads.size() > MAX_LOAD_COUNT
        || (loads.size() > MIN_LOAD_COUNT && byteCount > getShareBytes(catalog))) {
      byteCount -= loads.removeFirst().getSerializedSize();
    }
    return history.toBuilder().clearLoads().addAllLoads(loads).setLastNumber(number).build();
  }

  static Catalog startUndo(Catalog catalog, TableRecord table, StartPassRequest request) {
    LoadUndo.Builder undo =
        request.getReview().getLoadUndo().toBuilder()
            .clearFileIndex()
            .clearUndoneLoadIds()
            .clearEarlierUndoIds();
    LoadRecord load =
        Loads.getLoad(table.getTable().getName(), table.getLoadHistory(), undo.getLoad());
    if (!undo.getFile().isEmpty()) {
      int file = Loads.findFile(load, undo.getFile());
      if (load.getFileCount() == 1) {
        undo.clearFile();
      } else {
        undo.setFileIndex(file).setFile(load.getFiles(file));
      }
    }
    for (LoadRecord.Undo earlier : load.getUndosList()) {
      PassTransitions.checkPrecondition(
          !earlier.getFile().isEmpty() && !earlier.getFile().equals(undo.getFile()),
          "pass %d has already undone %s"
              .formatted(
                  earlier.getPass(), Loads.describeLoad(load.getNumber(), earlier.getFile())));
    }
    for (LoadRecord later : table.getLoadHistory().getLoadsList()) {
      if (later.getNumber() > load.getNumber() && later.getUndosCount() > 0) {
        undo.addUndoneLoadIds(later.getOperationId());
        later.getUndosList().forEach(earlier -> undo.addEarlierUndoIds(earlier.getOperationId()));
      }
    }
    Pass.Builder pass =
        Pass.newBuilder()
            .setOptions(PassTransitions.resolveOptions(PassOptions.getDefaultInstance()))
            .setLoadUndo(
                LoadUndo.newBuilder()
                    .setLoad(undo.getLoad())
                    .setFile(undo.getFile())
                    .setDryRun(undo.getDryRun()));
    return PassTransitions.openNewPass(
        catalog,
        table,
        pass,
        PassTransitions.createOperation(OperationKind.UNDO, request)
            .setReview(Review.newBuilder().setLoadUndo(undo))
            .setSourceOperationId(load.getOperationId()));
  }

  /** Marks the load that the committed {@code operation} has undone. */
  static void recordUndo(LoadHistory.Builder history, OperationRecord operation) {
    LoadUndo undo = operation.getReview().getLoadUndo();
    for (LoadRecord.Builder load : history.getLoadsBuilderList()) {
      if (load.getNumber() == undo.getLoad()) {
        load.addUndosBuilder()
            .setPass(operation.getPassNumber())
            .setOperationId(operation.getId())
            .setFile(undo.getFile());
      }
    }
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
