package dev.fdrepair.server.raft.instance;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.server.raft.Checkpoint;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.server.raft.fence.FenceOwner;
import dev.fdrepair.server.raft.fence.StaleDiskGuard;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftClock;
import dev.fdrepair.server.raft.group.RaftTiming;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.log.Endpoint;
import dev.fdrepair.server.raft.log.EntryCodec;
import dev.fdrepair.server.raft.log.LogMemory;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.log.RaftLogRepair;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.LivenessCheck;
import dev.fdrepair.server.raft.proto.Report;
import dev.fdrepair.server.raft.proto.Snapshot;
import dev.fdrepair.server.raft.transport.AppendThrottle;
import dev.fdrepair.server.raft.transport.ElectionTimer;
import dev.fdrepair.server.raft.transport.InstanceExecutor;
import dev.fdrepair.server.raft.transport.LivenessMonitor;
import dev.fdrepair.server.raft.transport.MessageReceiver;
import dev.fdrepair.server.raft.transport.MessageSender;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import io.microraft.report.RaftNodeReport.RaftNodeReportReason;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a MicroRaft node, from the stale-disk guard's approval to a failure or a shutdown. */
public final class RaftInstance<R> implements MessageSender.Owner {
  /** The other replicas wait this long after their start, so that the preferred leader wins. */
  private static final Duration CAMPAIGN_DELAY = Duration.ofSeconds(1);

  private static final Duration REPLICA_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration HANDOVER_INTERVAL = Duration.ofMillis(20);

  /** Periodic reports are unused, and cannot be turned off. */
  private static final int REPORT_PERIOD_SECONDS = 1_000_000;

  /**
   * Writes can use up the reserve between two maintenances, so this many bytes cause a measurement.
   */
  private static final long MAX_UNMEASURED_BYTES = 256 << 10;

  private final ReplicaParts<R> parts;
  private final LogStore log;
  private final LogMemory logMemory;
  private final StaleDiskGuard guard;
  private final Listener listener;
  private final long startNanos;
  private final InstanceExecutor executor;
  private final RaftClock clock;
  private final ElectionTimer electionTimer;
  private final LivenessMonitor liveness;
  private final MessageSender sender;
  private final StateMachineAdapter<R> adapter;
  private final RaftNodeImpl node;
  private final MessageReceiver receiver;
  private final AppendThrottle throttle;
  private final Proposer<R> proposer;
  private final WriteDrain writeDrain;
  private final MembershipReconciler reconciler;
  private final FenceOwner fences;
  private volatile boolean isCaughtUp;
  private boolean hasImpairedDisk;
  private long impairedDiskFreeBytes;
  private long unmeasuredBytes;
  private volatile OptionalLong majorityFreeBytes = OptionalLong.empty();

  /** The term in which this replica leads, or 0. */
  private int leaderTerm;

  /** Receives an instance's events, each in an executor action of its own. */
  public interface Listener {
    void onStatusChange();

    void onCatchUp();

    /** The files of the leader's {@code snapshot} do not fit on the disk. */
    void onOversizedSnapshot(RaftInstance<?> receiver, Snapshot snapshot);

    void onFailure(RaftInstance<?> instance, FdRepairException failure);
  }

  public RaftInstance(
      ReplicaParts<R> parts, LogStore log, StaleDiskGuard guard, Listener listener) {
    this.parts = parts;
    this.log = log;
    this.logMemory = new LogMemory(parts.context().environment().memory(), log);
    this.guard = guard;
    this.listener = listener;
    this.startNanos = parts.context().getNanoTime();
    this.fences = new FenceOwner(parts, log, guard);
    this.electionTimer = new ElectionTimer(parts.context());
    this.executor =
        new InstanceExecutor(
            parts.context(),
            electionTimer,
            this::onTick,
            failure -> listener.onFailure(this, failure));
    this.clock = new RaftClock(parts.context());
    this.sender = new MessageSender(parts, log, executor, this);
    this.adapter = new StateMachineAdapter<>(parts, log, executor, this::notifyStatusChange);
    this.node = createNode();
    this.liveness = new LivenessMonitor(parts.context(), node, clock);
    this.receiver =
        new MessageReceiver(
            parts,
            node,
            clock,
            guard,
            this::receiveMessage,
            snapshot -> executor.submit(() -> listener.onOversizedSnapshot(this, snapshot)));
    this.throttle = new AppendThrottle(parts, node);
    this.proposer = new Proposer<>(parts.context(), node);
    this.writeDrain = new WriteDrain(parts.context(), node, sender, throttle);
    this.reconciler = new MembershipReconciler(parts, node, writeDrain);
  }

