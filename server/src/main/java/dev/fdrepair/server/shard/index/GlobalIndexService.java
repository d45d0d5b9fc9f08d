package dev.fdrepair.server.shard.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.table.proto.GlobalIndexRequest;
import dev.fdrepair.client.table.proto.GlobalIndexResponse;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.shard.proto.ChangedShards;
import dev.fdrepair.server.shard.proto.EmptyParts;
import dev.fdrepair.server.shard.proto.GlobalIndexChanges;
import dev.fdrepair.server.shard.proto.GlobalIndexValues;
import dev.fdrepair.server.shard.state.Announcer;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves, builds and updates the global index parts of the shards that a node leads. A part lasts
 * for one {@link TableEpoch}. The first lookup after that starts a build, and every shard that is
 * asked for all of its values, or for its empty parts, builds its own part too. The first lookup in
 * a new table version adds the values of the commits since the last one. Thread-safe.
 */
public final class GlobalIndexService {
  private static final Logger LOGGER = LoggerFactory.getLogger(GlobalIndexService.class);

  /** After this wait for the values of a commit, a lookup asks every shard. */
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * The next build waits this multiple of the last one's duration, which bounds their share of the
   * CPU.
   */
  private static final int BUILD_DELAY_FACTOR = 4;

  private static final Duration MAX_BUILD_DELAY = Duration.ofSeconds(30);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_HASH_COUNT = 64;

  /** A larger shard probably has values for every part, and all builds would wait for its scan. */
  private static final int MAX_SUMMARIZED_ROW_COUNT = 65_536;

  private final Environment environment;
  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final PartUpdater updater;
  private final IntFunction<ShardReplica> replicas;

  /** Guarded by this service, like the fields of its values. */
  private final Map<SlotKey, Slot> slots = new LinkedHashMap<>();

  private record SlotKey(int shard, long tableId, GlobalIndexKey indexKey) {
    static SlotKey of(GlobalIndexRequest request) {
      return new SlotKey(request.getShard(), request.getView().getTableId(), request.getKey());
    }
  }

  /** What one shard has of one global index. */
  private static final class Slot {
    final SharedRounds<List<EmptyParts>> emptyPartRounds = new SharedRounds<>();
    ShardReplica replica;
    TableEpoch epoch;
    @Nullable GlobalIndexPart part;
    @Nullable CommitHistory history;

    /** The table version of {@link #values} and {@link #summary}. */
    long version;

    @Nullable ShardValues values;
    @Nullable CompletableFuture<PartUpdater.Summary> summary;
    boolean areValuesUsed;

    /** The part's latest build or update. It never fails. */
    CompletableFuture<?> update = CompletableFuture.completedFuture(true);

    long nextBuildNanos;
    long nextUpdateNanos;

    Slot(ShardReplica replica, TableEpoch epoch, long nextBuildNanos) {
      this.replica = replica;
      this.epoch = epoch;
      this.nextBuildNanos = nextBuildNanos;
      this.nextUpdateNanos = nextBuildNanos;
    }

    void closeValues() {
      Optional.ofNullable(values).ifPresent(ShardValues::close);
      values = null;
    }

    void clear() {
      Optional.ofNullable(part).ifPresent(GlobalIndexPart::close);
      part = null;
      Optional.ofNullable(history).ifPresent(CommitHistory::close);
      history = null;
      summary = null;
      closeValues();
    }
  }

