package dev.fdrepair.server.raft.lifecycle;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.files.FileOwner;
import dev.fdrepair.server.files.FileService;
import dev.fdrepair.server.files.FileStore;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.RaftGroup;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.server.raft.StateMachine;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.Peers;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.instance.Proposal;
import dev.fdrepair.server.raft.instance.RaftInstance;
import dev.fdrepair.server.raft.log.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread-safe handle of a local replica. It passes all work to the group's executor. */
public final class Replica<R> implements RaftGroup<R>, FileOwner {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final String FILES_DIRECTORY = "files";

  private final GroupContext context;
  private final ReplicaId id;
  private final Path directory;
  private final FileStore files;
  private final RequestBatcher<ReadBarrier.Read<?>> reads;
  private final RequestBatcher<Proposal<R>> proposals;

  private final ReplicaLifecycle<R> lifecycle;
  private final AtomicInteger retentionCount = new AtomicInteger();
  private volatile GroupStatus status;

  /** Where a replica lives, and what it runs. */
  record Definition<R>(ReplicaId id, Path directory, StateMachine.Factory<R> factory) {}

  Replica(GroupContext context, Peers peers, FileService fileService, Definition<R> definition) {
    this.context = context;
    this.id = definition.id();
    this.directory = definition.directory();
    this.status =
        GroupStatus.ofStopped(ReplicaState.AWAITING_REPORTS, peers.getPlacement(), "starting");
    Scheduler scheduler = context.environment().scheduler();
    var pacesRequests = new AtomicBoolean();
    var readBarrier = new ReadBarrier(context, this::getStatus, this::acceptsTerm);
    this.reads =
        new RequestBatcher<>(
            scheduler, context.executor(), pacesRequests::get, readBarrier::confirmLeadership);
    this.proposals =
        new RequestBatcher<>(scheduler, context.executor(), pacesRequests::get, this::proposeBatch);
    this.files =
        fileService.createStore(
            context.group().value(), definition.directory().resolve(FILES_DIRECTORY), this);
    StateMachine<R> stateMachine = definition.factory().create(this);
    this.lifecycle =
        new ReplicaLifecycle<>(
            new ReplicaParts<>(
                context,
                id,
                definition.directory(),
                peers,
                files,
                stateMachine,
                pacesRequests,
                readBarrier::preferFollower),
            newStatus -> publishStatus(newStatus, stateMachine));
  }

  ReplicaId getReplicaId() {
    return id;
  }

  Path getDirectory() {
    return directory;
  }

  public ReplicaLifecycle<R> getLifecycle() {
    return lifecycle;
  }

  @Override
  public GroupId getId() {
    return context.group();
  }

  @Override
  public Executor getExecutor() {
    return context.executor();
  }

  @Override
  public FileStore getFiles() {
    return files;
  }

  @Override
  public GroupStatus getStatus() {
    return status;
  }

  @Override
  public boolean isStalled() {
    return lifecycle.findInstance().filter(RaftInstance::isStalled).isPresent();
  }

  @Override
  public OptionalLong findMajorityFreeBytes() {
    return lifecycle
        .findInstance()
        .map(RaftInstance::findMajorityFreeBytes)
        .orElse(OptionalLong.empty());
  }

  @Override
  public Runnable retainDirectory() {
    retentionCount.incrementAndGet();
    return retentionCount::decrementAndGet;
  }

  boolean isDirectoryRetained() {
    return retentionCount.get() > 0;
  }

  /** Like {@link #getStatus}, but not ACTIVE if the replica has been unable to store entries. */
  public GroupStatus getOperatorStatus() {
    GroupStatus current = status;
    if (isStalled()) {
      return current.withProblem(
          ReplicaState.FAILED, "blocked for several seconds; the disk may hang");
    }
    return current.state() == ReplicaState.ACTIVE
            && lifecycle.findInstance().filter(RaftInstance::isLeaderless).isPresent()
        ? current.withProblem(
            ReplicaState.CATCHING_UP, "no leader has reached it for several seconds")
        : current;
  }

