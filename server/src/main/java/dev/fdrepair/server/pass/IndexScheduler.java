package dev.fdrepair.server.pass;

import com.google.common.collect.Comparators;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus;
import dev.fdrepair.client.admin.proto.RetainedIndexStatus.State;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.job.JobAttempt;
import dev.fdrepair.server.job.JobCoordinator;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.pass.proto.IndexCheck;
import dev.fdrepair.server.pass.proto.IndexParameters;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.server.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the jobs of {@link IndexWorker} and {@link IndexCopier} for each large table, one at a time:
 * shortly after the table's last operation, and periodically for the clients' writes. Any other job
 * cancels them. If a table's scheduled passes leave no time for them, it occasionally pauses that
 * schedule.
 */
public final class IndexScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexScheduler.class);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A script's next load or pass usually starts sooner. */
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  private static final Duration CHECK_INTERVAL = Duration.ofMinutes(1);

  private static final Duration CHECK_RETRY_DELAY = Duration.ofSeconds(5);

  /** A part that is absent for this time costs no build. A machine reboots in less. */
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(3);

  /** A build costs less than a full pass, which has this timeout by default. */
  private static final Duration JOB_TIMEOUT = Duration.ofHours(2);

  /** A cancelled build is wasted, so the delay after each is twice the previous one, up to this. */
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

  /** A schedule runs this many times as long as its last pause, so that 1% of the writes wait. */
  private static final int SCHEDULE_TIME_PER_PAUSE = 100;

  /** The same for passes that screen all rows, which an index would make much shorter. */
  private static final int FULL_SCHEDULE_TIME_PER_PAUSE = 4;

  private static final JobAttempt.Availability AVAILABILITY =
      new JobAttempt.Availability(false, Duration.ZERO);

  private final Environment environment;
  private final Controller controller;
  private final JobCoordinator jobs;
  private final ShardHost host;
  private final long minShardRowCount;
  private final Map<Long, TableState> statesByTable = new ConcurrentHashMap<>();

  /** Only the leader task writes it. */
  private static final class TableState {
    /** The table, with its version and that of its rules, to which {@link #status} applies. */
    volatile TableDescriptor table = TableDescriptor.getDefaultInstance();

    volatile RetainedIndexStatus status = RetainedIndexStatus.getDefaultInstance();
    long dueNanos;

    /** Until this time, the compaction of the last operation postpones the check. */
    long compactionDeadlineNanos;

    /** The time before which no job follows a failed one, whatever the table's operations. */
    long retryNanos;

    Duration retryDelay = QUIET_TIME;

    volatile boolean pausesSchedule;

    /** When the index was last found or made current, or a pause for that ended. */
    long updateNanos;

    long lastPauseNanos;

    /** When a check first missed a worker of the index. Empty once that is current again. */
    OptionalLong incompleteNanos = OptionalLong.empty();

    TableState(long nowNanos) {
      compactionDeadlineNanos = nowNanos;
      retryNanos = nowNanos;
      updateNanos = nowNanos;
    }

    /** Returns false once the index has been incomplete for {@link #RESTART_TIMEOUT}. */
    boolean awaitsAbsentWorker(long nowNanos) {
      if (incompleteNanos.isEmpty()) {
        incompleteNanos = OptionalLong.of(nowNanos);
      }
      return nowNanos - incompleteNanos.getAsLong() < RESTART_TIMEOUT.toNanos();
    }

    void setState(State state) {
      status = status.toBuilder().setState(state).build();
    }
  }

  /** Indexes the tables that have at least {@code minShardRowCount} rows per shard. */
  public IndexScheduler(
      Environment environment,
      Controller controller,
      JobCoordinator jobs,
      ShardHost host,
      long minShardRowCount) {
    this.environment = environment;
    this.controller = controller;
    this.jobs = jobs;
    this.host = host;
    this.minShardRowCount = minShardRowCount;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        AdminMethods.GET_RETAINED_INDEX_STATUS,
        name ->
            controller
                .readCatalog()
                .thenApply(catalog -> getStatus(catalog.getTable(name.getName()).getTable())));
  }

  /** The leader task. */
  public void maintainIndexes(Leadership leadership) {
    statesByTable.clear();
    while (true) {
      List<TableRecord> tables = List.copyOf(controller.getLocalCatalog().listTables());
      statesByTable
          .keySet()
          .retainAll(tables.stream().map(table -> table.getTable().getTableId()).toList());
      for (TableRecord table : tables) {
        TableState state =
            statesByTable.computeIfAbsent(
                table.getTable().getTableId(), _ -> new TableState(getNanoTime()));
        if (advanceState(leadership, table, state)) {
          updateIndex(leadership, table, state);
          break;
        }
        if (isPauseDue(table, state)) {
          updateIndexInPause(leadership, table.getTable().getName(), state);
          break;
        }
      }
      leadership.getCancellation().sleep(POLL_INTERVAL);
    }
  }

  /** Whether no scheduled pass of {@code table} may start now. */
  boolean pausesSchedule(TableRecord table) {
    TableState state = statesByTable.get(table.getTable().getTableId());
    return state != null && state.pausesSchedule;
  }

  private RetainedIndexStatus getStatus(TableDescriptor table) {
    TableState state =
        statesByTable.getOrDefault(table.getTableId(), new TableState(getNanoTime()));
    boolean isOutdated = !state.table.equals(table);
    RetainedIndexStatus status = state.status;
    return isOutdated ? status.toBuilder().setState(State.PENDING).build() : status;
  }

  /** Returns whether the index of {@code table} is due for a check. */
  private boolean advanceState(Leadership leadership, TableRecord table, TableState state) {
    if (table.getLockOperationId() != 0 || !table.getTable().equals(state.table)) {
      state.setState(State.PENDING);
      state.table = table.getTable();
      state.dueNanos = getNanoTime() + QUIET_TIME.plus(LoadMethods.COMPACTION_TIMEOUT).toNanos();
      state.compactionDeadlineNanos = getNanoTime() + LoadMethods.MAX_COMPACTION_WAIT.toNanos();
    } else if (getNanoTime() - state.compactionDeadlineNanos < 0
        && leadership.getLiveness().getStatuses().stream()
            .anyMatch(NodeStatus::getHasLargeCompaction)) {
      // A load returns only after its compaction. A check would join the sweep of a slow node,
      // which a hedge then cannot end, and so delay the pass that follows.
      state.dueNanos = Math.max(state.dueNanos, getNanoTime() + QUIET_TIME.toNanos());
    }
    return getNanoTime() - state.dueNanos >= 0 && getNanoTime() - state.retryNanos >= 0;
  }

  /**
   * A pause follows a scheduled pass directly, so that it delays no pass after a series of loads.
   */
  private boolean isPauseDue(TableRecord table, TableState state) {
    if (table.getScheduleIntervalMillis() == 0 || table.getPassesCount() < 2) {
      return false;
    }
    Pass lastPass = table.getPassesList().getLast();
    long ageMillis = environment.scheduler().getCurrentTimeMillis() - lastPass.getStartTimeMillis();
    boolean isFull =
        table.getPassesList().reversed().stream()
            .skip(1)
            .filter(Pass::getScheduled)
            .limit(1)
            .anyMatch(pass -> pass.getStatistics().getPlan().equals("full"));
    long delayNanos =
        state.lastPauseNanos * (isFull ? FULL_SCHEDULE_TIME_PER_PAUSE : SCHEDULE_TIME_PER_PAUSE);
    return lastPass.getScheduled()
        && (table.getLockOperationId() == lastPass.getOperationId()
            || Math.abs(ageMillis) < QUIET_TIME.toMillis())
        && getNanoTime() - state.updateNanos > Math.max(delayNanos, 2 * CHECK_INTERVAL.toNanos());
  }

  private void updateIndexInPause(Leadership leadership, String tableName, TableState state) {
    state.pausesSchedule = true;
    try {
      Catalog catalog =
          leadership
              .getCancellation()
              .await(controller.awaitCatalog(next -> !next.isLocked(tableName), CHECK_INTERVAL));
      long startNanos = getNanoTime();
      catalog
          .findTable(tableName)
          .filter(table -> table.getLockOperationId() == 0)
          .ifPresent(table -> {
            state.table = table.getTable();
            updateIndex(leadership, table, state);
          });
      state.updateNanos = getNanoTime();
      state.lastPauseNanos = state.updateNanos - startNanos;
    } finally {
      state.pausesSchedule = false;
    }
  }

  private void updateIndex(Leadership leadership, TableRecord table, TableState state) {
    boolean isBuilding = false;
    try {
      long rowCount =
          leadership
              .getCancellation()
              .await(host.estimateShardRowCount(table.getTable().getTableId()));
      if (table.getRulesCount() == 0 || rowCount < minShardRowCount) {
        state.setState(State.UNNEEDED);
      } else {
        List<IndexCheck> results = runJob(IndexWorker.CHECK_JOB, leadership, table);
        if (results.getFirst().getState() == IndexCheck.State.MISPLACED) {
          var _ = runJob(IndexCopier.JOB, leadership, table);
          results = runJob(IndexWorker.CHECK_JOB, leadership, table);
        }
        if (results.getFirst().getState() != IndexCheck.State.CURRENT) {
          if (mayMissOnlyAbsentNodes(results, leadership)
              && state.awaitsAbsentWorker(getNanoTime())) {
            state.setState(State.PENDING);
            state.retryNanos = getNanoTime() + CHECK_RETRY_DELAY.toNanos();
            return;
          }
          isBuilding = true;
          buildIndex(leadership, table, state);
          isBuilding = false;
        }
        var _ = runJob(IndexCopier.JOB, leadership, table);
        state.incompleteNanos = OptionalLong.empty();
        state.setState(State.CURRENT);
      }
      state.updateNanos = getNanoTime();
      state.retryDelay = QUIET_TIME;
      state.dueNanos = getNanoTime() + CHECK_INTERVAL.toNanos();
    } catch (FdRepairException failure) {
      leadership.getCancellation().throwIfCancelled();
      LOGGER.info(
          "The index of table {} was not updated: {}",
          table.getTable().getName(),
          failure.getCode());
      if (isBuilding) {
        state.retryDelay = Comparators.min(state.retryDelay.multipliedBy(2), MAX_RETRY_DELAY);
      }
      state.retryNanos =
          getNanoTime() + (isBuilding ? state.retryDelay : CHECK_RETRY_DELAY).toNanos();
    }
  }

  /** A part is lost if every node has answered without it. A replica may still be starting. */
  private static boolean mayMissOnlyAbsentNodes(List<IndexCheck> results, Leadership leadership) {
    IndexCheck.State state = results.getFirst().getState();
    return state == IndexCheck.State.MISPLACED
        || (state == IndexCheck.State.INCOMPLETE
            && results.size() < leadership.getLiveness().getStatuses().size());
  }

  private void buildIndex(Leadership leadership, TableRecord table, TableState state) {
    long startNanos = getNanoTime();
    var _ = runJob(IndexWorker.BUILD_JOB, leadership, table);
    double seconds = (getNanoTime() - startNanos) / 1e9;
    LOGGER.info("Built the index of table {} in {} s", table.getTable().getName(), seconds);
    state.status =
        state.status.toBuilder()
            .setBuildCount(state.status.getBuildCount() + 1)
            .setBuildSeconds(seconds)
            .build();
  }

  private <R extends MessageLite> List<R> runJob(
      JobType<IndexParameters, R> type, Leadership leadership, TableRecord table) {
    long seed = environment.random().nextLong();
    int shardCount = controller.getShardMap().getShardCount(table.getTable());
    TableInput input =
        TableInput.newBuilder()
            .setView(
                ViewSelector.newBuilder()
                    .setTableId(table.getTable().getTableId())
                    .setShardCount(shardCount))
            .setSchema(table.getTable().getSchema())
            .setRulesText(new PassHistory(table).getRules(0).getText())
            .setSeed(seed)
            .setPurgeOperationId(table.getTable().getPurgeOperationId())
            .setOmitsReferenceValues(true)
            .build();
    var cancellation = new Cancellation(environment.scheduler());
    var attempt =
        new JobAttempt(
            leadership,
            seed,
            1,
            OptionalLong.empty(),
            shardCount,
            AVAILABILITY,
            cancellation,
            _ -> {});
    var parameters = IndexParameters.newBuilder().setInput(input);
    Scheduler scheduler = environment.scheduler();
    var job =
        scheduler.startTask(type.name(), () -> jobs.runJob(type, parameters.build(), attempt));
    try {
      return leadership
          .getCancellation()
          .await(scheduler.withTimeout(job, JOB_TIMEOUT, "the job " + type.name()))
          .workerResults();
    } finally {
      cancellation.cancel(new FdRepairException(ErrorCode.ABORTED, "the index job was abandoned"));
    }
  }

  private long getNanoTime() {
    return environment.scheduler().getNanoTime();
  }
}
