package dev.fdrepair.server.raft.fence;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.server.raft.ReplicaId;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.Peers;
import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Fence;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.MemberList;
import dev.fdrepair.server.raft.proto.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds what a starting replica may have forgotten, because its disk can be old or empty.
 *
 * <p>Any vote that it cast went to a candidate that has stored that term, and any entry that it
 * helped to commit is in another voter's log. So once <em>all</em> other voters have reported, it
 * is safe in the highest reported term + 1, provided that it votes as if it had the greatest
 * reported log. A new cluster is the case in which all reports are empty.
 *
 * <p>A fence that all of its holders still have replaces the report of the fenced node. A report
 * does not count if another one shows that it may come from a replaced process.
 *
 * <p>The argument needs one intact voter in every majority. If the start numbers show that there is
 * none, no log is complete, so the replica neither votes nor campaigns.
 */
public final class StaleDiskGuard {
  /**
   * How long a trusted disk, see {@link RaftOptions#trustDisk} and {@link EarlierRun}, waits for
   * the members that are still reachable.
   */
  private static final Duration TRUST_DISK_DELAY = Duration.ofSeconds(3);

  private final GroupContext context;
  private final Peers peers;
  private final ReplicaId owner;
  private final boolean continuesEarlierRun;
  private final boolean mayTrustDisk;
  private final long startNanos;
  private final Map<Integer, Report> reportsByNode = new TreeMap<>();

  /** Each node's replacement count when its report was requested. */
  private final Map<Integer, Integer> requestedReplacementCounts = new TreeMap<>();

  private boolean isAwaitingShardMap;

  /** The nodes that have refused their last probe, because their history has diverged. */
  private final Set<Integer> divergedNodes = new TreeSet<>();

  private final DataLoss dataLoss;

  /** The term in which the replica has resumed. A leader of it has won after the reports. */
  private int resumeTerm = Integer.MAX_VALUE;

  private boolean usesFence;

  public StaleDiskGuard(
      GroupContext context,
      Peers peers,
      ReplicaId owner,
      Report localReport,
      boolean continuesEarlierRun) {
    this.continuesEarlierRun = continuesEarlierRun;
    this.context = context;
    this.peers = peers;
    this.owner = owner;
    this.dataLoss = new DataLoss(context.group(), context.membership(), peers, reportsByNode);
    // An empty log is no evidence, and two of them could elect a leader that has lost everything.
    this.mayTrustDisk =
        (continuesEarlierRun || context.options().trustDisk())
            && localReport.getLogEnd().getPosition() > 0;
    this.startNanos = context.getNanoTime();
    reportsByNode.put(
        context.localNode(), peers.mergeRemovalReport(localReport.toBuilder()).build());
  }

  /** Requests the report of {@code node}, and runs {@code listener} once it is recorded. */
  public void requestReport(int node, Runnable listener) {
    int replacementCount = context.membership().getReplacementCount(node);
    peers.probeNodeForFence(
        node,
        report -> {
          reportsByNode.put(node, report);
          requestedReplacementCounts.put(node, replacementCount);
          divergedNodes.remove(node);
          listener.run();
        },
        () -> divergedNodes.add(node));
  }

  /**
   * Requests the missing reports, and the others again. A missing voter may have been removed
   * since, or a crash may have cut uncommitted entries from the greatest log, which no log could
   * then reach.
   */
  public void refreshReports(Runnable listener) {
    Set<Integer> nodes = getMissingNodes();
    nodes.addAll(reportsByNode.keySet());
    nodes.remove(context.localNode());
    nodes.forEach(node -> requestReport(node, listener));
  }

  /** Takes each of {@code lostNodes} that has not reported for a node with an empty disk. */
  public void assumeEmptyDisks(Set<Integer> lostNodes) {
    for (int node : getMissingNodes()) {
      if (lostNodes.contains(node)) {
        reportsByNode.put(node, Report.getDefaultInstance());
        requestedReplacementCounts.remove(node);
      }
    }
  }

  /** Returns the greatest log end of any report or fence. */
  public EntryId getGreatestLogEnd() {
    return reportsByNode.values().stream().map(Report::getLogEnd).max(EntryIds.ORDER).orElseThrow();
  }

