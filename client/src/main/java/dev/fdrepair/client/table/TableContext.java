package dev.fdrepair.client.table;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.controller.proto.TableName;
import dev.fdrepair.client.routing.ChangeOutcomes;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.memory.MemoryAccount;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One table and the means to reach its shards.
 *
 * @param descriptor its shard count defines the shard numbers of the handle's public methods
 * @param partitioner chooses the shards of requests. After a split it can have more than {@code
 *     descriptor}
 * @param timeout the limit for one row request, including its retries
 * @param hasExplicitTimeout whether the caller chose {@code timeout}, which then also limits pages
 * @param resultMemory supplies the account for the rows of a read, on the thread that starts it
 * @param validator null unless this is the context of a cut whose shards can be read repeatedly
 */
record TableContext(
    TableClient client,
    TableDescriptor descriptor,
    Schema schema,
    Partitioner partitioner,
    Duration timeout,
    boolean hasExplicitTimeout,
    Supplier<MemoryAccount> resultMemory,
    AtomicBoolean hasAddedColumns,
    @Nullable ReadValidator validator) {
  /** A page of a selective scan reads a whole shard, so it gets a multiple of the timeout. */
  private static final int PAGE_TIMEOUT_FACTOR = 4;

  /** Returns the future of {@code operation}, or a failed future if the operation throws. */
  static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (FdRepairException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  TableContext withResultMemory(Supplier<MemoryAccount> newResultMemory) {
    return new TableContext(
        client,
        descriptor,
        schema,
        partitioner,
        timeout,
        hasExplicitTimeout,
        newResultMemory,
        hasAddedColumns,
        validator);
  }

  /** Returns a context with a validator, which is new unless this one has one. */
  TableContext withValidator() {
    return validator != null
        ? this
        : new TableContext(
            client,
            descriptor,
            schema,
            partitioner,
            timeout,
            hasExplicitTimeout,
            resultMemory,
            hasAddedColumns,
            new ReadValidator());
  }

  /** See {@link ReadValidator#validateRead}. */
  void validateRead(int shard, long multiRowWriteCount) {
    if (validator != null) {
      validator.validateRead(shard, multiRowWriteCount);
    }
  }

  /** Records the column count that a shard or the controller has reported for the table. */
  void recordColumnCount(int columnCount) {
    if (columnCount > schema.getColumnCount()) {
      hasAddedColumns.set(true);
    }
  }

  /**
   * Grows {@code memory} to {@code copyCount} times the size of {@code page}. It never shrinks, so
   * a reader that has been admitted is rarely refused later.
   */
  static <P extends MessageLite> P reservePage(MemoryAccount memory, P page, long copyCount) {
    memory.resizeTo(Math.max(memory.getReservedBytes(), copyCount * page.getSerializedSize()));
    return page;
  }

  int getShardCount() {
    return partitioner.getShardCount();
  }

  TableContext withShardCount(int shardCount) {
    return shardCount == getShardCount()
        ? this
        : new TableContext(
            client,
            descriptor,
            schema,
            new Partitioner(schema, shardCount),
            timeout,
            hasExplicitTimeout,
            resultMemory,
            hasAddedColumns,
            validator);
  }

  /** Returns a context whose public shard numbers are those of its requests. */
  TableContext withRequestShards() {
    return new TableContext(
        client,
        descriptor.toBuilder().setShardCount(getShardCount()).build(),
        schema,
        partitioner,
        timeout,
        hasExplicitTimeout,
        resultMemory,
        hasAddedColumns,
        validator);
  }

  /** Returns the shards that have the rows of the handle's {@code shard}. */
  List<Integer> listChildren(int shard) {
    int factor = getSplitFactor();
    int firstChild = factor * Objects.checkIndex(shard, getShardCount() / factor);
    return IntStream.range(firstChild, firstChild + factor).boxed().toList();
  }

  /** The inverse of {@link #listChildren}. */
  int getHandleShard(int shard) {
    return shard / getSplitFactor();
  }

  private int getSplitFactor() {
    int handleCount = client.getController().getShardMap().getShardCount(descriptor);
    if (getShardCount() % handleCount != 0) {
      throw new FdRepairException(
          ErrorCode.SHARD_SPLIT,
          "the view has %d shards, but the table has since been split into %d; open a new view"
              .formatted(getShardCount(), handleCount));
    }
    return getShardCount() / handleCount;
  }

  /**
   * Starts {@code call} with the latest known shard count, and again whenever that turns out to be
   * outdated.
   */
  <T> CompletableFuture<T> followSplits(Function<TableContext, CompletableFuture<T>> call) {
    TableContext current = withKnownShardCount();
    return startOperation(() -> call.apply(current))
        .exceptionallyCompose(failure ->
            isSplit(failure)
                ? fetchSplits(List.of(current)).thenCompose(_ -> followSplits(call))
                : CompletableFuture.failedFuture(failure));
  }

  /** Like {@link #followSplits}, for a {@code reader} that blocks. */
  <T> T readFollowingSplits(Function<TableContext, T> reader) {
    while (true) {
      TableContext current = withKnownShardCount();
      try {
        return reader.apply(current);
      } catch (FdRepairException failure) {
        if (!isSplit(failure)) {
          throw failure;
        }
        var _ = await(fetchSplits(List.of(current)));
      }
    }
  }

  static boolean isSplit(Throwable failure) {
    return FdRepairException.from(failure).getCode() == ErrorCode.SHARD_SPLIT;
  }

  TableContext withKnownShardCount() {
    return withShardCount(Math.max(getShardCount(), client.getKnownShardCount(getTableId())));
  }

  /** Yields a context with the table's current shard count. */
  CompletableFuture<TableContext> fetchShardCount() {
    TableName name = TableName.newBuilder().setName(descriptor.getName()).build();
    return client
        .getController()
        .callLeader(ControllerMethods.GET_TABLE, name, timeout)
        .thenCompose(
            current -> client.fetchNewGroups(current).thenApply(_ -> adoptShardCount(current)));
  }

  /**
   * Returns a context with the shard count of {@code current}, which the controller has just sent.
   */
  TableContext adoptShardCount(TableDescriptor current) {
    checkSameTable(current.getTableId());
    int shardCount = client.getController().getShardMap().getShardCount(current);
    if (shardCount > getShardCount()) {
      client.recordShardCount(getTableId(), shardCount);
      Futures.logFailure("Refreshing the shard map", client.fetchNewGroups(current));
    }
    return withShardCount(shardCount);
  }

  void checkSameTable(long tableId) {
    if (tableId != getTableId()) {
      throw new FdRepairException(
          ErrorCode.TABLE_NOT_FOUND,
          "table " + descriptor.getName() + " was dropped and created again; reopen it");
    }
  }

  /** Learns of the split that a shard of one of {@code tables} has reported. */
  static CompletableFuture<?> fetchSplits(Collection<TableContext> tables) {
    return Futures.collectResults(
            tables.stream()
                .map(table ->
                    table
                        .fetchShardCount()
                        .thenApply(current -> current.getShardCount() > table.getShardCount()))
                .toList())
        .thenAccept(areSplit -> {
          if (!areSplit.contains(true)) {
            throw new FdRepairException(
                ErrorCode.VERSION_EXPIRED,
                "the cluster has been restored from a backup that precedes a split; reconnect");
          }
        });
  }

  long getTableId() {
    return descriptor.getTableId();
  }

  Duration getPageTimeout() {
    return timeout.multipliedBy(PAGE_TIMEOUT_FACTOR);
  }

  TransactionCuts getCuts() {
    return client.getCuts(getTableId());
  }

  LeaderRouter getRouter() {
    return client.getController().getRouter();
  }

  ViewSelector.Builder createSelector() {
    return ViewSelector.newBuilder()
        .setTableId(getTableId())
        .setShardCount(getShardCount())
        .setColumnNamesHash(schema.hashColumnNames());
  }

  /** Returns the shard of {@code key}, or throws INVALID_INPUT if it has the wrong length. */
  int getShard(Key key) {
    if (key.values().size() != schema.keyColumns().size()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the primary key of table %s has the columns %s, but the key has %d values"
              .formatted(
                  descriptor.getName(),
                  Lists.transform(schema.keyColumns(), schema::getColumnName),
                  key.values().size()));
    }
    return partitioner.getShardOfKey(key.values());
  }

  <T> T await(CompletableFuture<T> future) {
    return client.getScheduler().await(future);
  }

  <T> T awaitWrite(Supplier<CompletableFuture<T>> sender) {
    return ChangeOutcomes.awaitChange(client.getScheduler(), sender);
  }

  <T> T awaitPage(CompletableFuture<T> page) {
    return await(applyExplicitTimeout(page));
  }

  /**
   * Like {@link #awaitPage(CompletableFuture)}, for a caller that has waited since {@code
   * startNanos}.
   */
  <T> T awaitPage(CompletableFuture<T> page, long startNanos) {
    return await(applyExplicitTimeout(page, getRemainingTime(startNanos)));
  }

  boolean hasExplicitTimeoutElapsed(long startNanos) {
    return hasExplicitTimeout && getRemainingTime(startNanos).isZero();
  }

  private Duration getRemainingTime(long startNanos) {
    return LeaderRouter.clampTimeout(
        timeout.minusNanos(client.getScheduler().getNanoTime() - startNanos));
  }

  /** Yields the result of {@code read}, or fails with UNAVAILABLE after an explicit timeout. */
  <T> CompletableFuture<T> applyExplicitTimeout(CompletableFuture<T> read) {
    return applyExplicitTimeout(read, timeout);
  }

  private <T> CompletableFuture<T> applyExplicitTimeout(
      CompletableFuture<T> read, Duration remainingTime) {
    if (!hasExplicitTimeout) {
      return read;
    }
    return client
        .getScheduler()
        .withTimeout(read, remainingTime, "the read of table " + descriptor.getName())
        .exceptionally(cause -> {
          FdRepairException failure = FdRepairException.from(cause);
          throw failure.getCode() == ErrorCode.TIMEOUT
              ? new FdRepairException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure)
              : failure;
        });
  }

  /** Returns a client for the passes of this table, not those of a later one with its name. */
  PassClient getPasses() {
    return client
        .getAdminClient()
        .withExpectedTable(ExpectedTable.of(descriptor))
        .getPassClient()
        .withReadTimeout(timeout);
  }

  /** Throws VERSION_EXPIRED if another pass has got the number of {@code pass} after a restore. */
  void confirmPass(Pass pass) {
    Pass current = getPasses().getPass(descriptor.getName(), pass.getNumber());
    if (current.getOperationId() != pass.getOperationId()
        || current.getSnapshotTimeMillis() != pass.getSnapshotTimeMillis()) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED, "a restore has removed pass " + pass.getNumber());
    }
  }

  /**
   * Returns the current table version if a reject can change the rewrites of {@code pass}, or 0.
   */
  long fetchOpenedVersion(Pass pass) {
    if (pass.getState() != Pass.State.DRY_RUN) {
      return 0;
    }
    TableName name = TableName.newBuilder().setName(descriptor.getName()).build();
    return await(client.getController().callLeader(ControllerMethods.GET_TABLE, name, timeout))
        .getVersion();
  }
}
