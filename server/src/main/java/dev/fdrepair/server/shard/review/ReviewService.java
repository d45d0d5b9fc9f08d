package dev.fdrepair.server.shard.review;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.table.proto.DecisionPage;
import dev.fdrepair.client.table.proto.DecisionRecord;
import dev.fdrepair.client.table.proto.DecisionsRequest;
import dev.fdrepair.client.table.proto.ExceptionPage;
import dev.fdrepair.client.table.proto.ExceptionRecord;
import dev.fdrepair.client.table.proto.ExceptionsRequest;
import dev.fdrepair.client.table.proto.ExemptCell;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.core.table.MarkedCell;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.shard.state.RequestMemory;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.DecisionBlocks;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Serves decisions and exceptions. It keeps no state, and reads in background tasks. */
public final class ReviewService {
  private static final int PAGE_BYTES = 512 << 10;
  private static final int MAX_EXCEPTIONS_PER_PAGE = 128;

  private final IntFunction<ShardReplica> replicas;

  public ReviewService(IntFunction<ShardReplica> replicas) {
    this.replicas = replicas;
  }

  public void registerHandlers(Dispatcher dispatcher, RequestMemory memory) {

    dispatcher.register(ReviewMessages.READ_DECISIONS, memory.wrapPageHandler(this::readDecisions));
    dispatcher.register(
        ReviewMessages.LIST_EXCEPTIONS, memory.wrapPageHandler(this::listExceptions));
  }

  private CompletableFuture<DecisionPage> readDecisions(DecisionsRequest request) {
    if (request.getFirstBlock() < 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "first_block " + request.getFirstBlock() + " is negative");
    }
    return replicas
        .apply(request.getShard())
        .readInTask(
            ShardReplica.selectLiveTable(request.getTableId(), request.getShardCount()),
            table -> {
              if (table.hasMissedPass(request.getOperationId())) {
                return DecisionPage::getDefaultInstance;
              }
              RewriteLog log =
                  table.getRewriteLog(request.getOperationId(), request.getStartTimeMillis());
              boolean isPassConfirmed =
                  table
                      .participant()
                      .hasStartTime(request.getOperationId(), request.getStartTimeMillis());
              return () ->
                  readDecisionPage(log.getDecisionBlocks(), request).toBuilder()
                      .setIsPassConfirmed(isPassConfirmed)
                      .build();
            });
  }

  private CompletableFuture<ExceptionPage> listExceptions(ExceptionsRequest request) {
    ShardReplica replica = replicas.apply(request.getShard());
    return replica.readInTask(
        request.getView(),
        table -> {
          TableSnapshot snapshot =
              replica
                  .getViews()
                  .openRows(table, request.getView(), table.getSchema().getColumnCount())
                  .snapshot();
          Schema schema = table.getSchema();
          return () -> readExceptionPage(snapshot, schema, request);
        });
  }

  private static DecisionPage readDecisionPage(DecisionBlocks blocks, DecisionsRequest request)
      throws InvalidProtocolBufferException {
    DecisionPage.Builder page = DecisionPage.newBuilder();
    Set<Long> ids = Set.copyOf(request.getIdsList());
    int byteCount = 0;
    for (int block = request.getFirstBlock(); block < blocks.getBlockCount(); block++) {
      if (byteCount >= PAGE_BYTES
          || page.getDecisionsCount() >= Math.max(1, request.getPageSize())) {
        return page.setNextBlock(block).build();
      }
      for (DecisionRecord decision :
          DecisionBlockFormat.readBlock(
              blocks.readBlock(block),
              record ->
                  record.getConfidence() <= request.getMaxConfidence()
                      && (ids.isEmpty() || ids.contains(record.getId())))) {
        page.addDecisions(decision);
        byteCount += decision.getSerializedSize();
      }
    }
    return page.build();
  }

  private static ExceptionPage readExceptionPage(
      TableSnapshot snapshot, Schema schema, ExceptionsRequest request) {
    var exceptionsById = new TreeMap<Long, ExceptionRecord>();
    ExceptionPage.Builder page = ExceptionPage.newBuilder();
    Set<Long> ids = Set.copyOf(request.getIdsList());
    Determinants determinants = ReviewMessages.decodeDeterminants(request.getDeterminantsMap());
    MarkedCell.findCells(snapshot.getBatches(determinants))
        .filter(cell -> !request.hasAfterId() || cell.exceptionId() > request.getAfterId())
        .filter(cell -> ids.isEmpty() || ids.contains(cell.exceptionId()))
        .forEach(cell -> {
          if (page.getHasMore() && cell.exceptionId() > exceptionsById.lastKey()) {
            return;
          }
          var exception = ExceptionRecord.newBuilder().setId(cell.exceptionId()).setCellCount(1);
          if (ids.isEmpty()) {
            exception.addCells(encodeCell(cell, schema));
          }
          exceptionsById.merge(
              cell.exceptionId(), exception.build(), ReviewMessages::mergeExceptions);
          if (exceptionsById.size() > MAX_EXCEPTIONS_PER_PAGE) {
            exceptionsById.pollLastEntry();
            page.setHasMore(true);
          }
        });
    return page.addAllExceptions(exceptionsById.values()).build();
  }

  private static ExemptCell encodeCell(MarkedCell cell, Schema schema) {
    return ExemptCell.newBuilder()
        .addAllKey(ReviewMessages.encodeKey(cell.getKey(schema)))
        .setCell(ReviewMessages.encodeCell(cell.column(), cell.getValue()))
        .build();
  }
}
