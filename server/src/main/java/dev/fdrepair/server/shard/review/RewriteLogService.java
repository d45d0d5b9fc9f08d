package dev.fdrepair.server.shard.review;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.LoggedRewrite;
import dev.fdrepair.client.table.proto.RewriteLogRequest;
import dev.fdrepair.client.table.proto.RewritePage;
import dev.fdrepair.client.table.proto.RowRewritesRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.shard.state.RequestMemory;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.CellRewrite;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Serves rewrite logs. It keeps no state, and decodes the entries in background tasks. */
public final class RewriteLogService {
  private static final int PAGE_BYTES = 512 << 10;

  private final IntFunction<ShardReplica> replicas;

  public RewriteLogService(IntFunction<ShardReplica> replicas) {

    this.replicas = replicas;
  }

  public void registerHandlers(Dispatcher dispatcher, RequestMemory memory) {

    dispatcher.register(RowMethods.READ_REWRITE_LOG, memory.wrapPageHandler(this::readRewriteLog));
    dispatcher.register(
        RowMethods.FIND_ROW_REWRITES, memory.wrapPageHandler(this::findRowRewrites));
  }

  private CompletableFuture<RewritePage> readRewriteLog(RewriteLogRequest request) {
    if (request.getFirstIndex() < 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "first_index " + request.getFirstIndex() + " is negative");
    }
    return readInTask(
        request.getShard(),
        ShardReplica.selectLiveTable(request.getTableId(), request.getShardCount()),
        table -> {
          table
              .participant()
              .getRetained()
              .checkPatchUnchanged(request.getOperationId(), request.getOpenedVersion());
          if (table.hasMissedPass(request.getOperationId())) {
            return RewritePage::getDefaultInstance;
          }
          RewriteLog log =
              table.getRewriteLog(request.getOperationId(), request.getStartTimeMillis());
          boolean isPassConfirmed =
              table
                  .participant()
                  .hasStartTime(request.getOperationId(), request.getStartTimeMillis());
          return () ->
              readPage(log, request).toBuilder().setIsPassConfirmed(isPassConfirmed).build();
        });
  }

  private CompletableFuture<RewritePage> findRowRewrites(RowRewritesRequest request) {
    return readInTask(
        request.getShard(),
        ShardReplica.selectLiveTable(request.getTableId(), request.getShardCount()),
        table -> {
          List<Value> key =
              CellReader.decodeKey(request.getKey(), table.getSchema().keyColumns().size());
          return () ->
              findEntries(table.store().findLogsOfRow(key, request.getFirstOperationId()), key);
        });
  }

  private CompletableFuture<RewritePage> readInTask(
      int shard, ViewSelector liveTable, Function<ShardTable, Callable<RewritePage>> taskFactory) {
    return replicas.apply(shard).readInTask(liveTable, taskFactory);
  }

  private static RewritePage readPage(RewriteLog log, RewriteLogRequest request) {
    RewritePage.Builder page = RewritePage.newBuilder();
    int entryCount = log.getEntryCount();
    int index = request.getFirstIndex();
    int byteCount = 0;
    var decisionIds = new LongOpenHashSet(request.getDecisionIdsList());
    LongIterator entryIds = LongIterators.EMPTY_ITERATOR;
    for (; index < entryCount && byteCount < PAGE_BYTES; index++) {
      if (!decisionIds.isEmpty()) {
        entryIds = entryIds.hasNext() ? entryIds : log.readDecisionIds(index).iterator();
        if (!decisionIds.contains(entryIds.nextLong())) {
          continue;
        }
      }
      LogEntry entry = log.getEntry(index);
      if (entry.rewrite().isLogged()) {
        LoggedRewrite rewrite = encodeEntry(request.getOperationId(), entry);
        page.addRewrites(rewrite);
        byteCount += rewrite.getSerializedSize();
      }
    }
    return page.setHasMore(index < entryCount).setNextIndex(index).build();
  }

  private static RewritePage findEntries(Iterator<RewriteLog> logs, List<Value> key) {
    RewritePage.Builder page = RewritePage.newBuilder();
    int byteCount = 0;
    while (byteCount < PAGE_BYTES && logs.hasNext()) {
      RewriteLog log = logs.next();
      for (LogEntry entry : log.findEntries(key)) {
        if (entry.rewrite().isLogged()) {
          LoggedRewrite rewrite = encodeEntry(log.getOperationId(), entry);
          page.addRewrites(rewrite);
          byteCount += rewrite.getSerializedSize();
        }
      }
    }
    return page.setHasMore(logs.hasNext()).build();
  }

  @SuppressWarnings("EnumOrdinal") // RewriteReason keeps its ordinals stable.
  private static LoggedRewrite encodeEntry(long operationId, LogEntry entry) {
    CellRewrite rewrite = entry.rewrite();
    Explanation explanation = rewrite.explanation();
    var cells = new CellWriter();
    cells.writeCell(rewrite.oldValue());
    cells.writeCell(rewrite.newValue());
    explanation.topValues().forEach(vote -> cells.writeCell(vote.value()));
    return LoggedRewrite.newBuilder()
        .setOperationId(operationId)
        .setKey(CellWriter.encodeCells(rewrite.key()))
        .setColumn(rewrite.column())
        .setCells(cells.finish())
        .setClassId(rewrite.classId())
        .setRuleIndex(rewrite.ruleIndex())
        .setReason(rewrite.reason().ordinal())
        .setSuperseded(entry.superseded())
        .setDecisionId(rewrite.decisionId())
        .setConfidence(rewrite.confidence())
        .setSpreadsEdit(rewrite.spreadEditTime() != 0 && rewrite.reason().isRepair())
        .setDecision(explanation.decision())
        .addAllClassRuleIndexes(explanation.ruleIndexes())
        .setClassCellCount(explanation.cellCount())
        .addAllVoteCounts(Lists.transform(explanation.topValues(), ValueCount::count))
        .build();
  }
}
