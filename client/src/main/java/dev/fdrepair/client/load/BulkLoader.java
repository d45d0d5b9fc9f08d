package dev.fdrepair.client.load;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.BoolValue;
import dev.fdrepair.client.admin.AdminClient;
import dev.fdrepair.client.admin.ExpectedTable;
import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.admin.proto.LoadMembership;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.proto.AwaitCompactionRequest;
import dev.fdrepair.client.load.proto.FinishShardResponse;
import dev.fdrepair.client.load.proto.LoadCounts;
import dev.fdrepair.client.load.proto.LoadHistory;
import dev.fdrepair.client.load.proto.LoadPlan;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.load.proto.UploadId;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Trace;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Upserts many rows atomically. Methods block, and throw FdRepairException after aborting the load.
 * Their {@code progressListener} receives the number of rows read so far, on any thread.
 */
public final class BulkLoader {
  /** The rejected rows are kept on the heap, and a node returns its own in one message. */
  public static final int MAX_REJECT_COUNT = 100_000;

  /** How long a load waits for a lock under which nothing commits. A long pass can hold it. */
  private static final Duration LOCK_TIMEOUT = Duration.ofMinutes(15);

  /** The failures of a load that the commit of other loads may have excluded. */
  private static final Set<ErrorCode> EXCLUSION_CODES =
      Set.of(ErrorCode.ABORTED, ErrorCode.FENCED, ErrorCode.UNAVAILABLE);

  private final ControllerClient controller;
  private final AdminClient admin;
  private final NodeCalls calls;
  private final RandomGenerator random;
  private final ExpectedTable expectedTable;

  private final int maxRejectCount;
  private final Consumer<List<RejectedRow>> rejectListener;

  public BulkLoader(Environment environment, Transport transport, ControllerClient controller) {
    this.controller = controller;
    this.admin = new AdminClient(environment, transport, controller);
    this.calls = new NodeCalls(environment.scheduler(), transport);
    this.random = environment.random();
    this.expectedTable = ExpectedTable.ANY;
    this.maxRejectCount = 0;
    this.rejectListener = _ -> {};
  }

  private BulkLoader(
      BulkLoader loader,
      ExpectedTable expectedTable,
      int maxRejectCount,
      Consumer<List<RejectedRow>> rejectListener) {
    this.controller = loader.controller;
    this.admin = loader.admin;
    this.calls = loader.calls;
    this.random = loader.random;
    this.expectedTable = expectedTable;
    this.maxRejectCount = maxRejectCount;
    this.rejectListener = rejectListener;
  }

  /** Returns a loader that loads only into {@code table}. */
  public BulkLoader withExpectedTable(ExpectedTable table) {
    return new BulkLoader(this, table, maxRejectCount, rejectListener);
  }

