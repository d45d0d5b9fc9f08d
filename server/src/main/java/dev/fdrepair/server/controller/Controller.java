package dev.fdrepair.server.controller;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.admin.proto.BeginLoadRequest;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.controller.proto.GrowthLimits;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.raft.StateMachine;
import dev.fdrepair.server.time.LogicalClock;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.FramedFile;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's access to its own controller replica. Every node has one; on a node that does not lead
 * the controller, reads and commands fail with NOT_LEADER. Methods are thread-safe and do not
 * block.
 */
public final class Controller {
  /** The longest time for which a request that awaits an event delays its response. */
  public static final Duration LONG_POLL_TIMEOUT = Duration.ofMillis(400);

  private final Scheduler scheduler;
  private final LogicalClock clock;
  private final Disk disk;
  private final GrowthLimits growthLimits;
  private final CatalogWatch watch;
  private final PassClock passClock;
  private final Map<String, Consumer<Leadership>> leaderTasks = new LinkedHashMap<>();
  private volatile ShardMap shardMap;
  private volatile @Nullable RaftGroup<ControllerStateMachine.Result> group;
  private volatile @Nullable Leadership leadership;

  public Controller(Environment environment, LogicalClock clock, ShardMap initialShardMap) {
    this.scheduler = environment.scheduler();
    this.disk = environment.disk();
    this.growthLimits = CatalogLimits.computeLimits(environment.memory().getHeapBytes());
    this.passClock = new PassClock(scheduler);
    this.clock = clock;
    this.watch = new CatalogWatch(scheduler);
    this.shardMap = initialShardMap;
  }

  /**
   * Runs {@code task} whenever this node becomes the leader. The task must end when its
   * leadership's cancellation throws. Call this before the Raft group is registered.
   */
  public void addLeaderTask(String name, Consumer<Leadership> task) {
    leaderTasks.put(name, task);
  }

  /** Returns the factory with which the node registers the controller's Raft group. */
  public StateMachine.Factory<?> getStateMachineFactory() {
    StateMachine.Factory<ControllerStateMachine.Result> factory = this::createStateMachine;
    return factory;
  }

  /**
   * Returns this node's current leadership, or throws NOT_LEADER. A stalled replica cannot learn
   * that it has been deposed.
   */
  public Leadership getLeadership() {
    Leadership current = leadership;
    if (current == null || getGroup().isStalled()) {
      throw createNotLeaderException();
    }
    return current;
  }

  /** Blocks until a majority has confirmed that {@code expected} still lasts, or throws. */
  public void confirmLeadership(Leadership expected) {
    var _ = expected.getCancellation().await(readCatalog());
    expected.getCancellation().throwIfCancelled();
  }

  public PassClock getPassClock() {
    return passClock;
  }

  /** Returns the local replica's catalog, which may be outdated. */
  public Catalog getLocalCatalog() {
    return watch.getCatalog();
  }

  /** Returns the shard map of {@link #getLocalCatalog}. */
  public ShardMap getShardMap() {
    ShardMapChanges changes = getLocalCatalog().state().getShardMap();
    ShardMap current = shardMap;
    if (current.getEpoch() != changes.getEpoch()) {
      current = current.withChanges(changes);
      shardMap = current;
    }
    return current;
  }

  /** Yields a catalog that includes every command acknowledged before the call. */
  public CompletableFuture<Catalog> readCatalog() {
    return getGroup().readLinearizably(this::getLocalCatalog);
  }

  /** Like {@link #readCatalog}, but calls {@code reader} in a task with all passes of a table. */
  public <T> CompletableFuture<T> readPasses(
      String table, long tableId, Function<PassArchive, T> reader) {
    return readCatalog()
        .thenCompose(catalog -> readArchives(catalog.getTable(table, tableId), reader));
  }

  /**
   * Calls {@code reader} in a task. {@code table} must be fresh, because replaced files are
   * deleted.
   */
  <T> CompletableFuture<T> readArchives(TableRecord table, Function<PassArchive, T> reader) {
    RaftGroup<?> current = getGroup();
    CompletableFuture<T> result =
        scheduler.startTask(
            "read-passes",
            () -> {
              try (Arena arena = Arena.ofConfined()) {
                return reader.apply(new PassArchive(disk, current.getFiles(), table, arena));
              }
            });
    Futures.onCompletion(
        result,
        (_, failure) -> {
          if (failure instanceof CorruptFileException corruption) {
            current.reportCorruptFile(corruption.getFileName());
          }
        });
    return result;
  }

