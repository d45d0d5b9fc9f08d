package dev.fdrepair.client.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.GlobalIndexKey;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.routing.Partitioner;
import dev.fdrepair.client.table.wire.GlobalIndexes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** What all table handles of one client share. Thread-safe. */
public final class TableClient {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(15);

  private static final int MAX_TRACKED_TABLE_COUNT = 100;

  private final Environment environment;
  private final Transport transport;
  private final ControllerClient controller;
  private final AdminClient admin;
  private final Cache<Long, TransactionCuts> cutsByTableId =
      CacheBuilder.newBuilder().maximumSize(MAX_TRACKED_TABLE_COUNT).build();
  private final Cache<Long, List<GlobalIndexKey>> globalIndexesByTableId =
      CacheBuilder.newBuilder().maximumSize(MAX_TRACKED_TABLE_COUNT).build();

  /** Has only the tables that were split after a handle was opened. */
  private final Map<Long, Integer> shardCountsByTableId = new ConcurrentHashMap<>();

  private final Map<Integer, WriteSession> sessionsByShard = new ConcurrentHashMap<>();
  private final TransactionWindow transactionWindow;
  private final StalledShards stalledShards;

  public TableClient(
      Environment environment,
      Transport transport,
      ControllerClient controller,
      AdminClient admin) {
    this.environment = environment;
    this.transport = transport;
    this.controller = controller;
    this.admin = admin;
    this.transactionWindow = new TransactionWindow(environment.scheduler());
    this.stalledShards = new StalledShards(environment.scheduler(), controller.getRouter());
  }

  /** Returns a handle of {@code table} without contacting the cluster. */
  public Table openTable(TableDescriptor table) {
    Schema schema = Schemas.fromTable(table);
    var partitioner = new Partitioner(schema, controller.getShardMap().getShardCount(table));
    return new Table(
        new TableContext(
            this,
            table,
            schema,
            partitioner,
            DEFAULT_TIMEOUT,
            /* hasExplicitTimeout= */ false,
            MemoryAccount::createUnlimited,
            new AtomicBoolean(),
            /* validator= */ null));
  }

  TransactionCuts getCuts(long tableId) {
    return cutsByTableId.asMap().computeIfAbsent(tableId, _ -> new TransactionCuts());
  }

  /** Returns the global indexes that a shard has last reported, or else those of the descriptor. */
  List<GlobalIndexKey> getGlobalIndexes(TableDescriptor table) {
    return requireNonNullElse(
        globalIndexesByTableId.getIfPresent(table.getTableId()), GlobalIndexes.listKeys(table));
  }

  void recordGlobalIndexes(long tableId, List<GlobalIndexKey> globalIndexes) {
    globalIndexesByTableId.put(tableId, globalIndexes);
  }

  StalledShards getStalledShards() {
    return stalledShards;
  }

  TransactionWindow getTransactionWindow() {
    return transactionWindow;
  }

  Disk getDisk() {
    return environment.disk();
  }

  RandomGenerator getRandom() {
    return environment.random();
  }

  Scheduler getScheduler() {
    return environment.scheduler();
  }

  Transport getTransport() {
    return transport;
  }

  ControllerClient getController() {
    return controller;
  }

  AdminClient getAdminClient() {
    return admin;
  }

  /**
   * Updates the shard map if it lacks shards of {@code table}. Without it, their requests go to
   * wrong nodes first.
   */
  public CompletableFuture<?> fetchNewGroups(TableDescriptor table) {
    return table.getShardCount() > controller.getShardMap().getGroupCount()
        ? controller.readShardMap()
        : CompletableFuture.allOf();
  }

  /** Returns 0 unless a handle has seen a split of the table. */
  int getKnownShardCount(long tableId) {
    return shardCountsByTableId.getOrDefault(tableId, 0);
  }

  void recordShardCount(long tableId, int shardCount) {
    shardCountsByTableId.merge(tableId, shardCount, Math::max);
  }

  WriteSession getSession(int shard) {
    return sessionsByShard.computeIfAbsent(
        shard, _ -> new WriteSession(environment.random().nextLong()));
  }
}