  /** Restores the state machine and starts to take part in the group. */
  public void start() {
    if (log.getSnapshot().getPosition() == 0) {
      parts.stateMachine().restore(Checkpoint.EMPTY);
    }
    checkCatchUp();
    fences.runMaintenance(isCaughtUp);
    var _ = node.start();
  }

  /** Fails the incomplete proposals. The instance does nothing afterwards. */
  public void stop() {
    executor.stop();
    logMemory.close();
    fences.stop();
    var _ = node.terminate();
  }

  /** Fences a silent peer without waiting for the next maintenance. Thread-safe. */
  public void requestFence() {
    executor.submit(() -> fences.createFenceIfNeeded(isCaughtUp));
  }

  /**
   * Yields true once this replica does not lead, and false if no voter can succeed it. Thread-safe.
   */
  public CompletableFuture<Boolean> handOverLeadership() {
    var result = new CompletableFuture<Boolean>();
    executor.submit(() -> {
      if (node.state().leaderState() == null) {
        result.complete(true);
      } else {
        // The responses show which followers are draining too.
        throttle.updateFollowers();
        scheduleHandover(result, 0);
      }
    });
    return result;
  }

  /** Lets the next start do without a peer that is down. Called after the last {@link #stop}. */
  public CompletableFuture<?> fenceAtShutdown() {
    return isCaughtUp ? fences.fenceAtShutdown() : CompletableFuture.completedFuture(null);
  }

  /** Whether the log has every entry that this replica has ever helped to commit. Thread-safe. */
  public boolean isCaughtUp() {
    return isCaughtUp;
  }

  @Override
  public boolean isFenced(int peerNode) {
    return fences.isFenced(peerNode);
  }

  @Override
  public boolean admitMessage(RaftEndpoint target, RaftMessage message) {
    return switch (message) {
      case AppendEntriesRequest request ->
          !reconciler.isPrematurePromotion(target, request)
              && throttle.admitAppend(target, request);
      case PreVoteRequest _ -> canCampaign();
      default -> true;
    };
  }

  /** Handles {@code append}, and completes {@code response} unless the instance has stopped. */
  public void answerAppend(Envelope append, CompletableFuture<Envelope> response) {
    sender.answerAppend(append, response);
  }

  @Override
  public void receiveMessage(Envelope message) {
    if (!executor.isStopped() && !isFenced(message.getSender().getNode())) {
      if (message.hasAppendSuccess()) {
        reconciler.recordDiskState(
            message.getSender().getNode(),
            message.getHasImpairedDisk(),
            message.getImpairedDiskFreeBytes());
        updateMajorityFreeBytes();
        reconciler.recordStartState(message.getSender().getNode(), message.getIsStarting());
        throttle.recordAcknowledgement(
            Endpoint.fromMessage(message.getSender()), message.getAppendSuccess());
      }
      receiver.receiveMessage(message, isCaughtUp);
      if (message.hasAppend()) {
        liveness.recordAppend();
        recordAppendedBytes(message.getSerializedSize());
      } else if (message.hasVoteRequest()
          && Endpoint.fromMessage(message.getSender()).equals(node.state().votedEndpoint())) {
        electionTimer.recordVote();
      } else if (message.hasAppendSuccess() && reconciler.isVoterMissing()) {
        executor.submit(this::snapshotMemberChange);
        executor.submit(reconciler::restoreVoterCount);
      }
      limitLogMemory();
      checkCatchUp();
    }
  }

  /** Appends the commands, and completes their futures as {@link RaftGroup} specifies. */
  public void proposeBatch(List<Proposal<R>> proposals) {
    if (!isLeader()) {
      Proposal.failAll(proposals, parts.context().createNotLeaderError());
    } else if (writeDrain.isRunning()) {
      writeDrain.deferAction(() -> proposeBatch(proposals));
    } else {
      long byteCount = 0;
      for (Proposal<R> proposal : proposals) {
        byteCount += proposal.command().payload().size();
      }
      throttle.recordBatch(proposals.size(), byteCount, proposals.getLast().result());
      proposer.appendBatch(proposals);
      recordAppendedBytes(byteCount);
    }
  }

  /** Thread-safe. */
  public OptionalLong findMajorityFreeBytes() {
    return majorityFreeBytes;
  }