  /** Yields the local catalog as soon as it satisfies {@code condition}, or else at the timeout. */
  public CompletableFuture<Catalog> awaitCatalog(Predicate<Catalog> condition, Duration timeout) {
    return watch.awaitCatalog(condition, timeout);
  }

  /**
   * Like {@link #readCatalog}, but waits up to {@link #LONG_POLL_TIMEOUT} for {@code condition}.
   */
  public CompletableFuture<Catalog> pollCatalog(Predicate<Catalog> condition) {
    return readCatalog().thenCompose(_ -> awaitCatalog(condition, LONG_POLL_TIMEOUT));
  }

  /**
   * Replicates {@code command} and yields the catalog directly after it. Commands may be repeated,
   * so an unknown outcome is reported as the retryable TIMEOUT.
   */
  public CompletableFuture<Catalog> executeCommand(CatalogCommand.Builder command) {
    return executeCommand(command, List.of());
  }

  /** {@code files} are the fsynced local files that the command adds to the catalog. */
  public CompletableFuture<Catalog> executeCommand(
      CatalogCommand.Builder command, List<String> files) {
    setVersionAndTime(command);
    if (command.hasDecide()) {
      command.getDecideBuilder().setLogicalTime(reserveTimes(command.getDecide().getOperationId()));
      PassRecordLimits limits =
          CatalogLimits.isRetainedHistoryFull(getLocalCatalog(), growthLimits)
              ? PassRecordLimits.REDUCED
              : PassRecordLimits.DEFAULT;
      limits.limitDecision(command.getDecideBuilder());

    } else if (CatalogLimits.isLimited(command)) {
      command.setGrowthLimits(growthLimits);
    }
    return getGroup()
        .propose(command.build().toByteString(), files)
        .exceptionally(cause -> {
          FdRepairException failure = FdRepairException.from(cause);
          throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
              ? new FdRepairException(ErrorCode.TIMEOUT, failure.getMessage(), failure)
              : failure;
        })
        .thenApply(ControllerStateMachine.Result::getCatalogOrThrow);
  }

  /** Returns the logical time of a decision. The members of a load take the following ones. */
  private long reserveTimes(long operationId) {
    long time = clock.getTime();
    OperationRecord operation = getLocalCatalog().state().getOperationsMap().get(operationId);
    if (operation != null && operation.getMemberOperationIdsCount() > 0) {
      clock.observeTime(time + operation.getMemberOperationIdsCount());
    }
    return time;
  }

  /** Returns the command with which the log of a promoted replica continues. */
  public ByteString encodePromotionCommand(ShardMapChanges newestMap) {
    return setVersionAndTime(CatalogCommand.newBuilder())
        .setResumeAfterPromotion(newestMap)
        .build()
        .toByteString();
  }

  /**
   * Like {@link #executeCommand}, but first waits briefly for the lock of {@code table}. A retry of
   * the command keeps its position in the queue. Only a load that waits is logged, once.
   */
  public CompletableFuture<Catalog> executeWhenUnlocked(
      String table, CatalogCommand.Builder command) {
    LockWaiters waiters = getLeadership().getLockWaiters();
    long requestId = LockWaiters.getRequestId(command);
    BeginLoadRequest load = command.getBeginLoad();
    if (command.hasBeginLoad()) {
      waiters.recordLoad(table, load, getLocalCatalog());
    } else {
      waiters.recordWaiter(table, requestId);
    }
    Predicate<Catalog> canJoin = catalog -> LoadGroups.findGroup(catalog, load).isPresent();
    // The order of the members decides which load's values remain.
    Predicate<Catalog> isAdmitted =
        catalog ->
            catalog.isLocked(table)
                ? canJoin.test(catalog)
                    && ((waiters.isNextLoad(table, requestId)
                            && !waiters.expectsEarlierLoad(table, load, catalog))
                        || catalog.findOperationByRequest(requestId).isPresent())
                : waiters.isNext(table, requestId)
                    && !waiters.expectsEarlierLoad(table, load, catalog);
    if (LoadQueue.canAdd(getLocalCatalog(), load) && !isAdmitted.test(getLocalCatalog())) {
      // The next poll repeats a command that fails.
      var _ =
          executeCommand(
              CatalogCommand.newBuilder()
                  .setQueueLoad(LoadQueue.getEntry(getLocalCatalog(), load)));
    }
    return awaitCatalog(isAdmitted, LONG_POLL_TIMEOUT)
        .thenCompose(catalog -> {
          Optional<FdRepairException> refusal = findLockRefusal(catalog, command);
          boolean isLocked = catalog.isLocked(table);
          if (refusal.isEmpty()
              && (isAdmitted.test(catalog) || (isLocked && !canJoin.test(catalog)))) {
            return executeQueuedCommand(waiters, table, command);
          }
          Duration delay = Duration.ZERO;
          if (refusal.isPresent() && !isLocked) {
            // The request waits for a recovery or another table, and must not delay a drop.
            waiters.removeWaiter(table, requestId);
            delay = LONG_POLL_TIMEOUT;
          }
          // The read fails on a deposed leader, whose catalog would stay locked.
          return awaitCatalog(_ -> false, delay)
              .thenCompose(_ -> readCatalog())
              .thenCompose(_ ->
                  CompletableFuture.failedFuture(refusal.orElseGet(() -> createQueueError(table))));
        });
  }

