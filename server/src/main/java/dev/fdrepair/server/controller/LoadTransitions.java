package dev.fdrepair.server.controller;

import static dev.fdrepair.server.controller.LoadHistoryLimits.MAX_HISTORY_BYTES;
import static dev.fdrepair.server.controller.LoadHistoryLimits.MAX_LOAD_COUNT;
import static dev.fdrepair.server.controller.LoadHistoryLimits.MIN_LOAD_COUNT;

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
  /** The names of a load's files are omitted beyond this size. */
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
    int maxRecordBytes =
        catalog.getClusterVersion().sharesLoadHistoryByUse()
            ? MAX_RECORD_BYTES
            : Math.min(MAX_RECORD_BYTES, getShareBytes(catalog) / MIN_LOAD_COUNT);
    if (request.getRecord().getSerializedSize() > maxRecordBytes) {
      record.clearFiles();
    }
    return LoadHistoryLimits.shrinkHistories(catalog)
        .withOperation(operation.toBuilder().setCommitRequested(true).setLoad(record).build());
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
        || (!catalog.getClusterVersion().sharesLoadHistoryByUse()
            && loads.size() > MIN_LOAD_COUNT
            && byteCount > getShareBytes(catalog))) {
      byteCount -= loads.removeFirst().getSerializedSize();
    }
    return LoadHistoryLimits.expireEvictedIds(
        history.toBuilder().clearLoads().addAllLoads(loads).setLastNumber(number).build());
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
    if (catalog.getClusterVersion().recordsReplacedWrites()) {
      Loads.describeHistory(table.getLoadHistory(), load, undo);
    }
    undo.setCountsIndependentRows(catalog.getClusterVersion().countsIndependentRows());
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
        LoadRecord.Undo.Builder record =
            load.addUndosBuilder()
                .setPass(operation.getPassNumber())
                .setOperationId(operation.getId())
                .setFile(undo.getFile());
        // Another table's load can have removed the names since the undo began.
        if (undo.hasFileIndex() && load.getFilesCount() == 0) {
          record.setFileIndex(undo.getFileIndex());
        }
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
        .clearEvictedIdHashes()
        .clearEvictedIdNumbers()
        .addAllLoads(LoadHistoryLimits.findEvictedLoads(history, request.getLoadId()))
        .addAllLoads(
            Iterables.filter(
                history.getLoadsList(),
                load ->
                    !load.getLoadId().isEmpty() && load.getLoadId().equals(request.getLoadId())))
        .build();
  }

  /** Returns a table's space before {@code ClusterVersion.sharesLoadHistoryByUse}. */
  private static int getShareBytes(Catalog catalog) {
    return MAX_HISTORY_BYTES / catalog.state().getTablesCount();
  }
}