  /** Requests the missing reports one by one, and runs {@code listener} if all arrive. */
  public void collectReports(Runnable listener) {
    getMissingNodes().stream()
        .findFirst()
        .ifPresentOrElse(
            node ->
                requestReport(
                    node,
                    () -> {
                      if (hasReport(node)) {
                        collectReports(listener);
                      }
                    }),
            listener);
  }

  /**
   * If only one report is missing and the replica has fenced that node, asks the fence's holders.
   * Runs {@code listener} if the fence has then replaced the report.
   */
  public void requestFenceConfirmation(Runnable listener) {
    for (Fence fence : getFences()) {
      if (canReplaceMissingReport(fence)) {
        context.onCompletion(
            FenceOwner.checkHolders(context, fence),
            (_, failure) -> {
              if (failure == null && canReplaceMissingReport(fence)) {
                reportsByNode.put(fence.getFencedNode(), fence.getOwnerReport());
                requestedReplacementCounts.remove(fence.getFencedNode());
                usesFence = true;
                listener.run();
              }
            });
      }
    }
  }

  /** Returns the fences that earlier runs have left, by which this run is bound too. */
  List<Fence> getFences() {
    return reportsByNode.values().stream()
        .filter(Report::hasFence)
        .map(Report::getFence)
        .distinct()
        .toList();
  }

  /**
   * With a new member, an earlier run may have started without hearing from any holder. A list that
   * precedes the fence's snapshot names no new member, only former ones.
   */
  private boolean canReplaceMissingReport(Fence fence) {
    List<Member> members = fence.getOwnerReport().getPossibleMembersList();
    return fence.getOwner().equals(owner.toMessage())
        && getMissingNodes().equals(Set.of(fence.getFencedNode()))
        && members.stream()
            .map(Member::getNode)
            .allMatch(node -> node == fence.getFencedNode() || hasReport(node))
        && reportsByNode.values().stream()
            .flatMap(report -> report.getMemberListsList().stream())
            .filter(list -> list.getPosition() >= fence.getOwnerReport().getMemberListPosition())
            .allMatch(list -> members.containsAll(list.getMembersList()));
  }

  public boolean hasReport(int node) {
    int requestedCount = requestedReplacementCounts.getOrDefault(node, Integer.MAX_VALUE);
    return reportsByNode.containsKey(node)
        && context.membership().getReplacementCount(node) <= requestedCount
        && reportsByNode.values().stream()
            .allMatch(report -> report.getReplacementCountsOrDefault(node, 0) <= requestedCount);
  }

  /** Returns the nodes that may be voters and have not reported. */
  public Set<Integer> getMissingNodes() {
    long newestListPosition =
        reportsByNode.values().stream()
            .mapToLong(Report::getMemberListPosition)
            .max()
            .orElseThrow();
    Set<Integer> nodes = new TreeSet<>(peers.getOtherNodes());
    for (Report report : reportsByNode.values()) {
      if (report.getMemberListPosition() == newestListPosition) {
        nodes.addAll(report.getVoterNodesList());
      }
    }
    // The most recent log can have a later list although its snapshot has an earlier one.
    MemberList lastList =
        Collections.max(
                reportsByNode.values(), Comparator.comparing(Report::getLogEnd, EntryIds.ORDER))
            .getLastMemberList();
    if (lastList.getPosition() > newestListPosition) {
      lastList.getVotersList().forEach(voter -> nodes.add(voter.getNode()));
    }
    nodes.removeIf(this::hasReport);
    return nodes;
  }

  /**
   * Returns whether the reports are known to come from the group's current nodes. Reports that are
   * mostly empty, or of which none is from a running replica, may come from nodes that the group
   * has left, with empty or old disks. The shard map must then confirm the placement. If that is
   * pending, {@code listener} runs afterwards.
   */
  public boolean confirmPlacement(Runnable listener) {
    boolean isMostlyEmpty = hasMostlyEmptyReports();
    boolean mayAllBeOld =
        !isDiskTrusted() && reportsByNode.values().stream().noneMatch(Report::hasRunningReplica);
    if ((!isMostlyEmpty && !mayAllBeOld) || !getMissingNodes().isEmpty()) {
      return true;
    }
    CompletableFuture<?> confirmation =
        context.membership().confirmShardMap(context.group(), isMostlyEmpty);
    if (confirmation.isDone()) {
      context.membership().findPlacement(context.group()).ifPresent(peers::adoptPlacement);
      return true;
    }
    if (!isAwaitingShardMap) {
      isAwaitingShardMap = true;
      context.onCompletion(confirmation, (_, _) -> listener.run());
    }
    return false;
  }