  /**
   * Returns a loader that omits up to {@code maxCount} bad rows, instead of throwing a {@link
   * BadRowsException}. {@code listener} receives them in input order, once before the commit, and
   * can throw to abort the load.
   */
  public BulkLoader withRejects(int maxCount, Consumer<List<RejectedRow>> listener) {
    if (maxCount < 0 || maxCount > MAX_REJECT_COUNT) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a --max-rejects from 0 to %d, but got %d"
              .formatted(MAX_REJECT_COUNT, maxCount));
    }
    return new BulkLoader(this, expectedTable, maxCount, listener);
  }

  /** Loads rows that this process reads. */
  @CanIgnoreReturnValue
  public LoadResult loadRows(LoadRequest request, RowSource source, LongConsumer progressListener) {
    var leaders = new LeaderCalls(calls, controller.getLossDetector());
    return loadInput(request, _ -> new ClientInput(leaders, source), progressListener);
  }

  /** Loads rows that the nodes read. This requires the admin role. */
  @CanIgnoreReturnValue
  public LoadResult loadRows(
      LoadRequest request, NodeSource source, LongConsumer progressListener) {
    long startTimeMillis = calls.scheduler().getCurrentTimeMillis();
    return loadInput(
        request,
        shardMap ->
            new NodeInput(calls, controller.getLossDetector(), shardMap, source, startTimeMillis),
        progressListener);
  }

  private LoadResult loadInput(
      LoadRequest request,
      Function<ShardMap, LoadInput> inputFactory,
      LongConsumer progressListener) {
    // Nodes may have been added or removed since the map was cached.
    ShardMap shardMap = calls.scheduler().await(controller.readShardMap());
    LoadInput input = inputFactory.apply(shardMap);

    Optional<TableDescriptor> found = admin.findTable(request.table());
    long tableId =
        expectedTable.tableId() != 0
            ? expectedTable.tableId()
            : found.map(TableDescriptor::getTableId).orElse(0L);
    InputLayout layout = input.describeInput();
    List<String> addedColumns =
        found
            .map(table -> new LoadPlanner(request).listAddedColumns(table, layout))
            .orElse(List.of());
    try (var lease = new UploadLease(calls, controller)) {
      var stager =
          new ShardStager(calls, controller, input, layout, lease, random, progressListener);
      // The shards accept new columns only under the lock.
      if (found.isPresent() && found.get().getTableId() == tableId && addedColumns.isEmpty()) {
        LoadHistory history = readHistory(found.get(), request);
        Optional<LoadResult> repeated = LoadResult.findRepeated(found.get(), history);
        if (repeated.isPresent()) {
          return repeated.get();
        }
        try (var _ = startSpan(lease, "upload")) {
          stager.uploadRows(
              createPlan(shardMap, request, layout, found.get(), history, lease).build());
        }
      }
      Consumer<List<RejectedRow>> singleRejectListener = callOnce(rejectListener);
      long ticket = 0;
      while (true) {
        try (LoadOperation operation =
            tableId != 0
                ? lockTable(request, tableId, addedColumns, stager.canShareCommit(), ticket)
                : admin.beginFirstLoad(
                    request.table(), request.createSchema(layout.getColumnNames()))) {
          try {
            TableDescriptor table = operation.getTable();
            // The lock keeps the history as it is until the commit.
            LoadHistory history = readHistory(table, request);
            LoadMembership membership = operation.getMembership();
            LoadPlan.Builder plan = createPlan(shardMap, request, layout, table, history, lease);
            plan.getIdBuilder()
                .setOperationId(operation.getOperationId())
                .setLoadToken(operation.getLoadToken())
                .setFirstOperationId(membership.getFirstOperationId())
                .setPreviousOperationId(membership.getPreviousOperationId());
            int number = history.getLastNumber() + membership.getPrecedingCount() + 1;
            return LoadResult.findRepeated(table, history)
                .orElseGet(() ->
                    runLoad(operation, plan.build(), number, stager, lease, singleRejectListener));
          } catch (FdRepairException failure) {
            if (stager.hasLeftCommit()) {
              operation.leaveCommit();
            } else if (!EXCLUSION_CODES.contains(failure.getCode()) || !operation.isExcluded()) {
              throw failure;
            }
            ticket = operation.getTicket();
            stager.restartAfterExclusion();
          }
        }
      }
    }
  }

  private static <T> Consumer<T> callOnce(Consumer<T> listener) {
    var isCalled = new AtomicBoolean();
    return value -> {
      if (!isCalled.getAndSet(true)) {
        listener.accept(value);
      }
    };
  }

  private Trace.Span startSpan(UploadLease lease, String phase) {
    return Trace.startSpan(calls.scheduler(), "load-client", lease.getId(), 1, phase);
  }

  private LoadHistory readHistory(TableDescriptor table, LoadRequest request) {
    return table.getVersion() == 0
        ? LoadHistory.getDefaultInstance()
        : admin.getLoadHistory(request.table(), request.settings().getLoadId());
  }

  /** Waits behind any number of other loads. */
  private LoadOperation lockTable(
      LoadRequest request,
      long tableId,
      List<String> addedColumns,
      boolean sharesCommit,
      long ticket) {
    String table = request.table();
    var version = new AtomicLong();
    var commitNanos = new AtomicLong();
    BooleanSupplier extendsWait =
        () -> {
          long currentVersion = admin.getTable(table).getVersion();
          if (version.getAndSet(currentVersion) != currentVersion) {
            commitNanos.set(calls.scheduler().getNanoTime());
          }
          return calls.scheduler().getNanoTime() - commitNanos.get() <= LOCK_TIMEOUT.toNanos();
        };
    AdminClient tableAdmin =
        admin
            .withExpectedTable(new ExpectedTable(tableId, expectedTable.version()))
            .withLockWait(extendsWait);
    return sharesCommit
        ? tableAdmin.beginSharedLoad(table, request.settings().getLoadId(), ticket)
        : tableAdmin.beginLoad(table, addedColumns, ticket);
  }

  private LoadResult runLoad(
      LoadOperation operation,
      LoadPlan plan,
      int number,
      ShardStager stager,
      UploadLease lease,
      Consumer<List<RejectedRow>> listener) {
    TableDescriptor table = operation.getTable();
    InputLayout layout = stager.getLayout();
    Collection<FinishShardResponse> shards;
    try (var _ = startSpan(lease, "stage")) {
      shards = stager.stageAllShards(plan);
    }
    List<String> notices =
        new ArrayList<>(
            new NearDuplicateCheck(calls, controller, plan, shards)
                .checkInserts(stager.getInput(), layout));
    KeyChangeCheck.checkInserts(shards, stager.getInput());
    Placeholders.describeIncompleteInserts(plan, shards).ifPresent(notices::add);
    List<ColumnChange> changes = ColumnChange.sumChanges(shards, plan, layout);
    ColumnChange.checkShares(changes, plan);
    List<RejectedRow> rejectedRows = stager.listRejectedRows();
    listener.accept(rejectedRows);
    LoadCounts counts =
        sumCounts(
            shards.stream().map(FinishShardResponse::getCounts).toList(), rejectedRows.size());
    if (plan.getSettings().getDryRun()) {
      operation.abort("the load was a dry run");
      return new LoadResult(table, 0, false, counts, true, changes, notices);
    }
    if (operation.acceptsMembers()) {
      stager.awaitPendingLoads();
    }
    boolean needsRecount = table.getVersion() > 0 && plan.hasIfNewerColumn();
    if (needsRecount) {
      var _ = calls.scheduler().await(controller.renewPin(table.getTableId(), table.getVersion()));
    }
    TableDescriptor committedTable =
        operation.commit(
            LoadRecord.newBuilder()
                .setLoadId(plan.getSettings().getLoadId())
                .setCounts(counts)
                .addAllFiles(layout.getFileNames())
                .setFileCount(layout.getFileNames().size())
                .build());
    boolean isExact = true;
    if (needsRecount) {
      ShardStager.Recount recount = stager.recountEffect(table.getVersion());
      counts = sumCounts(recount.shardCounts(), rejectedRows.size());
      isExact = recount.isExact();
    }
    lease.closeWithoutWaiting();
    if (table.getVersion() > 0) {
      try (var _ = startSpan(lease, "compaction")) {
        awaitCompaction(committedTable, lease);
      }
    }
    return new LoadResult(committedTable, number, false, counts, isExact, changes, notices);
  }

  private LoadPlan.Builder createPlan(
      ShardMap shardMap,
      LoadRequest request,
      InputLayout layout,
      TableDescriptor table,
      LoadHistory history,
      UploadLease lease) {
    int shardCount = shardMap.getShardCount(table);

    LoadPlan.Builder plan =
        new LoadPlanner(request)
            .createPlan(Schemas.fromTable(table), layout)
            .setShardCount(shardCount)
            .setMaxBadRowCount(maxRejectCount);
    if (shardMap.getClusterVersion().describesLoadFiles()) {
      layout.addFileDetails(plan);
      plan.setMaxKeyChangeCellCount(
          KeyChangeCheck.getCellCountPerShard(request.settings(), shardCount));
    }
    if (table.getVersion() > 0
        && !history.getAllowsNearDuplicates()
        && !request.settings().getAllowsNearDuplicates()) {
      plan.setSampleSize(NearDuplicateCheck.getSampleSizePerShard(shardCount));
    }
    plan.getIdBuilder().setTableId(table.getTableId()).setUploadId(lease.getId());
    return plan;
  }

  private static LoadCounts sumCounts(List<LoadCounts> shards, long rejectedCount) {
    LoadCounts.Builder sum =
        LoadCounts.newBuilder().setRows(rejectedCount).setRejected(rejectedCount);
    for (LoadCounts shard : shards) {
      sum.setRows(sum.getRows() + shard.getRows())
          .setInserted(sum.getInserted() + shard.getInserted())
          .setUpdated(sum.getUpdated() + shard.getUpdated())
          .setDeleted(sum.getDeleted() + shard.getDeleted())
          .setSkipped(sum.getSkipped() + shard.getSkipped())
          .setDuplicates(sum.getDuplicates() + shard.getDuplicates())
          .setEditsOverwritten(sum.getEditsOverwritten() + shard.getEditsOverwritten());
    }
    return sum.build();
  }

  /**
   * Spares the caller's next pass or scan the merge of the load, unless other loads follow. The
   * load has committed, so a shard that fails or needs longer is ignored.
   */
  private void awaitCompaction(TableDescriptor table, UploadLease lease) {
    var request =
        AwaitCompactionRequest.newBuilder()
            .setUpload(UploadId.newBuilder().setId(lease.getId()))
            .setTableId(table.getTableId())
            .setTableVersion(table.getVersion());
    long deadlineNanos =
        calls.scheduler().getNanoTime() + LoadMethods.MAX_COMPACTION_WAIT.toNanos();
    List<Integer> shards =
        IntStream.range(0, controller.getShardMap().getShardCount(table)).boxed().toList();
    try {
      while (!shards.isEmpty() && calls.scheduler().getNanoTime() - deadlineNanos <= 0) {
        List<Integer> runningShards = findCompactingShards(request, shards);
        // Polling all shards each second would be half of a load's calls.
        List<Integer> awaitedShard = runningShards.stream().limit(1).toList();
        shards = runningShards.subList(awaitedShard.size(), runningShards.size());
        while (!awaitedShard.isEmpty() && calls.scheduler().getNanoTime() - deadlineNanos <= 0) {
          awaitedShard = findCompactingShards(request, awaitedShard);
        }
      }
    } catch (FdRepairException _) {
      // An interrupt ends only the wait. The thread keeps its interrupt status.
    }
  }

  /** Polls {@code shards} once, and returns those that are still compacting. */
  private List<Integer> findCompactingShards(
      AwaitCompactionRequest.Builder request, List<Integer> shards) {
    List<BoolValue> responses =
        calls.awaitAll(
            shards.stream()
                .map(shard ->
                    controller
                        .getRouter()
                        .callLeader(
                            shard,
                            LoadMethods.AWAIT_COMPACTION,
                            request.setShard(shard).build(),
                            LoadMethods.COMPACTION_TIMEOUT)
                        .exceptionally(_ -> BoolValue.of(false)))
                .toList());
    return IntStream.range(0, shards.size())
        .filter(index -> responses.get(index).getValue())
        .mapToObj(shards::get)
        .toList();
  }
}