  private void recordAppendedBytes(long byteCount) {
    unmeasuredBytes += byteCount;
    if (unmeasuredBytes >= MAX_UNMEASURED_BYTES) {
      measureDisk();
    }
  }

  /** Only a hung disk has 0 free bytes, so that the leader can tell it from a full one. */
  private void measureDisk() {
    long freeBytes =
        parts.context().isDiskHung().getAsBoolean()
            ? 0
            : Math.max(1, parts.context().disk().getUsableBytes(parts.directory()));
    hasImpairedDisk = DiskReserve.isNearlyFull(freeBytes);
    impairedDiskFreeBytes = hasImpairedDisk ? freeBytes : 0;
    unmeasuredBytes = 0;
    updateMajorityFreeBytes();
  }

  private void updateMajorityFreeBytes() {
    majorityFreeBytes =
        node.state().leaderState() == null
            ? OptionalLong.empty()
            : reconciler.computeMajorityFreeBytes(impairedDiskFreeBytes);
  }

  /** Thread-safe. */
  public void updateFollowers() {
    executor.submit(throttle::updateFollowers);
  }

  /** See {@code RaftGroup.awaitAllReplicas}. Thread-safe. */
  public CompletableFuture<List<Integer>> awaitAllReplicas(Duration timeout) {
    var result = new CompletableFuture<List<Integer>>();
    updateFollowers();
    parts
        .context()
        .executor()
        .execute(() -> pollReplicas(node.state().commitIndex(), timeout, result));
    return result;
  }

  private void pollReplicas(
      long position, Duration timeout, CompletableFuture<List<Integer>> result) {
    if (executor.isStopped() || node.state().leaderState() == null) {
      result.completeExceptionally(parts.context().createNotLeaderError());
      return;
    }
    List<Integer> laggingNodes = reconciler.listLaggingNodes(position);
    if (laggingNodes.isEmpty() || !timeout.isPositive()) {
      result.complete(laggingNodes);
    } else {
      parts
          .context()
          .schedule(
              REPLICA_POLL_INTERVAL,
              () -> pollReplicas(position, timeout.minus(REPLICA_POLL_INTERVAL), result));
    }
  }

  /** Whether this replica has not seen, and so has not voted in, a later term. Thread-safe. */
  public boolean acceptsTerm(int term) {
    return node.getTerm().getTerm() <= term && !executor.isStopped();
  }

  /** Thread-safe. */
  public boolean isStalled() {
    return liveness.isStalled();
  }

  /** Thread-safe. */
  public boolean isLeaderless() {
    return liveness.isLeaderless();
  }

  /** Thread-safe. */
  public boolean confirmsLiveness(LivenessCheck check) {
    return liveness.confirmsCheck(check) && !executor.isStopped();
  }

  /** Thread-safe. */
  public <T> @Nullable T readOptimistically(Supplier<@Nullable T> reader) {
    return adapter.readOptimistically(reader);
  }

  public GroupStatus getStatus(boolean areFilesVerified) {
    RaftEndpoint leader = node.getLeaderEndpoint();
    Collection<RaftEndpoint> voters = node.state().votingMembers();
    Optional<String> blockingFence = fences.describeBlockingFence();
    boolean isActive =
        areFilesVerified
            && blockingFence.isEmpty()
            && isActive()
            && (isLeader() || receiver.getDiskFailure().isEmpty());
    String activity = isActive() ? "verifying its files" : "catching up with the other replicas";
    var status =
        new GroupStatus(
            isActive ? ReplicaState.ACTIVE : ReplicaState.CATCHING_UP,
            node.state().term(),
            leader == null
                ? OptionalInt.empty()
                : OptionalInt.of(Endpoint.getReplica(leader).node()),
            isLeader(),
            voters.stream().map(voter -> Endpoint.getReplica(voter).node()).toList(),
            isActive ? "" : receiver.getDiskFailure().or(() -> blockingFence).orElse(activity),
            /* needsOperator= */ false);
    return isCaughtUp || leader != null
        ? status
        : guard.describeBlocker().map(status::withBlocker).orElse(status);
  }

  @Override
  public boolean hasImpairedDisk() {
    return hasImpairedDisk || isDraining() || yieldsLeadership();
  }

  @Override
  public long getImpairedDiskFreeBytes() {
    if (isDraining()) {
      return 0;
    }
    // A slow node is still a better leader than one that is draining or has a full disk.
    return !hasImpairedDisk && yieldsLeadership() ? Long.MAX_VALUE : impairedDiskFreeBytes;
  }