  public GlobalIndexService(
      Environment environment, ControllerClient controller, IntFunction<ShardReplica> replicas) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.controller = controller;
    this.updater = new PartUpdater(scheduler, controller.getRouter());
    this.replicas = replicas;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(RowMethods.FIND_SHARDS, this::findShards);
    dispatcher.register(Announcer.ADD_VALUES, this::addValues);
    dispatcher.register(PartUpdater.READ_VALUES, request -> readSlot(request, this::readValues));
    dispatcher.register(PartUpdater.READ_CHANGES, request -> readSlot(request, this::readChanges));
    dispatcher.register(
        PartUpdater.LIST_CHANGED_SHARDS, request -> readSlot(request, this::listChangedShards));
    dispatcher.register(
        PartUpdater.READ_EMPTY_PARTS, request -> readSlot(request, this::readEmptyParts));
    dispatcher.register(
        PartUpdater.LIST_SOURCE_SHARDS, request -> readSlot(request, this::listSourceShards));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The nested future is unwrapped.
  private CompletableFuture<GlobalIndexResponse> findShards(GlobalIndexRequest request) {
    RowLimits.checkLimit(
        "the number of values in the lookup", request.getHashesCount(), MAX_HASH_COUNT);
    ShardReplica replica = replicas.apply(request.getShard());
    return replica
        .readRows(request.getView(), List.of(), table -> findShards(replica, table, request))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<GlobalIndexResponse> findShards(
      ShardReplica replica, ShardTable table, GlobalIndexRequest request) {
    GlobalIndexResponse.Builder response = GlobalIndexResponse.newBuilder();
    if (!table.participant().getRetained().getGlobalIndexes().contains(request.getKey())
        || getPartCount(request) == 0) {
      return CompletableFuture.completedFuture(
          response.setState(GlobalIndexResponse.State.UNKNOWN_KEY).build());
    }
    response
        .setTableColumnCount(table.getCommittedSchema().getColumnCount())
        .setVersion(table.selectCurrentVersion(request.getView().getTableId()));
    long version = response.getVersion().getVersion();
    GlobalIndexPart part;
    CompletableFuture<?> update;
    synchronized (this) {
      Slot slot = openSlot(replica, table, request);
      startBuildIfDue(slot, table, request);
      part = slot.part;
      update =
          awaitVersion(slot, request, version, scheduler.getNanoTime() + UPDATE_TIMEOUT.toNanos());
    }
    return update.handle((_, _) -> {
      Optional.ofNullable(part)
          .flatMap(present -> present.findShards(request.getHashesList(), version))
          .ifPresentOrElse(
              response::addAllShards, () -> response.setState(GlobalIndexResponse.State.BUILDING));
      return response.build();
    });
  }

  /**
   * Completes, at the deadline at the latest, once no update can bring the part to {@code version}.
   */
  private synchronized CompletableFuture<?> awaitVersion(
      Slot slot, GlobalIndexRequest request, long version, long deadlineNanos) {
    GlobalIndexPart part = slot.part;
    long nowNanos = scheduler.getNanoTime();
    if (part == null
        || part.isClosed()
        || part.getLastVersion().orElse(version) >= version
        || nowNanos - deadlineNanos >= 0
        || (slot.update.isDone() && nowNanos - slot.nextUpdateNanos < 0)) {
      return CompletableFuture.completedFuture(true);
    }
    if (slot.update.isDone()) {
      slot.update =
          scheduler
              .startTask("global-index-update", createUpdateTask(part, request))
              .exceptionally(failure -> {
                LOGGER.debug(
                    "Shard {} has not updated its part of a global index: {}",
                    request.getShard(),
                    failure.getMessage());
                synchronized (this) {
                  slot.nextUpdateNanos = scheduler.getNanoTime() + MIN_RETRY_DELAY.toNanos();
                }
                return true;
              });
    }
    return scheduler
        .withTimeout(
            slot.update, Duration.ofNanos(deadlineNanos - nowNanos), "the update of a global index")
        .thenCompose(_ -> awaitVersion(slot, request, version, deadlineNanos));
  }

  /** Without a part it adds nothing, because a later build reads the values. */
  private CompletableFuture<Empty> addValues(GlobalIndexRequest request) {
    return replicas
        .apply(request.getShard())
        .getGroup()
        .readLinearizably(() -> {
          synchronized (this) {
            Slot slot = slots.get(SlotKey.of(request));
            if (slot != null && slot.part != null) {
              slot.part.addValues(request.getHashesList(), request.getSourceShard());
            }
          }
          return Empty.getDefaultInstance();
        });
  }

  /** Runs on the Raft executor, under this service's lock. */
  private interface SlotReader<T> {
    CompletableFuture<T> read(Slot slot, ShardTable table, GlobalIndexRequest request);
  }

  /** Calls {@code reader} with a slot that has an open history. */
  private <T> CompletableFuture<T> readSlot(GlobalIndexRequest request, SlotReader<T> reader) {
    ShardReplica replica = replicas.apply(request.getShard());
    return replica.readInLease(
        request.getView(),
        table -> {
          if (!table.participant().getRetained().getAnnouncedIndexes().contains(request.getKey())) {
            throw new FdRepairException(
                ErrorCode.FAILED_PRECONDITION,
                "shard " + request.getShard() + " does not have the index yet");
          }
          synchronized (this) {
            Slot slot = openSlot(replica, table, request);
            if (slot.history == null || slot.history.isClosed()) {
              slot.history =
                  new CommitHistory(
                      replica, table, request.getKey(), getPartCount(request), openAccount());
            }
            return reader.read(slot, table, request);
          }
        });
  }

  private CompletableFuture<GlobalIndexChanges> readChanges(
      Slot slot, ShardTable table, GlobalIndexRequest request) {
    return requireNonNull(slot.history).summarizeChanges(request.getKnownVersion());
  }

  private CompletableFuture<ChangedShards> listChangedShards(
      Slot slot, ShardTable table, GlobalIndexRequest request) {
    if (slot.summary == null || slot.summary.isCompletedExceptionally()) {
      slot.summary = updater.fetchSummary(request, getPartCount(request), slot.version);
    }
    return slot.summary.thenApply(
        summary -> summary.listChangedShards(request.getSourceShard(), request.getKnownVersion()));
  }

  private CompletableFuture<GlobalIndexValues> readValues(
      Slot slot, ShardTable table, GlobalIndexRequest request) {
    if (!request.hasKnownVersion()) {
      startBuildIfDue(slot, table, request);
      return readAllValues(slot, table, request);
    }
    return requireNonNull(slot.history)
        .readPart(request.getSourceShard(), request.getKnownVersion())
        .thenCompose(values ->
            values
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> readSlot(request, this::readAllValues)));
  }

