package dev.fdrepair.server.raft.lifecycle;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.recovery.proto.Promotion;
import dev.fdrepair.client.recovery.proto.ReplicaLog;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.files.FileService;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.MembershipView;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.server.raft.StateMachine;
import dev.fdrepair.server.raft.fence.StaleDiskGuard;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.Peers;
import dev.fdrepair.server.raft.group.RaftTiming;
import dev.fdrepair.server.raft.instance.RaftInstance;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Probe;
import dev.fdrepair.server.raft.proto.Report;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group on one node. It creates the local replica when the placement includes this node, and
 * deletes it only after a leader, or a candidate with the most recent log, has shown that it is not
 * a member.
 *
 * <p>A replica from before the group's latest promotion is <em>superseded</em>. It stays closed,
 * and reports an empty log.
 */
public final class GroupHost<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupHost.class);
  private static final String REPLICA_DIRECTORY_PREFIX = "replica-";
  private static final Duration MAINTENANCE_INTERVAL = RaftTiming.HEARTBEAT_PERIOD.multipliedBy(2);

  private final GroupContext context;
  private final FileService fileService;
  private final StateMachine.Factory<R> factory;
  private final Path directory;
  private final Peers peers;
  private volatile @Nullable Replica<R> replica;
  private volatile boolean isClosed;

  public GroupHost(GroupContext context, FileService fileService, StateMachine.Factory<R> factory) {
    this.context = context;
    this.fileService = fileService;
    this.factory = factory;
    this.directory = context.options().directory().resolve(context.group().toString());
    this.peers = new Peers(context, directory, this::closeSupersededReplica);
    this.replica =
        findStoredReplica().or(this::findPlacedReplica).map(this::openStoredReplica).orElse(null);
  }

  /** Starts the local replica, if there is one. */
  public void startReplica() {
    Replica<R> target = replica;
    if (target != null) {
      fileService.addStore(target.getFiles());
      context
          .executor()
          .execute(() -> {
            closeSupersededReplica();
            target.getLifecycle().start();
          });
      scheduleMaintenance(target);
    }
  }

  /** Thread-safe, like the other methods that {@link RaftService} calls. */
  public @Nullable Replica<R> getReplica() {
    return replica;
  }

  public Peers getPeers() {
    return peers;
  }

  public void receiveMessage(Envelope message) {
    context
        .executor()
        .execute(() ->
            findRecipient(message)
                .ifPresentOrElse(
                    instance -> instance.receiveMessage(message),
                    () -> checkForLostVoter(message)));
  }

  public CompletableFuture<Envelope> receiveAppend(Envelope append) {
    var response = new CompletableFuture<Envelope>();
    context.executor().execute(() -> answerAppend(append, response));
    return response;
  }

  /**
   * A starting replica cannot do without this node's report, because only silent nodes are fenced.
   * It gets one from the calling thread if the disk may block the executor.
   */
  public CompletableFuture<Report> receiveProbe(Probe probe) {
    if (context.membership().isHistoryAbandoned()) {
      // The group continues as if this node had an empty disk.
      return CompletableFuture.completedFuture(
          Report.newBuilder().addAllPlacement(context.initialPlacement().toMessages()).build());
    }
    if (context.membership().hasDivergedFrom(probe.getHistory())) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the data directories of nodes %d and %d have diverged histories"
              .formatted(probe.getSenderNode(), context.localNode()));
    }
    Replica<R> current = replica;
    if (probe.getRequestsFence()
        && !isClosed
        && (context.isDiskHung().getAsBoolean() || (current != null && current.isStalled()))) {
      Report.Builder report =
          current == null || isSuperseded(current)
              ? Report.newBuilder()
              : current.getLifecycle().createBlockedReport();
      return CompletableFuture.completedFuture(completeReport(report, probe));
    }
    return CompletableFuture.supplyAsync(() -> answerProbe(probe), context.executor());
  }

  /** Yields whether the local replica, if there is one, has stored the node's start number. */
  public CompletableFuture<Boolean> storeStartNumber() {
    if (replica == null) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.supplyAsync(
        () -> replica == null || replica.getLifecycle().storeStartNumber(), context.executor());
  }

  /** See {@link RaftInstance#handOverLeadership}. */
  public CompletableFuture<Boolean> handOverLeadership() {
    Replica<R> current = replica;
    return current == null
        ? CompletableFuture.completedFuture(true)
        : current
            .getLifecycle()
            .findInstance()
            .map(RaftInstance::handOverLeadership)
            .orElse(CompletableFuture.completedFuture(true));
  }

  /** Yields nothing if this node has no replica with an intact log. */
  public CompletableFuture<Optional<ReplicaLog>> describeLog() {
    Replica<R> current = replica;
    if (current == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return CompletableFuture.supplyAsync(
        () ->
            current
                .getLifecycle()
                .describeLog()
                .map(log ->
                    log.setHasLeader(current.getOperatorStatus().leader().isPresent()).build()),
        context.executor());
  }

  /** See {@link ReplicaLifecycle#declareLost}. */
  public CompletableFuture<Void> declareLost(Set<Integer> lostNodes) {
    Replica<R> current = replica;
    return current == null
        ? CompletableFuture.allOf()
        : CompletableFuture.runAsync(
            () -> current.getLifecycle().declareLost(lostNodes), context.executor());
  }

  /** Makes a local replica the only member. Its log continues with {@code firstCommand}, if any. */
  public CompletableFuture<Void> promoteReplica(Promotion promotion, ByteString firstCommand) {
    return CompletableFuture.runAsync(
        () -> {
          if (!isClosed
              && promotion.getPromotionCount() > peers.getPlacement().getPromotionCount()) {
            replaceBySurvivor(promotion, firstCommand);
          }
        },
        context.executor());
  }

  public CompletableFuture<?> shutDown() {
    isClosed = true;
    Replica<R> target = replica;
    return target == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.completedFuture(target.getLifecycle())
            .thenComposeAsync(ReplicaLifecycle::shutDown, context.executor());
  }

  private void replaceBySurvivor(Promotion promotion, ByteString firstCommand) {
    var id = ReplicaId.ofSurvivor(context.localNode(), promotion.getPromotionCount());
    Replica<R> current = replica;
    if (current == null
        ? promotion.getKeepsLog()
        : current.getOperatorStatus().leader().isPresent()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          context.group() + " has changed since the plan was made; repeat the command");
    }
    boolean keepsLog = current != null && promotion.getKeepsLog();
    if (current != null && !keepsLog && !deleteReplica(current, Report.getDefaultInstance())) {
      throw new FdRepairException(
          ErrorCode.IO_ERROR, "cannot delete the unreadable replica of " + context.group());
    }
    Path replicaDirectory =
        keepsLog ? requireNonNull(current).getDirectory() : getReplicaDirectory(id);
    LOGGER.warn("{} continues with this node as its only member", context.group());
    context.disk().createDirectories(replicaDirectory);
    new PromotionFile(context.disk(), replicaDirectory)
        .beginPromotion(id, promotion.getTerm(), firstCommand);
    if (keepsLog) {
      requireNonNull(current).getLifecycle().close();
      fileService.removeStore(current.getFiles());
    }
    replica = createReplica(id, replicaDirectory);
    startReplica();
    peers.adoptPlacement(new Placement(List.of(id)));
  }

  private void closeSupersededReplica() {
    Replica<R> current = replica;
    if (current != null && isSuperseded(current)) {
      current.getLifecycle().close();
    }
  }

  private boolean isSuperseded(Replica<R> target) {
    return target.getReplicaId().getPromotionCount() < peers.getPlacement().getPromotionCount();
  }

  /** The response leaves as soon as the entries are durable, before earlier ones are applied. */
  private void answerAppend(Envelope append, CompletableFuture<Envelope> response) {
    findRecipient(append).ifPresent(instance -> instance.answerAppend(append, response));
    if (!response.isDone()) {
      response.completeExceptionally(
          new FdRepairException(
              ErrorCode.UNAVAILABLE,
              "node %d has no running replica of %s"
                  .formatted(context.localNode(), context.group())));
    }
  }

  private Optional<RaftInstance<R>> findRecipient(Envelope message) {
    Replica<R> target = replica;
    return target != null
            && target.getReplicaId().generation() == message.getTargetGeneration()
            && target.getReplicaId().getPromotionCount()
                == ReplicaId.fromMessage(message.getSender()).getPromotionCount()
        ? target.getLifecycle().findInstance()
        : Optional.empty();
  }

  private Report answerProbe(Probe probe) {
    if (isClosed) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "the node is shutting down");
    }
    try {
      adoptPlacement(
          Placement.fromMessages(probe.getPlacementList(), probe.getPlacementGeneration()));
    } catch (UncheckedIOException failure) {
      if (!probe.getRequestsFence()) {
        throw failure;
      }
    }
    Report.Builder report = createLocalReport(probe.getSenderNode());
    if (replica == null) {
      openPlacedReplica();
    }
    return completeReport(report, probe);
  }

  /** Thread-safe. */
  private Report completeReport(Report.Builder report, Probe probe) {
    if (probe.getRequestsFence()) {
      context
          .fencing()
          .store()
          .findFenceOrDropTicket(context.group(), probe.getSenderNode())
          .ifPresent(report::setFence);
    }
    Placement placement = peers.getPlacement();
    return addNodeRecords(peers.mergeRemovalReport(report))
        .addAllPlacement(placement.toMessages())
        .setPlacementGeneration(placement.generation())
        .build();
  }

  /** A replica that cannot store a placement stops, or its group would wait for it to move. */
  private void adoptPlacement(Placement placement) {
    try {
      peers.adoptPlacement(placement);
    } catch (UncheckedIOException failure) {
      Replica<R> current = replica;
      if (current != null) {
        current.getLifecycle().fail(FdRepairException.from(failure));
      }
      throw failure;
    }
  }

  private Report.Builder addNodeRecords(Report.Builder report) {
    MembershipView membership = context.membership();
    Set<Integer> nodes = new TreeSet<>(peers.getPlacement().getNodes());
    nodes.addAll(report.getVoterNodesList());
    for (int node : nodes) {
      report.putRecordedStartNumbers(node, membership.getRecordedStartNumber(node));
      if (membership.getReplacementCount(node) > 0) {
        report.putReplacementCounts(node, membership.getReplacementCount(node));
      }
    }
    return report;
  }

  private Report.Builder createLocalReport(int requestingNode) {
    Replica<R> current = replica;
    return current == null || isSuperseded(current)
        ? Report.newBuilder()
        : current.getLifecycle().answerProbe(requestingNode);
  }

  /**
   * A node that loses its disk during a move forgets a replica that the placement no longer names,
   * but whose vote the group may need. A candidate's request for that vote recreates it, provided
   * that no voter has a more recent log. Like any empty replica, it then passes the stale-disk
   * guard.
   */
  private void checkForLostVoter(Envelope message) {
    var id = new ReplicaId(context.localNode(), message.getTargetGeneration());
    Replica<R> current = replica;
    if (!message.hasPreVoteRequest() || (current != null && !canReplace(current, id))) {
      return;
    }
    var guard =
        new StaleDiskGuard(
            context,
            peers,
            id,
            createLocalReport(context.localNode()).build(),
            /* continuesEarlierRun= */ false);
    guard.collectReports(() -> {
      boolean isCandidateCurrent =
          guard.hasReport(message.getSender().getNode())
              && guard.isCompleteLog(message.getPreVoteRequest());
      if (isCandidateCurrent
          && id.getPromotionCount() >= peers.getPlacement().getPromotionCount()
          && !isClosed
          && Objects.equals(current, replica)) {
        recreateVoter(id);
      }
    });
  }

  private void recreateVoter(ReplicaId id) {
    Replica<R> current = replica;
    if (current != null
        && !(canReplace(current, id) && deleteReplica(current, Report.getDefaultInstance()))) {
      return;
    }
    LOGGER.warn("Recreating a lost replica of {}, whose vote is needed", context.group());
    replica = createReplica(id);
    startReplica();
  }

  private static boolean canReplace(Replica<?> current, ReplicaId id) {
    GroupStatus status = current.getStatus();
    return !current.getReplicaId().equals(id)
        && current.getLifecycle().hasOpenedLog()
        && status.state() != ReplicaState.FAILED
        && status.leader().isEmpty();
  }

  private void openPlacedReplica() {
    replica = findPlacedReplica().map(this::createReplica).orElse(null);
    startReplica();
  }

  private Optional<ReplicaId> findStoredReplica() {
    return context.disk().listDirectory(directory).stream()
        .filter(name -> name.startsWith(REPLICA_DIRECTORY_PREFIX))
        .flatMap(name ->
            Stream.ofNullable(Ints.tryParse(name.substring(REPLICA_DIRECTORY_PREFIX.length()))))
        .max(Comparator.naturalOrder())
        .map(generation -> new ReplicaId(context.localNode(), generation));
  }

  private Optional<ReplicaId> findPlacedReplica() {
    return peers.getPlacement().replicas().stream()
        .filter(id -> id.node() == context.localNode())
        .findFirst();
  }

  /** A crash can separate a promotion from its placement. */
  private Replica<R> openStoredReplica(ReplicaId directoryId) {
    Path replicaDirectory = getReplicaDirectory(directoryId);
    Optional<ReplicaId> survivor =
        new PromotionFile(context.disk(), replicaDirectory).findReplicaId(context.localNode());
    survivor.ifPresent(id -> peers.adoptPlacement(new Placement(List.of(id))));
    return createReplica(survivor.orElse(directoryId), replicaDirectory);
  }

  private Replica<R> createReplica(ReplicaId id) {
    return createReplica(id, getReplicaDirectory(id));
  }

  private Replica<R> createReplica(ReplicaId id, Path replicaDirectory) {
    var definition = new Replica.Definition<>(id, replicaDirectory, factory);
    return new Replica<>(context, peers, fileService, definition);
  }

  private void scheduleMaintenance(Replica<R> target) {
    context.scheduleTick(
        MAINTENANCE_INTERVAL,
        () -> {
          if (isCurrent(target)) {
            scheduleMaintenance(target);
            target.getLifecycle().runMaintenance();
            if (!context.membership().isHistoryAbandoned()) {
              checkPlacement(target);
            }
          }
        });
  }

  /**
   * A replica without a leader may have been replaced while it was unreachable, and a leader
   * outside the placement may not know that it is.
   */
  private void checkPlacement(Replica<R> target) {
    OptionalInt leader = target.getStatus().leader();
    if (leader.isEmpty()) {
      adoptRecordedPlacement();
    }
    if (leader.isEmpty() || isReplaced(target, peers.getPlacement())) {
      peers.probeMembers((_, report) -> deleteIfRemoved(target, report));
    } else if (!peers.getPlacement().getNodes().contains(leader.getAsInt())) {
      peers.probeNode(leader.getAsInt(), _ -> {});
    }
  }

  /** All nodes of an old or an initial placement may have been removed from the cluster. */
  private void adoptRecordedPlacement() {
    try {
      context.membership().findConfirmedPlacement(context.group()).ifPresent(peers::adoptPlacement);
    } catch (UncheckedIOException failure) {
      LOGGER.debug("{} cannot store its placement: {}", context.group(), failure.getMessage());
    }
  }

  /** Waits for the leader's snapshot, so that the recorded member list follows the removal. */
  private void deleteIfRemoved(Replica<R> target, Report report) {
    ReplicaId id = target.getReplicaId();
    boolean isRemoved =
        report.getIsLeader()
            && isReplaced(target, Placement.fromReport(report))
            && !report.getCurrentMembersList().contains(id.toMessage())
            && !report.getPossibleMembersList().contains(id.toMessage());
    if (isRemoved && isCurrent(target) && !target.isDirectoryRetained()) {
      LOGGER.info("Deleting the replica of {}, which has been replaced", context.group());
      if (deleteReplica(target, report)) {
        openPlacedReplica();
      }
    }
  }

  /** Returns false if the directory remains, for example because a task still writes into it. */
  private boolean deleteReplica(Replica<R> target, Report leaderReport) {
    target.getLifecycle().close();
    fileService.removeStore(target.getFiles());
    try {
      peers.recordRemoval(leaderReport);
      context.disk().deleteRecursively(target.getDirectory());
      context.disk().syncDirectory(directory);
      return true;
    } catch (UncheckedIOException failure) {
      LOGGER.warn(
          "The deletion of the replica of {} will be repeated: {}",
          context.group(),
          failure.getMessage());
      return false;
    }
  }

  private boolean isCurrent(Replica<R> target) {
    return !isClosed && target.equals(replica);
  }

  private static boolean isReplaced(Replica<?> target, Placement placement) {
    ReplicaId id = target.getReplicaId();
    return placement.generation() > id.generation() && !placement.replicas().contains(id);
  }

  private Path getReplicaDirectory(ReplicaId id) {
    return directory.resolve(REPLICA_DIRECTORY_PREFIX + id.generation());
  }
}
