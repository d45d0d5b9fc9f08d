package dev.fdrepair.server.raft.lifecycle;

import com.google.common.collect.Comparators;
import dev.fdrepair.client.recovery.proto.LogEnd;
import dev.fdrepair.client.recovery.proto.ReplicaLog;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.MembershipView;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.server.raft.fence.EarlierRun;
import dev.fdrepair.server.raft.fence.StaleDiskGuard;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.instance.Proposal;
import dev.fdrepair.server.raft.instance.RaftInstance;
import dev.fdrepair.server.raft.log.EntryCodec;
import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.MemberList;
import dev.fdrepair.server.raft.proto.Report;
import dev.fdrepair.server.raft.proto.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns a replica's transitions between the {@link ReplicaState}s.
 *
 * <pre>
 * AWAITING_REPORTS  to CATCHING_UP       all files are present and the stale-disk guard approves
 * CATCHING_UP       to ACTIVE            the replica is a voter with a complete log and verified files
 * any               to FAILED            a disk error, a corrupt file or a state machine exception
 * FAILED            to AWAITING_REPORTS  after a delay that doubles with each failure
 * any               to CLOSED            a shutdown, the removal from the group, or an abandoned history
 * </pre>
 *
 * <p>A replica is <em>damaged</em> if its log is corrupt, or names a file that no peer can supply.
 * It then reports an empty log, and discards its own only once a peer is known to have its commits.
 */