  private CompletableFuture<GlobalIndexValues> readAllValues(
      Slot slot, ShardTable table, GlobalIndexRequest request) {
    long version = slot.version;
    return readColumn(slot, table, request, values -> values.readPart(request.getSourceShard()))
        .thenApply(part -> part.setFirstVersion(version).setTableVersion(version).build());
  }

  /** A write that precedes a part has not been announced to it, so no earlier round will do. */
  private CompletableFuture<ChangedShards> listSourceShards(
      Slot slot, ShardTable table, GlobalIndexRequest request) {
    return slot.emptyPartRounds
        .joinNextRound(() -> updater.fetchEmptyParts(request, getPartCount(request)))
        .thenApply(parts -> PartUpdater.listSourceShards(parts, request.getSourceShard()));
  }

  private CompletableFuture<EmptyParts> readEmptyParts(
      Slot slot, ShardTable table, GlobalIndexRequest request) {
    startBuildIfDue(slot, table, request);
    EmptyParts.Builder response = EmptyParts.newBuilder().setTableVersion(slot.version);
    return table.store().estimateRowCount() > MAX_SUMMARIZED_ROW_COUNT
        ? CompletableFuture.completedFuture(response.build())
        : readColumn(slot, table, request, ShardValues::findEmptyParts)
            .thenApply(
                parts -> response.setBitmap(ByteString.copyFrom(parts.toByteArray())).build());
  }

