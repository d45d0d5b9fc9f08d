package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.proto.WriteResponse;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends writes to one shard. */
final class RowWriter {
  private RowWriter() {}

  /** Sends {@code request} under a new id, and again for as long as the shard asks for that. */
  static CompletableFuture<WriteResponse> sendWrite(
      TableContext table, WriteRequest.Builder request, Duration timeout) {
    Scheduler scheduler = table.client().getScheduler();
    long startNanos = scheduler.getNanoTime();
    WriteSession session = table.client().getSession(request.getShard());
    WriteId id = session.beginWrite();
    return sendWithId(table, request.setId(id).build(), timeout)
        .whenComplete((response, _) -> session.endWrite(id, response))
        .thenCompose(response ->
            response.getStatus() == WriteResponse.Status.KNOWN_POSITION_OUTDATED
                ? sendWrite(
                    table, request, timeout.minusNanos(scheduler.getNanoTime() - startNanos))
                : CompletableFuture.completedFuture(response));
  }

  static CompletableFuture<WriteResponse> sendWithId(
      TableContext table, WriteRequest request, Duration timeout) {
    return table
        .getRouter()
        .writeToLeader(
            request.getShard(), RowMethods.WRITE_ROWS, request, RowWriter::markAsRetry, timeout);
  }

  private static WriteRequest markAsRetry(WriteRequest request) {
    return request.toBuilder().setId(request.getId().toBuilder().setRetry(true)).build();
  }

  static WriteResult decodeResponse(WriteResponse response) {
    return switch (response.getStatus()) {
      case APPLIED -> new WriteResult(true, response.getUnmatchedMutationsList());
      case CONDITION_FAILED -> new WriteResult(false, response.getUnmatchedMutationsList());
      case ROW_TOO_LARGE ->
          throw new FdRepairException(
              ErrorCode.LIMIT_EXCEEDED,
              "the write would grow a row beyond the limit of %d bytes"
                  .formatted(RowLimits.MAX_ROW_BYTES));
      case SHARD_SPLIT ->
          throw new FdRepairException(
              ErrorCode.SHARD_SPLIT, "the table's shards have been split; nothing was written");
      case RESULT_EVICTED, KNOWN_POSITION_OUTDATED, CONFLICT, UNRECOGNIZED ->
          throw new FdRepairException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the write may or may not have been applied: the shard has no record of its first attempt");
    };
  }
}