  public boolean hasDiskFailure() {
    return receiver.getDiskFailure().isPresent();
  }

  public boolean isActive() {
    return isCaughtUp
        && !executor.isStopped()
        && node.state().isVotingMember(node.getLocalEndpoint());
  }

  /** Adds to {@code report} what the log alone does not show. */
  public void completeReport(Report.Builder report) {
    report.setIsActive(isActive()).setRunningReplica(parts.id().toMessage());
    if (isLeader()) {
      report.setIsLeader(true).setIsPlacementReached(reconciler.isPlacementReached());
      Stream.concat(
              node.getCommittedMembers().getMembers().stream(), node.state().members().stream())
          .distinct()
          .forEach(member -> report.addCurrentMembers(Endpoint.getReplica(member).toMessage()));
    }
  }

  /**
   * Ends the log of {@code report} before the entries that this leader has created but not sent. No
   * other replica can have acknowledged them, and no candidate could reach them. Thread-safe.
   */
  public void omitUnsentEntries(Report.Builder report) {
    EntryId lastSentEntry = sender.getLastSentEntry();
    if (lastSentEntry.getTerm() == report.getLogEnd().getTerm()
        && lastSentEntry.getPosition() < report.getLogEnd().getPosition()) {
      report.setLogEnd(lastSentEntry);
    }
  }

  /** Does the periodic work that MicroRaft's own timers do not. */
  public void runMaintenance() {
    measureDisk();
    if (!isCaughtUp) {
      guard.refreshReports(this::checkCatchUp);
    } else if (isLeader()) {
      reconciler.reconcileMembers(hasImpairedDisk(), getImpairedDiskFreeBytes());
    }
    if (logMemory.needsSnapshot()) {
      takeSnapshot();
    }
    snapshotMemberChange();
    fences.runMaintenance(isCaughtUp);
    notifyStatusChange();
  }

  /** Stores the node's start number, unless the log may be incomplete. */
  public void storeStartNumber() {
    int startNumber = guard.getStartNumber();
    if (isCaughtUp && !executor.isStopped() && log.getMetadata().getStartNumber() < startNumber) {
      log.flush();
      log.writeStartNumber(startNumber);
    }
  }

  /** Replaces the snapshot with one that has the state machine's newest checkpoint. */
  public void refreshSnapshot() {
    if (node.state().lastApplied() == log.getSnapshot().getPosition()) {
      adapter.refreshCheckpoint();
    } else {
      takeSnapshot();
    }
  }

  /** Drops entries that the snapshot covers. A follower that lacks them gets the snapshot. */
  public void dropEntriesThrough(long position) {
    log.truncateLogEntriesUntil(position);
    RaftLogRepair.restoreHead(node.state().log(), log.getTruncatedPosition());
  }

  /** Takes a snapshot if an entry has been applied since the previous one. */
  void takeSnapshot() {
    if (!executor.isStopped()
        && node.state().role() != RaftRole.CANDIDATE
        && node.state().lastApplied() > log.getSnapshot().getPosition()) {
      var _ = node.takeSnapshot();
    }
  }

  /** Whether this replica leads and has applied an entry of its own term. */
  private boolean isLeader() {
    RaftState state = node.state();
    if (executor.isStopped() || state.leaderState() == null) {
      return false;
    }
    RaftLog raftLog = state.log();
    BaseLogEntry lastApplied =
        state.lastApplied() == raftLog.snapshotIndex()
            ? raftLog.snapshotEntry()
            : raftLog.getLogEntry(state.lastApplied());
    return lastApplied.getTerm() == state.term();
  }

  /** MicroRaft counts a candidate's own vote even if its log has its removal. */
  private boolean canCampaign() {
    boolean isPreferredLeader =
        parts.peers().getPlacement().replicas().getFirst().equals(parts.id())
            && !isDraining()
            && !parts.context().isSlow().getAsBoolean();
    return isActive()
        && !electionTimer.isAwaitingWinner()
        && (isPreferredLeader || parts.context().hasElapsed(startNanos, CAMPAIGN_DELAY));
  }