  @Override
  public CompletableFuture<R> propose(ByteString payload, List<String> names) {
    var result = new CompletableFuture<R>();

    if (payload.size() > MAX_COMMAND_BYTES) {
      String message =
          "a command has %d bytes, but the limit is %d"
              .formatted(payload.size(), MAX_COMMAND_BYTES);
      rejectProposal(result, new FdRepairException(ErrorCode.LIMIT_EXCEEDED, message));

    } else if (!status.isLeader()) {
      rejectProposal(result, context.createNotLeaderError());
    } else {
      submitProposal(new Command(payload, List.copyOf(names)), result);
    }
    return result;
  }

  @Override
  public <T> CompletableFuture<T> readLinearizably(Supplier<T> reader) {
    return readLinearizably(() -> null, reader);
  }

  @Override
  public <T> CompletableFuture<T> readLinearizably(
      Supplier<@Nullable T> concurrentReader, Supplier<T> reader) {
    var result = new CompletableFuture<T>();
    Supplier<@Nullable T> isolatedReader =
        () -> {
          RaftInstance<R> instance = lifecycle.findInstance().orElse(null);
          return instance == null ? null : instance.readOptimistically(concurrentReader);
        };
    reads.addRequest(new ReadBarrier.Read<>(isolatedReader, reader, result));
    return result;
  }

  @Override
  public void updateFollowers() {
    lifecycle.findInstance().ifPresent(RaftInstance::updateFollowers);
  }

  @Override
  public CompletableFuture<List<Integer>> awaitAllReplicas(Duration timeout) {
    return readLinearizably(lifecycle::findInstance)
        .thenCompose(instance ->
            instance.orElseThrow(context::createNotLeaderError).awaitAllReplicas(timeout));
  }

  @Override
  public void reportCorruptFile(String name) {
    context.executor().execute(() -> lifecycle.onCorruptFile(name));
  }

  @Override
  public void reportMissingFile(String name) {
    context.executor().execute(() -> lifecycle.onMissingFile(name));
  }

  @Override
  public void startFileVerification() {
    context.executor().execute(lifecycle::verifyReferencedFiles);
  }

  @Override
  public List<Integer> getVoterNodes() {
    return status.voters();
  }

  @Override
  public boolean isLeader() {
    return status.isLeader();
  }

  @Override
  public void verifyFile(String name) {
    if (lifecycle.isFileCorrupt(name)) {
      reportCorruptFile(name);
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "%s is corrupt on node %d".formatted(name, context.localNode()));
    }
  }

  private void submitProposal(Command command, CompletableFuture<R> result) {
    if (command.files().isEmpty()) {
      proposals.addRequest(new Proposal<>(command, result));
      return;
    }
    context.onCompletion(
        files.replicate(command.files()),
        (_, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (files.hasFiles(command.files())) {
            lifecycle.proposeBatch(List.of(new Proposal<>(command, result)));
          } else {
            // A local file was collected or quarantined during the transfer.
            submitProposal(command, result);
          }
        });
  }

  private boolean acceptsTerm(int term) {
    return lifecycle.findInstance().filter(instance -> instance.acceptsTerm(term)).isPresent();
  }

  private CompletableFuture<?> proposeBatch(List<Proposal<R>> batch) {
    return CompletableFuture.runAsync(() -> lifecycle.proposeBatch(batch), context.executor());
  }

  private void rejectProposal(CompletableFuture<R> result, FdRepairException failure) {
    context.executor().execute(() -> result.completeExceptionally(failure));
  }

  private void publishStatus(GroupStatus newStatus, StateMachine<R> stateMachine) {
    if (!newStatus.equals(status)) {
      if (newStatus.state() != status.state() || newStatus.isLeader() != status.isLeader()) {
        LOGGER.info(
            "{} is {} in term {}, with voters {}",
            getId(),
            newStatus.isLeader() ? "LEADER" : newStatus.state(),
            newStatus.term(),
            newStatus.voters());
      }
      status = newStatus;
      stateMachine.onStatusChange(newStatus);
    }
  }
}
