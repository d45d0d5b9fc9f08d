package dev.fdrepair.server.shard.state;

import com.google.protobuf.MessageLite;
import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.proto.LookupRequest;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Wraps handlers, so that a request holds a reservation until it completes or gets OVERLOADED. */
public record RequestMemory(MemoryBudget budget) {
  /** The futures, timers and messages of an incomplete request. */
  private static final long REQUEST_OVERHEAD_BYTES = 2 << 10;

  /** A request exists as a message, as decoded cells, as a log entry and in two appends. */
  private static final long REQUEST_COPY_COUNT = 5;

  /**
   * The objects of one value or operand of a filter, in the message and in the compiled filter's
   * sets.
   */
  private static final long FILTER_VALUE_BYTES = 160;

  /**
   * The objects of one written cell, which has as few as two encoded bytes, until it is in a
   * memtable. It also covers the column indexes of a write that is not decoded whole.
   */
  private static final long CELL_BYTES = 80;

  /** Likewise for one mutation. */
  private static final long MUTATION_BYTES = 300;

  /** The message and the lock of one prepared mutation. */
  private static final long PREPARED_MUTATION_BYTES = 400;

  /** A page and the buffers in which it is encoded. */
  private static final long PAGE_BYTES = 2 << 20;

  public static long estimateHeapBytes(MessageLite request) {
    return REQUEST_OVERHEAD_BYTES
        + REQUEST_COPY_COUNT * request.getSerializedSize()
        + FILTER_VALUE_BYTES * countFilterValues(request);
  }

  /** Returns the heap that each replica needs while {@code write} is prepared. */
  static long estimatePreparedBytes(WriteRequest write) {
    return REQUEST_OVERHEAD_BYTES
        + 2L * write.getSerializedSize()
        + PREPARED_MUTATION_BYTES * write.getMutationsCount()
        + FILTER_VALUE_BYTES * countFilterValues(write);
  }

  private static long estimateMutationBytes(WriteRequest write) {
    long cellCount = 0;
    for (RowMutation mutation : write.getMutationsList()) {
      cellCount += mutation.getColumnsCount();
    }
    return MUTATION_BYTES * write.getMutationsCount()
        + CELL_BYTES * Math.min(cellCount, DecodedMutation.MAX_DECODED_CELL_COUNT);
  }

  private static long countFilterValues(MessageLite message) {
    return switch (message) {
      case ScanRequest scan -> countFilterValues(scan.getFilter());
      case LookupRequest lookup -> countFilterValues(lookup.getScan());
      case WriteRequest write ->
          write.getMutationsList().stream()
              .mapToLong(mutation -> countFilterValues(mutation.getCondition()))
              .sum();
      case FilterExpression filter ->
          filter.getValuesCount()
              + filter.getOperandsCount()
              + filter.getOperandsList().stream().mapToLong(RequestMemory::countFilterValues).sum();
      default -> 0;
    };
  }

  /** {@code handler} reserves its response from the account that it receives. */
  public <Q extends MessageLite, R> Function<Q, CompletableFuture<R>> wrapHandler(
      BiFunction<Q, MemoryAccount, CompletableFuture<R>> handler) {
    return request -> {
      MemoryAccount account = budget.openAccount(MemoryPool.REQUESTS);
      account.reserveBytes(estimateHeapBytes(request));
      if (request instanceof WriteRequest write) {
        // These objects have a fixed bound, so they delay other requests but never refuse this one.
        account.forceReserveBytes(estimateMutationBytes(write));
      }
      return CompletableFuture.completedFuture(request)
          .thenCompose(_ -> handler.apply(request, account))
          .whenComplete((_, _) -> account.close());
    };
  }

  /** Like {@link #wrapHandler}, for a handler that responds with one page. */
  public <Q extends MessageLite, R> Function<Q, CompletableFuture<R>> wrapPageHandler(
      Function<Q, CompletableFuture<R>> handler) {
    return wrapHandler((request, account) -> {
      account.reserveBytes(PAGE_BYTES);
      return handler.apply(request);
    });
  }
}