  private <T> CompletableFuture<T> readColumn(
      Slot slot,
      ShardTable table,
      GlobalIndexRequest request,
      Function<ShardValues, CompletableFuture<T>> reader) {
    if (slot.values == null) {
      slot.values =
          new ShardValues(slot.replica, table, request, getPartCount(request), openAccount());
    }
    slot.areValuesUsed = !slot.values.hasFailed();
    return reader
        .apply(slot.values)
        .exceptionally(failure -> {
          // The reader must not repeat a scan that has failed for lack of memory.
          throw new FdRepairException(
              ErrorCode.FAILED_PRECONDITION, FdRepairException.from(failure).getMessage(), failure);
        });
  }

  /** Returns the slot, without anything of an earlier epoch. */
  private Slot openSlot(ShardReplica replica, ShardTable table, GlobalIndexRequest request) {
    TableEpoch epoch = TableEpoch.of(replica, table);
    if (slots.isEmpty()) {
      scheduler.schedule(SWEEP_INTERVAL, this::sweepSlots);
    }
    Slot slot =
        slots.computeIfAbsent(
            SlotKey.of(request), _ -> new Slot(replica, epoch, scheduler.getNanoTime()));
    if (!slot.epoch.equals(epoch)) {
      slot.clear();
      slot.epoch = epoch;
    }
    long version = table.store().getVersion();
    if (slot.version != version) {
      slot.version = version;
      slot.summary = null;
      slot.closeValues();
    }
    slot.replica = replica;
    return slot;
  }

  /** A build waits for an open operation, which needs the CPU. */
  private void startBuildIfDue(Slot slot, ShardTable table, GlobalIndexRequest request) {
    long startNanos = scheduler.getNanoTime();
    if ((slot.part != null && !slot.part.isClosed())
        || !slot.update.isDone()
        || startNanos - slot.nextBuildNanos < 0
        || table.participant().isOperationOpen()) {
      return;
    }
    var part = new GlobalIndexPart(openAccount());
    slot.part = part;
    slot.update =
        scheduler
            .startBackgroundTask("global-index-build", createUpdateTask(part, request))
            .handle((_, failure) -> {
              Duration duration = Duration.ofNanos(scheduler.getNanoTime() - startNanos);
              Duration delay =
                  Comparators.min(duration.multipliedBy(BUILD_DELAY_FACTOR), MAX_BUILD_DELAY);
              if (failure != null) {
                LOGGER.debug(
                    "Shard {} has built no part of a global index: {}",
                    request.getShard(),
                    failure.getMessage());
                part.close();
                delay = Comparators.max(delay, MIN_RETRY_DELAY);
              }
              synchronized (this) {
                slot.nextBuildNanos = scheduler.getNanoTime() + delay.toNanos();
              }
              return true;
            });
  }

  private Callable<Object> createUpdateTask(GlobalIndexPart part, GlobalIndexRequest request) {
    return Executors.callable(() -> {
      try (MemoryAccount memory = openAccount()) {
        updater.updatePart(part, request, getPartCount(request), memory);
      }
    });
  }

  /** Releases the memory of ended epochs, of dropped indexes, and of values that no build reads. */
  private synchronized void sweepSlots() {
    slots
        .entrySet()
        .removeIf(entry -> {
          Slot slot = entry.getValue();
          if (!slot.areValuesUsed) {
            slot.closeValues();
          }
          slot.areValuesUsed = false;
          boolean isUsable =
              slot.epoch.isCurrent(
                  slot.replica, entry.getKey().tableId(), entry.getKey().indexKey());
          if (!isUsable) {
            slot.clear();
          }
          return !isUsable
              && slot.update.isDone()
              && scheduler.getNanoTime() - slot.nextBuildNanos >= 0;
        });
    if (!slots.isEmpty()) {
      scheduler.schedule(SWEEP_INTERVAL, this::sweepSlots);
    }
  }

  private int getPartCount(GlobalIndexRequest request) {
    return GlobalIndexes.getPartCount(request.getKey(), controller.getShardMap());
  }

  private MemoryAccount openAccount() {
    return environment.memory().openAccount(MemoryPool.GLOBAL_INDEXES);
  }
}
