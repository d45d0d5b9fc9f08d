package dev.fdrepair.server.raft.group;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.log.FrameFile;
import dev.fdrepair.server.raft.proto.MemberList;
import dev.fdrepair.server.raft.proto.Probe;
import dev.fdrepair.server.raft.proto.Report;
import dev.fdrepair.server.raft.proto.StoredPlacement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A group's newest known placement, and the probes through which it spreads.
 *
 * <p>The placement is durable, and stays on a node that has lost its replica. That node therefore
 * never starts the initial replica again, and can direct others to the current members. So does the
 * member list at the replica's deletion, which may name voters that no later placement has.
 */
public final class Peers {
  private static final Logger LOGGER = LoggerFactory.getLogger(Peers.class);
  private static final String PLACEMENT_FILE = "placement";
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final GroupContext context;
  private final Path groupDirectory;
  private final FrameFile placementFile;
  private final Runnable promotionListener;
  private volatile Placement placement;
  private volatile Report removalReport;

  /**
   * {@code promotionListener} runs directly after the adoption of a later promotion's placement.
   */
  public Peers(GroupContext context, Path groupDirectory, Runnable promotionListener) {
    this.promotionListener = promotionListener;
    this.context = context;
    this.groupDirectory = groupDirectory;
    this.placementFile = new FrameFile(context.disk(), groupDirectory.resolve(PLACEMENT_FILE));
    Optional<StoredPlacement> stored =
        placementFile.readRecoverableMessage(StoredPlacement.parser());
    this.placement =
        stored
            .map(message ->
                Placement.fromMessages(
                    message.getPlacementList(), message.getPlacementGeneration()))
            .orElse(context.initialPlacement());
    this.removalReport = stored.orElse(StoredPlacement.getDefaultInstance()).getRemovalReport();
  }

  /** Thread-safe. */
  public Placement getPlacement() {
    return placement;
  }

  /**
   * Durably keeps the members in {@code leaderReport}, before the local replica is deleted. It
   * always writes, because a killed process may have stored them without the fsync.
   */
  public void recordRemoval(Report leaderReport) {
    writeState(
        placement,
        leaderReport.getMemberListPosition() > removalReport.getMemberListPosition()
            ? Report.newBuilder()
                .setMemberListPosition(leaderReport.getMemberListPosition())
                .addAllVoterNodes(leaderReport.getVoterNodesList())
                .addAllPossibleMembers(leaderReport.getPossibleMembersList())
                .build()
            : removalReport);
  }

  /**
   * Returns {@code report} with the members of {@link #recordRemoval}, if those are newer.
   * Thread-safe.
   */
  public Report.Builder mergeRemovalReport(Report.Builder report) {
    Report removal = removalReport;
    if (removal.getMemberListPosition() <= report.getLastMemberList().getPosition()) {
      return report;
    }
    return report
        .clearVoterNodes()
        .clearPossibleMembers()
        .clearMemberLists()
        .mergeFrom(removal)
        .addMemberLists(
            MemberList.newBuilder()
                .setPosition(removal.getMemberListPosition())
                .addAllMembers(removal.getPossibleMembersList()));
  }

  /** Returns the placement's nodes, except the local one. */
  public List<Integer> getOtherNodes() {
    return placement.getNodes().stream().filter(node -> node != context.localNode()).toList();
  }

  /** Durably replaces the placement if {@code candidate} is newer. */
  public void adoptPlacement(Placement candidate) {
    if (candidate.generation() > placement.generation()) {
      boolean isPromoted = candidate.getPromotionCount() > placement.getPromotionCount();
      writeState(candidate, isPromoted ? Report.getDefaultInstance() : removalReport);
      LOGGER.info("{} is now placed on nodes {}", context.group(), candidate.getNodes());
      if (isPromoted) {
        promotionListener.run();
      }
    }
  }

  /** Probes {@code node}, and passes its report to {@code listener} if one arrives. */
  public void probeNode(int node, Consumer<Report> listener) {
    handleReport(sendProbe(node, placement), listener);
  }

  /**
   * Like {@link #probeNode}, and the report has the local node's fence if {@code node} holds one.
   * Runs {@code divergenceListener} if the data directory of {@code node} has a diverged history.
   */
  public void probeNodeForFence(int node, Consumer<Report> listener, Runnable divergenceListener) {
    CompletableFuture<Report> response =
        sendProbe(node, createProbe(placement).setRequestsFence(true));
    handleReport(response, listener);
    Futures.onCompletion(
        response,
        (_, failure) -> {
          if (failure != null && failure.getCode() == ErrorCode.FAILED_PRECONDITION) {
            context.executor().execute(divergenceListener);
          }
        });
  }

  private void handleReport(CompletableFuture<Report> response, Consumer<Report> listener) {
    // A failure needs no handling, because every caller probes again periodically.
    var _ =
        response.thenAcceptAsync(
            report -> {
              adoptPlacement(Placement.fromReport(report));
              context.executor().execute(() -> listener.accept(report));
            },
            context.executor());
  }

  /**
   * Probes the other placed nodes, and the voters that they name, because during a move the leader
   * may be outside the placement. {@code listener} receives each node and its report.
   */
  public void probeMembers(BiConsumer<Integer, Report> listener) {
    probeTransitively(getOtherNodes(), new HashSet<>(List.of(context.localNode())), listener);
  }

  private void probeTransitively(
      List<Integer> nodes, Set<Integer> probedNodes, BiConsumer<Integer, Report> listener) {
    for (int node : nodes) {
      if (probedNodes.add(node)) {
        probeNode(
            node,
            report -> {
              listener.accept(node, report);
              probeTransitively(report.getVoterNodesList(), probedNodes, listener);
            });
      }
    }
  }

  /** Offers {@code offeredPlacement} to {@code node}. Thread-safe. */
  public CompletableFuture<Report> sendProbe(int node, Placement offeredPlacement) {
    return sendProbe(node, createProbe(offeredPlacement));
  }

  private CompletableFuture<Report> sendProbe(int node, Probe.Builder probe) {
    return context.transport().call(node, RaftMethods.PROBE, probe.build(), PROBE_TIMEOUT);
  }

  private Probe.Builder createProbe(Placement offeredPlacement) {
    return Probe.newBuilder()
        .setGroup(context.group().value())
        .setSenderNode(context.localNode())
        .setHistory(context.membership().encodeHistory())
        .addAllPlacement(offeredPlacement.toMessages())
        .setPlacementGeneration(offeredPlacement.generation());
  }

  private void writeState(Placement newPlacement, Report newRemovalReport) {
    context.disk().createDirectories(groupDirectory);
    placementFile.writeMessage(
        StoredPlacement.newBuilder()
            .addAllPlacement(newPlacement.toMessages())
            .setPlacementGeneration(newPlacement.generation())
            .setRemovalReport(newRemovalReport)
            .build());
    placement = newPlacement;
    removalReport = newRemovalReport;
  }
}
