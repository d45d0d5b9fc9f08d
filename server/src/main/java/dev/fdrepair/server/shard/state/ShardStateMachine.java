package dev.fdrepair.server.shard.state;

import com.google.protobuf.ByteString;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.TaskQueue;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.raft.Checkpoint;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.raft.StateMachine;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.proto.ShardManifest;
import dev.fdrepair.server.shard.proto.StoredTable;
import dev.fdrepair.server.shard.state.ShardState.StartedCheckpoint;
import dev.fdrepair.server.time.LogicalClock;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.CorruptFileException;
import dev.fdrepair.storage.file.MappingReclaimer;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link ShardState} to its Raft group. A checkpoint is flushed in the background, so
 * Raft gets the previous one. Only {@link #getState} and {@link #verifyFile} may be called outside
 * the group's executor.
 */
public final class ShardStateMachine implements StateMachine<CommandResult> {
  private static final int MEASUREMENT_INTERVAL_BYTES = 64 << 10;

  /** Slows a replica to 64 KiB of entries, or one large entry, per delay. */
  private static final Duration WRITE_STALL_DELAY = Duration.ofMillis(20);

  private static final int MIN_LARGE_ENTRY_BYTES = 512 << 10;

  /**
   * A parsed entry takes up to 10 MB, and a follower cannot refuse it, so the shards of a small
   * heap take turns.
   */
  private static final Semaphore LARGE_ENTRY_PERMITS =
      new Semaphore(
          (int) Math.max(1, Runtime.getRuntime().maxMemory() / (100 << 20)), /* fair= */ true);

  private final MemoryAccount memtableMemory;
  private final MemoryAccount transactionMemory;
  private final Environment environment;
  private final MappingReclaimer mappings;
  private final TaskQueue compactionQueue;
  private final long rowHashSecret;
  private final LogicalClock clock;
  private final RaftGroup<CommandResult> group;
  private final Runnable closeListener;
  private final RetainedCuts cuts;
  private volatile ShardState state;
  private volatile boolean isClosed;
  private volatile Runnable pendingWorkListener = () -> {};
  private int unmeasuredBytes;
  private Checkpoint durableCheckpoint = Checkpoint.EMPTY;
  private @Nullable StartedCheckpoint startedCheckpoint;

  private long appliedPosition;

  public ShardStateMachine(
      Environment environment,
      MappingReclaimer mappings,
      TaskQueue compactionQueue,
      long rowHashSecret,
      LogicalClock clock,
      RaftGroup<CommandResult> group,
      Runnable closeListener) {
    this.environment = environment;
    this.memtableMemory = environment.memory().openAccount(MemoryPool.REPLICATION);
    this.transactionMemory = environment.memory().openAccount(MemoryPool.TRANSACTIONS);
    this.mappings = mappings;
    this.compactionQueue = compactionQueue;
    this.rowHashSecret = rowHashSecret;
    this.clock = clock;
    this.group = group;
    this.closeListener = closeListener;
    this.cuts = new RetainedCuts(environment.scheduler(), mappings, environment.memory());
    this.state = new ShardState(this::openTable, ShardState.EMPTY_MANIFEST);
  }

  /** Only the shard's Raft executor may call this. */
  long getAppliedPosition() {
    return state.toShardPosition(appliedPosition);
  }

  /**
   * {@code listener} runs after each command or checkpoint that leaves a transaction or an
   * announcement pending.
   */
  void setPendingWorkListener(Runnable listener) {
    pendingWorkListener = listener;
  }

  MemoryBudget getMemory() {
    return environment.memory();
  }

  RetainedCuts getCuts() {
    return cuts;
  }

  boolean isClosed() {
    return isClosed;
  }

  ShardState getState() {
    return state;
  }

  @Override
  public CommandResult apply(long position, ByteString entry) {
    appliedPosition = position;
    recordEntrySize(entry.size());
    if (entry.size() < MIN_LARGE_ENTRY_BYTES) {
      return applyEntry(position, entry);
    }
    LARGE_ENTRY_PERMITS.acquireUninterruptibly();
    try {
      return applyEntry(position, entry);
    } finally {
      LARGE_ENTRY_PERMITS.release();
      measureMemtables();
    }
  }

  private CommandResult applyEntry(long position, ByteString entry) {
    ShardCommand command;
    try {
      command = Messages.parseMessage(ShardCommand.parser(), entry);
    } catch (FdRepairException failure) {
      // A request at the parser's nesting limit exceeds it inside a command, on every replica
      // alike.
      return new CommandResult.Rejected(failure.getCode(), failure.getMessage());
    }

    try {
      captureCuts(position, command);
      CommandResult result = state.applyCommand(position, command);
      observeState();
      return result;
    } catch (CorruptFileException failure) {
      group.reportCorruptFile(failure.getFileName());
      throw failure;
    }
  }

  @Override
  public Checkpoint getCheckpoint(long appliedPosition) {
    if (startedCheckpoint != null && startedCheckpoint.durable().isDone()) {
      if (!startedCheckpoint.durable().isCompletedExceptionally()) {
        durableCheckpoint = startedCheckpoint.checkpoint();
      }
      startedCheckpoint = null;
    }
    if (startedCheckpoint == null && appliedPosition > durableCheckpoint.position()) {
      startedCheckpoint = state.startCheckpoint(appliedPosition);
      Futures.logFailure("The checkpoint of " + group.getId(), startedCheckpoint.durable());
    }
    return durableCheckpoint;
  }

  @Override
  public void restore(Checkpoint checkpoint) {
    cuts.resetToPosition(checkpoint.position());
    state.close();
    appliedPosition = checkpoint.position();
    durableCheckpoint = checkpoint;
    startedCheckpoint = null;
    ShardManifest manifest =
        checkpoint.manifest().isEmpty()
            ? ShardState.EMPTY_MANIFEST
            : Messages.parseMessage(ShardManifest.parser(), checkpoint.manifest());
    try {
      state = new ShardState(this::openTable, manifest);
      observeState();
    } catch (CorruptFileException failure) {
      group.reportCorruptFile(failure.getFileName());
      throw failure;
    }
  }

  @Override
  public long getPurgePosition() {
    return state.getPurgePosition();
  }

  @Override
  public boolean hasMissedPurge(ByteString manifest) {
    return Messages.parseMessage(ShardManifest.parser(), manifest).getPurgePosition()
        > getPurgePosition();
  }

  @Override
  public Collection<String> getLiveFiles() {
    // This periodic call releases what has been compacted since the last write.
    measureMemtables();
    return state.getLiveFiles();
  }

  @Override
  public Collection<String> getCheckpointFiles() {
    Set<String> files = new TreeSet<>(durableCheckpoint.files());
    if (startedCheckpoint != null) {
      files.addAll(startedCheckpoint.checkpoint().files());
    }
    return files;
  }

  @Override
  public void verifyFile(String name) {
    TableFiles.verifyFile(environment.disk(), group.getFiles().getDirectory().resolve(name));
  }

  /** The leader holds an open operation's unstaged work, which a handover would discard. */
  @Override
  public boolean isBusy() {
    return state.isAnyOperationOpen(_ -> true) || state.hasRunningLoads();
  }

  /**
   * Other loads queue behind an open one, whose steps are requests too. A backup's cut needs no
   * CPU.
   */
  @Override
  public boolean pacesRequests() {
    return state.isAnyOperationOpen(
        kind -> kind != OperationKind.LOAD && kind != OperationKind.BACKUP);
  }

  @Override
  public void onStatusChange(GroupStatus status) {
    state.startDueWork();
  }

  @Override
  public void close() {
    isClosed = true;
    cuts.removeAllCuts();
    closeListener.run();
    memtableMemory.close();
    transactionMemory.close();
    state.close();
  }

  /** Whether the node's memtables and Raft logs leave no room for new writes. Thread-safe. */
  boolean isMemoryExhausted() {
    return memtableMemory.getAvailableBytes() == 0;
  }

  private void captureCuts(long position, ShardCommand command) {
    ShardTransactions transactions = state.getTransactions();
    for (long tableId : transactions.listCommittedTables(command)) {
      long transactionPosition = transactions.getAppliedPosition(tableId);
      if (command.getRetainsCut()) {
        cuts.renewCut(
            new RetainedCuts.CutKey(tableId, transactionPosition, /* isRepeatable= */ false), 0);
      }
      state
          .findTable(tableId)
          .ifPresent(table -> {
            cuts.recordTransaction(tableId, transactionPosition, table);
            cuts.recordWrite(tableId, position, table);
          });
    }
    if (command.getCompaction().getBeginPosition() != 0) {
      cuts.recordCompaction(command.getCompaction().getTableId());
    }
    WriteRequest write = command.getWrite().getRequest();
    if (command.hasWrite() && !write.hasPrepare() && !write.hasCommit()) {
      state
          .findTable(write.getTableId())
          .ifPresent(table -> cuts.recordWrite(write.getTableId(), position, table));
    }
  }

  private void observeState() {
    clock.observeTime(state.getLatestTime());
    long preparedBytes = state.getTransactions().getHeapBytes();
    if (preparedBytes != transactionMemory.getReservedBytes()) {
      transactionMemory.forceResizeTo(preparedBytes);
    }
    if (!state.getTransactions().isEmpty() || !state.getAnnouncements().isEmpty()) {
      pendingWorkListener.run();
    }
  }

  /** A follower or a replay cannot refuse an entry, so it waits for its compaction instead. */
  private void recordEntrySize(int byteCount) {
    unmeasuredBytes += byteCount;
    if (unmeasuredBytes >= MEASUREMENT_INTERVAL_BYTES) {
      unmeasuredBytes = 0;
      measureMemtables();
      if (isMemoryExhausted() && state.isCompactionBehind()) {
        environment.scheduler().sleep(WRITE_STALL_DELAY);
      }
    }
  }

  private void measureMemtables() {
    state.limitMemtables();
    memtableMemory.forceResizeTo(state.getMemtableBytes());
  }

  private ShardTable openTable(StoredTable stored) {
    var files =
        new TableFiles(
                environment,
                group.getFiles().getDirectory(),
                Schemas.fromMessage(stored.getSchema()))
            .withReclaimer(mappings)
            .withRowHashSeed(stored.getSchema().getRowHashSeed() ^ rowHashSecret);
    return ShardTable.open(
        files, new GroupStoreHost(group, stored.getTableId(), compactionQueue), stored);
  }
}