  /** A command that loses a race for the lock keeps its position in the queue. */
  private CompletableFuture<Catalog> executeQueuedCommand(
      LockWaiters waiters, String table, CatalogCommand.Builder command) {
    long requestId = LockWaiters.getRequestId(command);
    CompletableFuture<Catalog> result = executeCommand(command);
    waiters.setProposed(table, requestId, true);
    watch.retestWaiters();
    return result.whenComplete((_, failure) -> {
      if (failure != null && FdRepairException.from(failure).getCode() == ErrorCode.TABLE_LOCKED) {
        waiters.setProposed(table, requestId, false);
      } else {
        if (failure != null && !FdRepairException.from(failure).getCode().isRetryable()) {
          waiters.cancelTicket(command.getBeginLoad().getTicket());
        }
        waiters.removeWaiter(table, requestId);
        watch.retestWaiters();
      }
    });
  }

  /** Applies {@code command} to a copy, because a repeated request succeeds despite the lock. */
  private Optional<FdRepairException> findLockRefusal(
      Catalog catalog, CatalogCommand.Builder command) {
    long position = catalog.state().getPosition() - catalog.state().getPositionOffset() + 1;
    try {
      var _ = catalog.applyCommand(position, setVersionAndTime(command).build());
      return Optional.empty();
    } catch (FdRepairException rejection) {
      return Optional.of(rejection).filter(_ -> rejection.getCode() == ErrorCode.TABLE_LOCKED);
    }
  }

  private static FdRepairException createQueueError(String table) {
    return new FdRepairException(
        ErrorCode.TABLE_LOCKED,
        "table \"%s\" is locked for a request that has waited longer".formatted(table));
  }

  @CanIgnoreReturnValue
  private CatalogCommand.Builder setVersionAndTime(CatalogCommand.Builder command) {
    return command
        .setFormatVersion(getShardMap().getClusterVersion().getNumber())
        .setTimeMillis(scheduler.getCurrentTimeMillis());
  }

  private StateMachine<ControllerStateMachine.Result> createStateMachine(
      RaftGroup<ControllerStateMachine.Result> newGroup) {
    group = newGroup;
    return new ControllerStateMachine(
        watch,
        this::updateLeadership,
        name -> FramedFile.verifyChecksums(disk, newGroup.getFiles().getDirectory().resolve(name)));
  }

  /** Returns the local replica, for its files. */
  public RaftGroup<?> getReplica() {
    return getGroup();
  }

  private RaftGroup<ControllerStateMachine.Result> getGroup() {
    RaftGroup<ControllerStateMachine.Result> current = group;
    if (current == null) {
      throw createNotLeaderException();
    }
    return current;
  }

  private synchronized void updateLeadership(OptionalInt leaderTerm) {
    Leadership previous = leadership;
    if (previous != null && !leaderTerm.equals(OptionalInt.of(previous.getTerm()))) {
      leadership = null;
      previous.getCancellation().cancel(createNotLeaderException());
    }
    if (leadership == null && leaderTerm.isPresent()) {
      var started =
          new Leadership(scheduler, leaderTerm.getAsInt(), () -> getShardMap().listNodes());
      leadership = started;
      leaderTasks.forEach((name, task) -> started.startTask(name, () -> task.accept(started)));
    }
  }

  private static FdRepairException createNotLeaderException() {
    return new FdRepairException(ErrorCode.NOT_LEADER, "this node does not lead the controller");
  }
}
