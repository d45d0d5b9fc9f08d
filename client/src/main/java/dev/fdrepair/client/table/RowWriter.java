package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends atomic writes to their shard. */
final class RowWriter {
  private RowWriter() {}

  /**
   * Writes {@code mutations}, if the table has the version of {@code requiredView} or that has
   * none.
   */
  static CompletableFuture<WriteResult> writeRows(
      TableContext table, List<Mutation> mutations, ViewSelector requiredView) {
    if (mutations.isEmpty()) {
      return CompletableFuture.completedFuture(new WriteResult(true, List.of()));
    }
    return TableContext.startOperation(() -> {
      var request =
          WriteRequest.newBuilder()
              .setShard(getCommonShard(table, mutations))
              .setTableId(table.getTableId());
      mutations.forEach(mutation -> request.addMutations(mutation.toMessage(table.schema())));
      if (requiredView.hasVersion()) {
        request
            .setRequiredVersion(requiredView.getVersion())
            .setRequiredStartTimeMillis(requiredView.getStartTimeMillis());
      }
      return sendRequest(table, request, table.timeout());
    });
  }

  private static int getCommonShard(TableContext table, List<Mutation> mutations) {
    int shard = table.getShard(mutations.getFirst().getKey());
    for (int i = 1; i < mutations.size(); i++) {
      if (table.getShard(mutations.get(i).getKey()) != shard) {
        Schema schema = table.schema();
        throw new FdRepairException(
            ErrorCode.UNSUPPORTED,
            "an atomic write cannot span shards; only rows with equal values of %s always share one"
                .formatted(Lists.transform(schema.partitionColumns(), schema::getColumnName)));
      }
    }
    return shard;
  }

  private static CompletableFuture<WriteResult> sendRequest(
      TableContext table, WriteRequest.Builder request, Duration timeout) {
    Scheduler scheduler = table.client().getScheduler();
    long startNanos = scheduler.getNanoTime();
    WriteSession session = table.client().getSession(request.getShard());
    WriteId id = session.beginWrite();
    return table
        .getRouter()
        .writeToLeader(
            request.getShard(),
            RowMethods.WRITE_ROWS,
            request.setId(id).build(),
            RowWriter::markAsRetry,
            timeout)
        .whenComplete((response, _) -> session.endWrite(id, response))
        .thenCompose(response ->
            response.getStatus() == WriteResponse.Status.KNOWN_POSITION_OUTDATED
                ? sendRequest(
                    table, request, timeout.minusNanos(scheduler.getNanoTime() - startNanos))
                : CompletableFuture.completedFuture(decodeResponse(response)));
  }

  private static WriteRequest markAsRetry(WriteRequest request) {
    return request.toBuilder().setId(request.getId().toBuilder().setRetry(true)).build();
  }

  private static WriteResult decodeResponse(WriteResponse response) {
    return switch (response.getStatus()) {
      case APPLIED -> new WriteResult(true, response.getUnmatchedMutationsList());
      case CONDITION_FAILED -> new WriteResult(false, response.getUnmatchedMutationsList());
      case ROW_TOO_LARGE ->
          throw new FdRepairException(
              ErrorCode.LIMIT_EXCEEDED,
              "the write would grow a row beyond the limit of %d bytes"
                  .formatted(RowLimits.MAX_ROW_BYTES));
      case RESULT_EVICTED, KNOWN_POSITION_OUTDATED, UNRECOGNIZED ->
          throw new FdRepairException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the write may or may not have been applied: the shard has no record of its first attempt");
    };
  }
}