  private void scheduleHandover(CompletableFuture<Boolean> result, int attemptCount) {
    parts
        .context()
        .schedule(
            HANDOVER_INTERVAL,
            () -> {
              if (executor.isStopped() || node.state().leaderState() == null) {
                result.complete(true);
              } else if (writeDrain.isRunning()) {
                scheduleHandover(result, attemptCount);
              } else if (reconciler.transferToAnyVoter(attemptCount)) {
                scheduleHandover(result, attemptCount + 1);
              } else {
                result.complete(false);
              }
            });
  }

  /** A change of the leader would make an open load or pass repeat its work. */
  private boolean yieldsLeadership() {
    return parts.context().isSlow().getAsBoolean()
        && !(isLeader() && parts.stateMachine().isBusy());
  }

  private boolean isDraining() {
    return parts.context().isDraining().getAsBoolean();
  }

  private void onTick() {
    clock.recordTick();
    throttle.releaseAppends();
    liveness.checkSilentPeers();
    liveness.stepDownWithoutMajority();
    if (node.getLeaderEndpoint() != null) {
      electionTimer.reset();
    }
  }

  private void checkCatchUp() {
    if (!isCaughtUp && guard.isCompleteLog(log.getLogEnd())) {
      isCaughtUp = true;
      executor.submit(listener::onCatchUp);
      notifyStatusChange();
    }
  }

  /** The guards of other replicas wait for a removed voter until a snapshot shows the removal. */
  private void snapshotMemberChange() {
    if (node.getCommittedMembers().getLogIndex() > log.getSnapshot().getPosition()) {
      takeSnapshot();
    }
  }

  private void limitLogMemory() {
    logMemory.updateReservation();
    if (logMemory.needsSnapshot()) {
      takeSnapshot();
    }
  }

  private void onReport(RaftNodeReport report) {
    if (report.getReason() == RaftNodeReportReason.INSTALL_SNAPSHOT) {
      logMemory.recordInstalledSnapshot();
      // The next snapshot may replace this one before a garbage collection sees its references.
      parts.files().releaseLocally(EntryCodec.listFiles(log.getSnapshot()));
    }
    if (report.getReason() == RaftNodeReportReason.TAKE_SNAPSHOT) {
      logMemory.truncateAfterSnapshot(node.state().log());
    } else if (report.getReason() == RaftNodeReportReason.FATAL_FAILURE) {
      reportTermination(ErrorCode.IO_ERROR, "cannot write the Raft log; the disk may be full");
    } else if (report.getStatus() == RaftNodeStatus.TERMINATED) {
      reportTermination(ErrorCode.UNAVAILABLE, "the replica has been removed from its group");
    } else {
      announceStepDown();
      notifyStatusChange();
    }
  }

  /**
   * A leader that can send but not receive steps down after the failure timeout. Unless it says so,
   * its followers then wait for the same timeout again.
   */
  private void announceStepDown() {
    RaftState state = node.state();
    if (state.leaderState() == null && leaderTerm == state.term()) {
      for (RaftEndpoint member : state.remoteMembers()) {
        sender.sendEnvelope(member, Envelope.newBuilder().setTerm(leaderTerm).setStepDown(true));
      }
    }
    leaderTerm = state.leaderState() == null ? 0 : state.term();
  }

  /** Deferred, so that an exception on its way out of MicroRaft is reported instead. */
  private void reportTermination(ErrorCode code, String message) {
    executor.submit(() -> executor.reportFailure(new FdRepairException(code, message)));
  }

  private void notifyStatusChange() {
    executor.submit(listener::onStatusChange);
  }

  private RaftNodeImpl createNode() {
    GroupContext context = parts.context();
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(RaftTiming.FAILURE_TIMEOUT_PERIODS)
            .setLeaderElectionTimeoutMillis(RaftTiming.toRaftMillis(RaftTiming.ELECTION_TIMEOUT))
            .setCommitCountToTakeSnapshot(context.options().snapshotInterval())
            .setMaxPendingLogEntryCount(Proposer.MAX_UNCOMMITTED_ENTRIES)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(REPORT_PERIOD_SECONDS)
            .build();
    return (RaftNodeImpl)
        RaftNode.newBuilder()
            .setGroupId(context.group())
            .setConfig(config)
            .setRestoredState(EntryCodec.decodeStore(log, parts.id(), context.initialPlacement()))
            .setStore(log)
            .setExecutor(executor)
            .setClock(clock.withZone(ZoneOffset.UTC))
            .setRandom(Random.from(context.environment().random()))
            .setTransport(sender)
            .setStateMachine(adapter)
            .setRaftNodeReportListener(this::onReport)
            .build();
  }
}