public final class ReplicaLifecycle<R> implements RaftInstance.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLifecycle.class);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(8);
  private static final Duration MAX_VERIFICATION_DELAY = Duration.ofSeconds(10);

  private final ReplicaParts<R> parts;
  private final GroupContext context;
  private final Consumer<GroupStatus> statusListener;
  private final FileMaintenance fileMaintenance;

  /** Completes once the group has a leader, because reading all files would delay the election. */
  private final CompletableFuture<Void> verificationStart = new CompletableFuture<>();

  private volatile Phase<R> phase = new Stopped<>();
  private Duration restartDelay = MIN_RESTART_DELAY;
  private long lastStartNanos;
  private volatile boolean isDamaged;
  private boolean canDiscardLog;
  private boolean hasFailedOnDisk;
  private boolean areFilesVerified;
  private boolean isVerifyingReferencedFiles;

  /**
   * The last verification of all files. Until it ends no file is collected or quarantined, because
   * an intact copy could then take the name of a file that it has found corrupt.
   */
  private CompletableFuture<?> verification = CompletableFuture.completedFuture(null);

  /** The most recently opened log. It is closed while the replica is stopped. */
  private volatile @Nullable LogStore log;

  /** What an operator has declared for the start that is in progress. */
  private Set<Integer> lostNodes = Set.of();

  /** The guard of the latest start. */
  private @Nullable StaleDiskGuard lastGuard;

  private @Nullable EarlierRun earlierRun;

  /** Whether the current instance has stored its fences, and may have sent a message. */
  private boolean hasStartedInstance;

  private sealed interface Phase<R> {}

  private record Stopped<R>() implements Phase<R> {}

  private record FetchingFiles<R>(LogStore log) implements Phase<R> {}

  private record AwaitingReports<R>(LogStore log, StaleDiskGuard guard) implements Phase<R> {}

  private record Running<R>(RaftInstance<R> instance) implements Phase<R> {}

  private record Closed<R>() implements Phase<R> {}

  ReplicaLifecycle(ReplicaParts<R> parts, Consumer<GroupStatus> statusListener) {
    this.parts = parts;
    this.context = parts.context();
    this.statusListener = statusListener;
    this.fileMaintenance = new FileMaintenance(parts, this::getSnapshot);
  }

  void start() {
    if (phase instanceof Stopped) {
      lastStartNanos = context.getNanoTime();
      runOrFail(this::openLog);
    }
  }

  void close() {
    if (!(phase instanceof Closed)) {
      stop(new Closed<>());
      publishStoppedStatus(ReplicaState.CLOSED, "closed");
      parts.stateMachine().close();
    }
  }

  /** Closes the replica for the rest of the process, and prepares its next start. */
  CompletableFuture<?> shutDown() {
    Optional<RaftInstance<R>> instance = findInstance();
    close();
    return instance.isPresent()
        ? instance.get().fenceAtShutdown()
        : CompletableFuture.completedFuture(null);
  }

  void proposeBatch(List<Proposal<R>> proposals) {
    if (phase instanceof Running<R>(var instance)) {
      instance.proposeBatch(proposals);
    } else {
      Proposal.failAll(proposals, context.createNotLeaderError());
    }
  }

  /** Returns the running instance. Thread-safe. */
  public Optional<RaftInstance<R>> findInstance() {
    return phase instanceof Running<R>(var instance) ? Optional.of(instance) : Optional.empty();
  }

  boolean hasOpenedLog() {
    return log != null;
  }

  /** Reads a whole file. Thread-safe. */
  boolean isFileCorrupt(String name) {
    return fileMaintenance.isFileCorrupt(name);
  }

  /** Answers the probe of {@code senderNode}, which shows that it can now report too. */
  Report.Builder answerProbe(int senderNode) {
    if (phase instanceof AwaitingReports<R>(_, var guard)
        && guard.getMissingNodes().contains(senderNode)) {
      guard.requestReport(senderNode, this::checkReports);
    }
    Report.Builder report = createLogReport();
    findInstance().ifPresent(instance -> instance.completeReport(report));
    return report;
  }

  /** Returns nothing unless the log is open and intact. */
  Optional<ReplicaLog.Builder> describeLog() {
    if (log == null || isDamaged || phase instanceof Closed) {
      return Optional.empty();
    }
    Report report = log.createReport(parts.id()).build();
    ReplicaLog.Builder description =
        ReplicaLog.newBuilder()
            .setGroup(context.group().value())
            .setPromotionCount(parts.id().getPromotionCount())
            .setTerm(report.getTerm())
            .setStartNumber(report.getStartNumber())
            .setLogEnd(toLogEnd(report.getLogEnd()));
    if (lastGuard != null && findInstance().filter(RaftInstance::isCaughtUp).isEmpty()) {
      description.setRequiredLogEnd(toLogEnd(lastGuard.getGreatestLogEnd()));
    }
    for (MemberList list : report.getMemberListsList()) {
      description
          .addVoterListsBuilder()
          .addAllNodeIds(list.getVotersList().stream().map(Member::getNode).toList());
    }
    return Optional.of(description);
  }

  private static LogEnd toLogEnd(EntryId id) {
    return LogEnd.newBuilder().setTerm(id.getTerm()).setPosition(id.getPosition()).build();
  }

  /** Lets a starting replica do without the reports of {@code nodes}. */
  void declareLost(Set<Integer> nodes) {
    if (!(phase instanceof Running)) {
      lostNodes = nodes;
      checkReports();
    }
  }

  /** Returns the report of a replica whose executor is blocked. Thread-safe. */
  Report.Builder createBlockedReport() {
    Report.Builder report = createLogReport();
    findInstance().ifPresent(instance -> instance.omitUnsentEntries(report));
    return report;
  }

  private Report.Builder createLogReport() {
    LogStore current = log;
    if (isDamaged) {
      return Report.newBuilder();
    }
    if (current == null) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "cannot open the log of " + context.group());
    }
    return current.createReport(parts.id());
  }

  /** Does the periodic work of the current phase. */
  void runMaintenance() {
    if (context.membership().isHistoryAbandoned()) {
      abandonReplica();
    } else if (phase instanceof Running<R>(var instance)) {
      runOrFail(() -> {
        instance.runMaintenance();
        instance.storeStartNumber();
        if (verification.isDone()) {
          fileMaintenance.collectGarbage(instance, Objects.requireNonNull(log));
        }
      });
    } else if (phase instanceof AwaitingReports<R>(_, var guard)) {
      guard.refreshReports(this::checkReports);
      checkReports();
    } else if (isDamaged) {
      checkIfPeersHaveAllCommits();
    }
  }

  /** Returns whether the replica has caught up, and has stored the node's start number. */
  boolean storeStartNumber() {
    runOrFail(() -> findInstance().ifPresent(RaftInstance::storeStartNumber));
    return findInstance().filter(RaftInstance::isCaughtUp).isPresent()
        && Objects.requireNonNull(log).getMetadata().getStartNumber()
            >= context.membership().getLocalStartNumber();
  }

  /** Fails the replica if its log names a corrupt file. Any other file may still be incomplete. */
  void verifyReferencedFiles() {
    if (log == null || isVerifyingReferencedFiles) {
      return;
    }
    isVerifyingReferencedFiles = true;
    context.onCompletion(
        fileMaintenance.findCorruptFiles(List.copyOf(log.getReferencedFiles())),
        (corruptNames, failure) -> {
          isVerifyingReferencedFiles = false;
          if (failure != null) {
            LOGGER.warn("{} cannot verify its files: {}", context.group(), failure.getMessage());
          } else if (!corruptNames.isEmpty()) {
            onCorruptFile(corruptNames.getFirst());
          }
        });
  }

  /** Restarts a running replica that needs the file, so that it fetches it. */
  void onMissingFile(String name) {
    runOrFail(() -> {
      if (phase instanceof Running
          && Objects.requireNonNull(log).getReferencedFiles().contains(name)
          && !context.disk().exists(parts.files().getDirectory().resolve(name))) {
        fail(new FdRepairException(ErrorCode.CORRUPT_DATA, "the file " + name + " is missing"));
      }
    });
  }

  void onCorruptFile(String name) {
    fail(new FdRepairException(ErrorCode.CORRUPT_DATA, "the file " + name + " is corrupt"));
  }

  @Override
  public void onStatusChange() {
    if (phase instanceof Running<R>(var instance)) {
      runOrFail(() -> {
        GroupStatus status = instance.getStatus(areFilesVerified);
        statusListener.accept(status);
        if (status.leader().isPresent()) {
          verificationStart.complete(null);
        }
      });
    }
  }

  @Override
  public void onCatchUp() {
    runOrFail(() -> findInstance().ifPresent(RaftInstance::storeStartNumber));
  }

  @Override
  public void onFailure(RaftInstance<?> failedInstance, FdRepairException failure) {
    if (phase instanceof Running<R>(var instance) && instance.equals(failedInstance)) {
      fail(failure);
    }
  }

  /**
   * A majority without this replica has committed {@code snapshot} if it is beyond the local log.
   * The local state is then a redundant copy, and may be what fills the disk.
   */
  @Override
  public void onOversizedSnapshot(RaftInstance<?> receiver, Snapshot snapshot) {
    runOrFail(() -> {
      LogStore openLog = Objects.requireNonNull(log);
      if (findInstance().filter(receiver::equals).isPresent()
          && snapshot.getPosition() > openLog.getLogEnd().getPosition()
          && fileMaintenance.hasObsoleteData(openLog, snapshot)) {
        canDiscardLog = true;
        fail(
            new FdRepairException(
                ErrorCode.IO_ERROR,
                "the disk of node %d is full; deleting the data that the leader's snapshot replaces"
                    .formatted(context.localNode())));
      }
    });
  }

  /** Thread-safe. The result may be outdated. */
  private Snapshot getSnapshot() {
    LogStore current = log;
    return current == null ? Snapshot.getDefaultInstance() : current.getSnapshot();
  }

  /**
   * A leader has all commits. So do all other voters together, who may be too few to elect one. If
   * a second voter is damaged, neither case arises. An active voter whose log covers the local one
   * then suffices, once all voters have answered: an absent one might still supply the file.
   */
  private void checkIfPeersHaveAllCommits() {
    Set<Integer> activeOrLocalNodes = new HashSet<>(List.of(context.localNode()));
    Set<Integer> reachableNodes = new HashSet<>(activeOrLocalNodes);
    List<Report> activeReports = new ArrayList<>();
    BiConsumer<Integer, Report> listener =
        (node, report) -> {
          if (!isDamaged) {
            return;
          }
          reachableNodes.add(node);
          if (report.getIsActive()) {
            activeOrLocalNodes.add(node);
            activeReports.add(report);
            canDiscardLog |=
                report.getIsLeader() || activeOrLocalNodes.containsAll(report.getVoterNodesList());
          }
          canDiscardLog |=
              activeReports.stream()
                  .filter(active -> reachableNodes.containsAll(active.getVoterNodesList()))
                  .anyMatch(this::coversLocalLog);
        };
    parts.peers().probeMembers(listener);
  }

  /**
   * Whether the reported log has every entry that this replica helped to commit, by Raft's rule for
   * granting a vote. False if the local log is unreadable.
   */
  private boolean coversLocalLog(Report report) {
    return log != null && EntryIds.ORDER.compare(report.getLogEnd(), log.getLogEnd()) >= 0;
  }

  private void openLog() {
    parts.files().prepareDirectory();
    if (canDiscardLog) {
      earlierRun = null;
      LOGGER.warn("{} discards its damaged state and copies the leader's", context.group());
      // A peer has every commit of this replica, so it has lost none.
      LogStore.discard(
          context.disk(), parts.directory(), context.membership().getLocalStartNumber());
    }
    MemberList initialMembers = EntryCodec.encodeInitialMembers(context.initialPlacement());
    log = new LogStore(context.disk(), parts.directory(), parts.files(), initialMembers);
    if (hasFailedOnDisk && verification.isDone()) {
      // The start copies the log, for which a full disk has no space.
      fileMaintenance.deleteUnreferencedFiles(log);
    }
    var fetching = new FetchingFiles<R>(log);
    phase = fetching;
    List<String> names = parts.files().listCompleteFiles();
    context.onCompletion(verificationStart, (_, _) -> verifyFilesOnce(names));
    context.schedule(MAX_VERIFICATION_DELAY, () -> verificationStart.complete(null));
    context.onCompletion(
        parts.files().fetchFiles(log.getReferencedFiles(), parts.peers().getOtherNodes()),
        (_, failure) -> {
          if (phase.equals(fetching)) {
            finishFetch(fetching.log(), failure);
          }
        });
  }

  /**
   * Files can decay while a node is down, and a follower reads few of them. The replica votes and
   * serves meanwhile, but the cluster is not ready for the replacement of another disk.
   */
  private void verifyFilesOnce(List<String> names) {
    if (areFilesVerified
        || !verification.isDone()
        || phase instanceof Stopped
        || phase instanceof Closed) {
      return;
    }
    context.onCompletion(
        quarantineCorruptFiles(() -> names),
        (_, failure) -> {
          if (failure != null) {
            LOGGER.warn("{} cannot verify its files: {}", context.group(), failure.getMessage());
            context.schedule(MAX_RESTART_DELAY, () -> verifyFilesOnce(names));
          }
        });
  }

  /** Verifies files, after any earlier verification has ended. */
  private CompletableFuture<?> quarantineCorruptFiles(Supplier<List<String>> names) {
    verification =
        verification
            .exceptionally(_ -> null)
            .thenCompose(_ -> fileMaintenance.findCorruptFiles(names.get()))
            .thenAcceptAsync(this::finishVerification, context.executor());
    return verification;
  }

  /** A crash leaves incomplete files that nothing references, and those need no restart. */
  private void finishVerification(List<String> corruptNames) {
    if (phase instanceof Closed) {
      return;
    }
    corruptNames.forEach(parts.files()::quarantineFile);
    areFilesVerified = true;
    if (!(phase instanceof Stopped)) {
      corruptNames.stream()
          .filter(Objects.requireNonNull(log).getReferencedFiles()::contains)
          .findFirst()
          .ifPresentOrElse(this::onCorruptFile, this::onStatusChange);
    }
  }

  private void finishFetch(LogStore openLog, @Nullable FdRepairException failure) {
    isDamaged = failure != null && failure.getCode() != ErrorCode.IO_ERROR;
    if (failure != null) {
      fail(failure);
      return;
    }
    canDiscardLog = false;
    runOrFail(() -> {
      new PromotionFile(context.disk(), parts.directory())
          .completePromotion(openLog, parts.id(), context.membership().getLocalStartNumber());
      lastGuard =
          new StaleDiskGuard(
              context,
              parts.peers(),
              parts.id(),
              openLog.createReport(parts.id()).build(),
              earlierRun != null && earlierRun.isContinuedBy(openLog));
      phase = new AwaitingReports<>(openLog, lastGuard);
    });
    runMaintenance();
  }

  private void checkReports() {
    if (!(phase instanceof AwaitingReports<R>(var openLog, var guard))) {
      return;
    }
    guard.assumeEmptyDisks(lostNodes);
    boolean isPlacementConfirmed = guard.confirmPlacement(this::checkReports);
    if (phase instanceof Closed) {
      // The confirmed placement has shown a promotion.
      return;
    }
    if (context.membership().isHistoryAbandoned()) {
      abandonReplica();
    } else if (!isPlacementConfirmed) {
      publishWait(
          guard,
          guard.hasMostlyEmptyReports()
              ? "most replicas are empty; waiting for the controller, or for all nodes to start"
              : "all replicas have restarted; waiting for the controller, which needs more nodes to show that these disks are not old copies; start the absent nodes, even those without replicas, or restart the controller's nodes with --trust-disk");
    } else if (!guard.canResume()) {
      guard.requestFenceConfirmation(this::checkReports);
      publishWait(
          guard,
          "waiting for nodes %s to show that this disk is not an old copy; start or replace them, or if their disks are gone, run `cluster declare-lost`"
              .formatted(guard.getMissingNodes()));
    } else if (guard.shouldDiscardLog()) {
      runOrFail(this::discardOldCopy);
    } else {
      runOrFail(() -> startInstance(openLog, guard));
    }
  }

  private void publishWait(StaleDiskGuard guard, String detail) {
    GroupStatus status =
        GroupStatus.ofStopped(ReplicaState.AWAITING_REPORTS, parts.peers().getPlacement(), detail);
    statusListener.accept(guard.describeBlocker().map(status::withBlocker).orElse(status));
  }

  /** The files stay, so only those that have changed are copied. */
  private void discardOldCopy() {
    LOGGER.warn("{} is an old copy; replacing its log with the leader's", context.group());
    stop(new Stopped<>());
    earlierRun = null;
    LogStore.discard(context.disk(), parts.directory(), /* startNumber= */ 0);
    openLog();
  }

  /** Changes no file, because the operator may need the abandoned history. */
  private void abandonReplica() {
    close();
    statusListener.accept(
        GroupStatus.ofStopped(ReplicaState.CLOSED, parts.peers().getPlacement(), "")
            .withBlocker(MembershipView.describeAbandonedHistory(context.localNode())));
  }

  private void startInstance(LogStore openLog, StaleDiskGuard guard) {
    lostNodes = Set.of();
    openLog.flush();
    openLog.writeTerm(guard.chooseResumeTerm(parts.id()), null);
    var instance = new RaftInstance<>(parts, openLog, guard, this);
    hasStartedInstance = false;
    phase = new Running<>(instance);
    instance.start();
    hasStartedInstance = true;
  }

  private void runOrFail(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException exception) {
      FdRepairException failure = FdRepairException.from(exception);
      if (phase instanceof Stopped) {
        isDamaged |= failure.getCode() == ErrorCode.CORRUPT_DATA;
        scheduleRestart(failure);
      } else {
        fail(failure);
      }
    }
  }

  void fail(FdRepairException failure) {
    if (!(phase instanceof Stopped || phase instanceof Closed)) {
      stop(new Stopped<>());
      scheduleRestart(failure);
    }
  }

  private void scheduleRestart(FdRepairException failure) {
    hasFailedOnDisk = failure.getCode() == ErrorCode.IO_ERROR;
    if (context.hasElapsed(lastStartNanos, MAX_RESTART_DELAY)) {
      restartDelay = MIN_RESTART_DELAY;
    }
    Duration delay = restartDelay;
    restartDelay = Comparators.min(delay.multipliedBy(2), MAX_RESTART_DELAY);
    LOGGER.warn(
        "The replica of {} stopped, and restarts in {} ms",
        context.group(),
        delay.toMillis(),
        failure);
    if (failure.getCode() == ErrorCode.CORRUPT_DATA && !isDamaged) {
      // Unreferenced files are included, because a later snapshot can name them again.
      context.onCompletion(
          quarantineCorruptFiles(parts.files()::listCompleteFiles),
          (_, _) -> context.schedule(delay, this::start));
    } else {
      context.schedule(delay, this::start);
    }
    publishStoppedStatus(ReplicaState.FAILED, failure.getMessage());
  }

  private void stop(Phase<R> nextPhase) {
    if (phase instanceof Running<R>(var instance)) {
      instance.stop();
      if (hasStartedInstance) {
        LogStore lastLog = Objects.requireNonNull(log);
        earlierRun =
            new EarlierRun(
                lastLog.getMetadata(),
                lastLog.getFlushedLogEnd(),
                Objects.requireNonNull(lastGuard));
      }
    }
    phase = nextPhase;
    // The log may be discarded, and with it a member change that makes these fences unusable.
    context.fencing().store().dropGroup(context.group());
    if (log != null) {
      log.close();
    }
  }

  private void publishStoppedStatus(ReplicaState state, String detail) {
    statusListener.accept(GroupStatus.ofStopped(state, parts.peers().getPlacement(), detail));
  }
}
