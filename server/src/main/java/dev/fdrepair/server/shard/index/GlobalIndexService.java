package dev.fdrepair.server.shard.index;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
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
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.server.shard.proto.GlobalIndexValues;
import dev.fdrepair.server.shard.state.Announcer;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.shard.state.ShardTable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves, builds and updates the global index parts of the shards that a node leads. A part lasts
 * for one {@link TableEpoch}. The first lookup after that starts a build, and every shard that is
 * asked for its values builds its own part too. Thread-safe.
 */
public final class GlobalIndexService {
  private static final Logger LOGGER = LoggerFactory.getLogger(GlobalIndexService.class);

  private static final Method<GlobalIndexRequest, GlobalIndexValues> READ_VALUES =
      Method.of(
              "globalIndex.readValues",
              Role.NODE,
              GlobalIndexRequest.parser(),
              GlobalIndexValues.parser())
          .withTrafficClass(TrafficClass.BULK);

  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_CONCURRENT_READS = 16;

  /**
   * The next build waits this multiple of the last one's duration, which bounds their share of the
   * CPU.
   */
  private static final int BUILD_DELAY_FACTOR = 4;

  private static final Duration MAX_BUILD_DELAY = Duration.ofSeconds(30);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_HASH_COUNT = 64;

  private final Environment environment;
  private final Scheduler scheduler;
  private final ControllerClient controller;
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
    ShardReplica replica;
    TableEpoch epoch;
    @Nullable GlobalIndexPart part;
    @Nullable ShardValues values;
    boolean areValuesUsed;
    boolean isBuilding;
    long nextBuildNanos;

    Slot(ShardReplica replica, TableEpoch epoch, long nextBuildNanos) {
      this.replica = replica;
      this.epoch = epoch;
      this.nextBuildNanos = nextBuildNanos;
    }

    void closeValues() {
      Optional.ofNullable(values).ifPresent(ShardValues::close);
      values = null;
    }

    void clear() {
      Optional.ofNullable(part).ifPresent(GlobalIndexPart::close);
      part = null;
      closeValues();
    }
  }

  public GlobalIndexService(
      Environment environment, ControllerClient controller, IntFunction<ShardReplica> replicas) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.controller = controller;
    this.replicas = replicas;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(RowMethods.FIND_SHARDS, this::findShards);
    dispatcher.register(Announcer.ADD_VALUES, this::addValues);
    dispatcher.register(READ_VALUES, this::readValues);
  }

  private CompletableFuture<GlobalIndexResponse> findShards(GlobalIndexRequest request) {
    RowLimits.checkLimit(
        "the number of values in the lookup", request.getHashesCount(), MAX_HASH_COUNT);
    ShardReplica replica = replicas.apply(request.getShard());
    return replica.readRows(
        request.getView(), List.of(), table -> findShards(replica, table, request));
  }

  private synchronized GlobalIndexResponse findShards(
      ShardReplica replica, ShardTable table, GlobalIndexRequest request) {
    GlobalIndexResponse.Builder response = GlobalIndexResponse.newBuilder();
    if (!table.participant().getRetained().getGlobalIndexes().contains(request.getKey())
        || getPartCount(request) == 0) {
      return response.setState(GlobalIndexResponse.State.UNKNOWN_KEY).build();
    }
    Slot slot = openSlot(replica, table, request);
    startBuildIfDue(slot, table, request);
    Optional.ofNullable(slot.part)
        .flatMap(part -> part.findShards(request.getHashesList()))
        .ifPresentOrElse(
            response::addAllShards, () -> response.setState(GlobalIndexResponse.State.BUILDING));
    return response
        .setTableColumnCount(table.getSchema().getColumnCount())
        .setVersion(table.selectCurrentVersion(request.getView().getTableId()))
        .build();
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

  private CompletableFuture<GlobalIndexValues> readValues(GlobalIndexRequest request) {
    ShardReplica replica = replicas.apply(request.getShard());
    return replica.readInLease(request.getView(), table -> readValues(replica, table, request));
  }

  private synchronized CompletableFuture<GlobalIndexValues> readValues(
      ShardReplica replica, ShardTable table, GlobalIndexRequest request) {
    if (!table.participant().getRetained().getAnnouncedIndexes().contains(request.getKey())) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "shard " + request.getShard() + " does not have the index yet");
    }
    Slot slot = openSlot(replica, table, request);
    if (slot.values == null) {
      slot.values = new ShardValues(replica, table, request, getPartCount(request), openAccount());
    }
    ShardValues values = slot.values;
    slot.areValuesUsed = !values.hasFailed();
    startBuildIfDue(slot, table, request);
    long version = slot.epoch.version();
    return values
        .readPart(request.getSourceShard())
        .handle((part, failure) -> {
          if (failure != null) {
            // The reader must not repeat a scan that has failed for lack of memory.
            throw new FdRepairException(
                ErrorCode.FAILED_PRECONDITION,
                FdRepairException.from(failure).getMessage(),
                failure);
          }
          return part.setTableVersion(version).build();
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
    slot.replica = replica;
    return slot;
  }

  /** The commit of an open operation would discard the part, and a pass needs the CPU. */
  private void startBuildIfDue(Slot slot, ShardTable table, GlobalIndexRequest request) {
    long startNanos = scheduler.getNanoTime();
    if ((slot.part != null && !slot.part.isClosed())
        || slot.isBuilding
        || startNanos - slot.nextBuildNanos < 0
        || table.participant().isOperationOpen()) {
      return;
    }
    var part = new GlobalIndexPart(openAccount());
    long version = slot.epoch.version();
    slot.part = part;
    slot.isBuilding = true;
    Futures.onCompletion(
        scheduler.startBackgroundTask(
            "global-index-build", Executors.callable(() -> buildPart(part, request, version))),
        (_, failure) -> {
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
            slot.isBuilding = false;
            slot.nextBuildNanos = scheduler.getNanoTime() + delay.toNanos();
          }
        });
  }

  /** Starts at its own shard, so that the builds of all parts ask different shards at any time. */
  private void buildPart(GlobalIndexPart part, GlobalIndexRequest cause, long version) {
    int partCount = getPartCount(cause);
    var request =
        GlobalIndexRequest.newBuilder()
            .setView(ShardReplica.selectLiveTable(cause.getView().getTableId()))
            .setKey(cause.getKey())
            .setSourceShard(cause.getShard());
    int[][] fingerprintsByShard = new int[partCount][];
    List<Integer> shards =
        IntStream.range(0, partCount)
            .mapToObj(offset -> (cause.getShard() + offset) % partCount)
            .toList();
    try (MemoryAccount memory = openAccount()) {
      for (List<Integer> batch : Lists.partition(shards, MAX_CONCURRENT_READS)) {
        List<GlobalIndexValues> responses =
            scheduler.await(
                Futures.collectResults(
                    batch.stream()
                        .map(shard ->
                            controller
                                .getRouter()
                                .callLeader(
                                    shard,
                                    READ_VALUES,
                                    request.setShard(shard).build(),
                                    READ_TIMEOUT))
                        .toList()));
        for (int index = 0; index < batch.size(); index++) {
          GlobalIndexValues values = responses.get(index);
          if (values.getTableVersion() != version) {
            throw new FdRepairException(ErrorCode.VERSION_EXPIRED, "the table has a new version");
          }
          memory.reserveBytes((long) Integer.BYTES * values.getFingerprintsCount());
          fingerprintsByShard[batch.get(index)] = Ints.toArray(values.getFingerprintsList());
        }
      }
      part.setShardValues(List.of(fingerprintsByShard));
    }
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
              && !slot.isBuilding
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