  public boolean hasMostlyEmptyReports() {
    long emptyCount =
        reportsByNode.values().stream()
            .filter(report ->
                report.getLogEnd().getPosition() == 0 && report.getMemberListPosition() == 0)
            .count();
    return 2 * emptyCount > reportsByNode.size();
  }

  /** Whether the replica may start to exchange Raft messages. */
  public boolean canResume() {
    return getMissingNodes().isEmpty() || (isDiskTrusted() && divergedNodes.isEmpty());
  }

  boolean continuesEarlierRun() {
    return continuesEarlierRun;
  }

  private boolean isDiskTrusted() {
    return mayTrustDisk && context.hasElapsed(startNanos, TRUST_DISK_DELAY);
  }

  /**
   * Returns a term in which {@code replica} has not voted, and no leader has counted its entries. A
   * replica that has yet to join can take the current term, which spares the group an election.
   */
  public int chooseResumeTerm(ReplicaId replica) {
    Collection<Report> reports = reportsByNode.values();
    int highestTerm = reports.stream().mapToInt(Report::getTerm).max().orElseThrow();
    Member member = replica.toMessage();
    boolean hasLeader =
        reports.stream()
            .anyMatch(report -> report.getIsLeader() && report.getTerm() == highestTerm);
    // A candidate that lags behind the replica's removal would still count its vote.
    boolean isListed =
        reports.stream()
            .anyMatch(report ->
                report.getCurrentMembersList().contains(member)
                    || report.getPossibleMembersList().contains(member));
    resumeTerm = hasLeader && !isListed ? highestTerm : highestTerm + 1;
    return resumeTerm;
  }

  /**
   * Whether a log that ends at {@code logEnd} has every entry that may have been committed. If most
   * voters have lost data, only a leader of the resume term or a later one proves that.
   */
  public boolean isCompleteLog(EntryId logEnd) {
    return reportsByNode.values().stream()
            .allMatch(report -> EntryIds.ORDER.compare(logEnd, report.getLogEnd()) >= 0)
        && (logEnd.getTerm() >= resumeTerm || dataLoss.findLostMajority().isEmpty());
  }

  /** Returns the number that the replica stores once it has caught up. */
  public int getStartNumber() {
    return Math.max(
        context.membership().getLocalStartNumber(),
        dataLoss.getRecordedStartNumber(context.localNode()));
  }

  /**
   * Whether the local log is provably an old copy that the other voters can replace. It may then
   * continue differently from theirs, as after a restore of an earlier snapshot of all disks.
   */
  public boolean shouldDiscardLog() {
    int localNode = context.localNode();
    return requireNonNull(reportsByNode.get(localNode)).getStartNumber() > 0
        && dataLoss.hasLostData(localNode)
        && !usesFence
        && getMissingNodes().isEmpty()
        && dataLoss.findLostMajority().isEmpty();
  }

  /** Describes why the replica cannot become active unless an operator acts, if that is so. */
  public Optional<String> describeBlocker() {
    List<Integer> missingDivergedNodes =
        divergedNodes.stream().filter(getMissingNodes()::contains).toList();
    if (!missingDivergedNodes.isEmpty()) {
      return Optional.of(
          ("the data directories of node %d and of nodes %s are from different histories, which continue one backup;"
                  + " restore the same backup on all nodes, or empty the directory that is from another history")
              .formatted(context.localNode(), missingDivergedNodes));
    }
    List<Integer> lostNodes = dataLoss.findLostMajority();
    return lostNodes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("most replicas have lost data, because the data directories of nodes %s are empty or old copies;"
                    + " restart those nodes with the directories that they last wrote, restore the same backup on all nodes, or run `cluster recover`")
                .formatted(lostNodes));
  }
}
