package dev.fdrepair.server.raft.fence;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.server.raft.group.FailureDetector;
import dev.fdrepair.server.raft.group.FenceStore;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftMethods;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.log.LogStore;
import dev.fdrepair.server.raft.proto.Entry;
import dev.fdrepair.server.raft.proto.Fence;
import dev.fdrepair.server.raft.proto.FenceTicket;
import dev.fdrepair.server.raft.proto.FenceTicketRequest;
import dev.fdrepair.server.raft.proto.Member;
import dev.fdrepair.server.raft.proto.MemberList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and lifts the fences of one {@link RaftInstance}, so that the replica can restart while
 * one other node is silent. The package documentation has the invariants.
 */
public final class FenceOwner {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceOwner.class);
  public static final Duration CALL_TIMEOUT = Duration.ofMillis(1500);

  /** The loss of a fence's only holder would separate a running owner from the fenced node. */
  private static final int MIN_HOLDER_COUNT = 2;

  private final ReplicaParts<?> parts;
  private final GroupContext context;
  private final FailureDetector detector;
  private final LogStore log;

  /** Has several elements only if different holders have reported different fences. */
  private final List<Fence> fences;

  /** The fences that a start by {@link RaftOptions#trustDisk} has taken from the disk. */
  private final List<Fence> storedFences;

  /** The nodes that have failed to issue a ticket during the current outage of a peer. */
  private final Set<Integer> unreachableHolders = new HashSet<>();

  private boolean isCreatingFence;
  private boolean isStopped;

  public FenceOwner(ReplicaParts<?> parts, LogStore log, StaleDiskGuard guard) {
    this.parts = parts;
    this.context = parts.context();
    this.detector = context.fencing().detector();
    this.log = log;
    this.storedFences =
        guard.getMissingNodes().isEmpty() ? List.of() : log.getMetadata().getFencesList();
    this.fences =
        new ArrayList<>(
            Stream.concat(guard.getFences().stream(), storedFences.stream()).distinct().toList());
  }

  /** Succeeds if all holders of {@code fence} have it. */
  static CompletableFuture<?> checkHolders(GroupContext context, Fence fence) {
    return Futures.collectResults(callHolders(context, RaftMethods.CHECK_FENCE, fence));
  }

  /** Whether Raft messages to and from {@code node} must be dropped. */
  public boolean isFenced(int node) {
    for (Fence fence : fences) {
      if (fence.getFencedNode() == node) {
        return true;
      }
    }
    return false;
  }

  /**
   * Does the periodic work. Only a log that {@code isCaughtUp} bounds what the replica has done.
   */
  public void runMaintenance(boolean isCaughtUp) {
    getPeerNodes().forEach(detector::monitorNode);
    log.writeFences(fences);
    if (isCreatingFence) {
      return;
    }
    List.copyOf(fences).forEach(this::liftIfObsolete);
    createFenceIfNeeded(isCaughtUp);
  }

  /** Fences the silent peer, if there is exactly one and the log {@code isCaughtUp}. */
  public void createFenceIfNeeded(boolean isCaughtUp) {
    List<Integer> silentNodes = getPeerNodes().stream().filter(detector::isSilent).toList();
    if (silentNodes.isEmpty()) {
      unreachableHolders.clear();
    }
    if (fences.isEmpty()
        && !isCreatingFence
        && isCaughtUp
        && silentNodes.size() == 1
        && canFence(silentNodes.getFirst())) {
      fenceSilentNode(silentNodes.getFirst());
    }
  }

  /** Describes a stored fence that separates the replica from a running node, if there is one. */
  public Optional<String> describeBlockingFence() {
    return storedFences.stream()
        .filter(fence -> fences.contains(fence) && detector.isResponsive(fence.getFencedNode()))
        .findFirst()
        .map(fence ->
            "waiting for one of the nodes %s to drop the fence of node %d; start one of them"
                .formatted(
                    fence.getHoldersList().stream().map(FenceTicket::getNode).toList(),
                    fence.getFencedNode()));
  }

  /** Called when the instance stops. A later one may talk to any node that is not fenced yet. */
  public void stop() {
    isStopped = true;
  }

  /**
   * Fences the peer that does not answer, if there is exactly one. The replica has stopped for the
   * rest of the process, and its next start needs the other members anyway, so it needs no witness.
   */
  public CompletableFuture<?> fenceAtShutdown() {
    List<Integer> peerNodes = getPeerNodes();
    return requestTickets(peerNodes)
        .thenComposeAsync(
            tickets -> {
              List<Integer> silentNodes = findNodesWithoutTicket(peerNodes, tickets);
              return silentNodes.size() == 1 && canFence(silentNodes.getFirst())
                  ? storeFence(silentNodes.getFirst(), tickets)
                  : CompletableFuture.<Void>completedFuture(null);
            },
            context.executor())
        .exceptionally(failure -> {
          LOGGER.info("{} stops without a fence: {}", context.group(), failure.getMessage());
          return null;
        });
  }

  /**
   * Whether the member list is settled, and includes this replica and a voter to hold the fence. No
   * other node may be fenced, because a start could then skip the only holder's report.
   */
  private boolean canFence(int fencedNode) {
    MemberList list = log.getSnapshot().getMemberList();
    return fences.stream().allMatch(fence -> fence.getFencedNode() == fencedNode)
        && list.getMembersList().contains(parts.id().toMessage())
        && !getThirdNodes(list.getVotersList(), fencedNode).isEmpty()
        && log.getEntries().stream().noneMatch(Entry::hasMemberChange);
  }

  private void fenceSilentNode(int fencedNode) {
    MemberList list = log.getSnapshot().getMemberList();
    List<Integer> holders =
        selectHolders(fencedNode, getThirdNodes(list.getMembersList(), fencedNode));
    if (holders.size() < MIN_HOLDER_COUNT) {
      unreachableHolders.clear();
      return;
    }
    isCreatingFence = true;
    CompletableFuture<Void> creation =
        requestTickets(holders)
            .thenComposeAsync(
                tickets -> {
                  unreachableHolders.addAll(findNodesWithoutTicket(holders, tickets));
                  boolean isUnchanged =
                      !isStopped
                          && list.equals(log.getSnapshot().getMemberList())
                          && canFence(fencedNode);
                  return isUnchanged && tickets.size() == holders.size()
                      ? storeFence(fencedNode, tickets)
                      : CompletableFuture.completedFuture(null);
                },
                context.executor());
    context.onCompletion(creation, (_, _) -> isCreatingFence = false);
  }

  private List<Integer> selectHolders(int fencedNode, List<Integer> memberHolders) {
    Set<Integer> excludedNodes = new HashSet<>(unreachableHolders);
    excludedNodes.addAll(memberHolders);
    excludedNodes.addAll(List.of(context.localNode(), fencedNode));
    List<Integer> witnesses =
        context
            .fencing()
            .witnessSelector()
            .selectWitnesses(fencedNode, memberHolders, excludedNodes);
    return Stream.concat(memberHolders.stream(), witnesses.stream()).toList();
  }

  /** Yields the tickets of those {@code nodes} that answer. */
  private CompletableFuture<List<FenceTicket>> requestTickets(List<Integer> nodes) {
    FenceTicketRequest request =
        FenceStore.createTicketRequest(context.group().value(), context.localNode());
    List<CompletableFuture<Stream<FenceTicket>>> responses =
        nodes.stream()
            .map(node ->
                context
                    .transport()
                    .call(node, RaftMethods.ISSUE_FENCE_TICKET, request, CALL_TIMEOUT))
            .map(response -> response.handle((ticket, _) -> Stream.ofNullable(ticket)))
            .toList();
    return Futures.collectResults(responses)
        .thenApply(tickets -> tickets.stream().flatMap(Function.identity()).toList());
  }

  /** The fence applies at once, even if a call fails, because its request may still arrive. */
  private CompletableFuture<Void> storeFence(int fencedNode, List<FenceTicket> tickets) {
    Fence fence =
        Fence.newBuilder()
            .setGroup(context.group().value())
            .setOwner(parts.id().toMessage())
            .setFencedNode(fencedNode)
            .setOwnerReport(log.createReport(parts.id()))
            .addAllHolders(tickets)
            .build();
    log.writeFences(Stream.concat(fences.stream(), Stream.of(fence)).toList());
    fences.add(fence);
    context.fencing().store().recordOwnFence(fence);
    unreachableHolders.clear();
    List<Integer> holders = tickets.stream().map(FenceTicket::getNode).toList();
    return Futures.collectResults(callHolders(context, RaftMethods.STORE_FENCE, fence))
        .thenRun(() ->
            LOGGER.info(
                "{} has fenced the silent node {}, with holders {}",
                context.group(),
                fencedNode,
                holders));
  }

  /** Lifts a fence that is unnecessary or unusable. The next maintenance may create another. */
  private void liftIfObsolete(Fence fence) {
    if (detector.isResponsive(fence.getFencedNode())
        || !getPeerNodes().contains(fence.getFencedNode())
        || fence.getHoldersCount() < MIN_HOLDER_COUNT
        || fence.getOwnerReport().getMemberListPosition()
            < log.getSnapshot().getMemberList().getPosition()) {
      liftFence(fence);
      return;
    }
    context.onCompletion(
        checkHolders(context, fence),
        (_, failure) -> {
          if (failure != null && !isStopped) {
            liftFence(fence);
          }
        });
  }

  private void liftFence(Fence fence) {
    context.onCompletion(
        Futures.findFirstResult(callHolders(context, RaftMethods.DROP_FENCE, fence)),
        (confirmation, _) -> {
          if (confirmation.isPresent() && fences.remove(fence)) {
            LOGGER.info(
                "{} has lifted its fence of node {}", context.group(), fence.getFencedNode());
          }
        });
  }

  /** Returns the other members and placed nodes, for whose reports a restart would wait. */
  private List<Integer> getPeerNodes() {
    return Stream.concat(
            log.getSnapshot().getMemberList().getMembersList().stream().map(Member::getNode),
            parts.peers().getOtherNodes().stream())
        .filter(node -> node != context.localNode())
        .distinct()
        .toList();
  }

  /** Returns the nodes of {@code members}, except the local one and {@code fencedNode}. */
  private List<Integer> getThirdNodes(List<Member> members, int fencedNode) {
    return members.stream()
        .map(Member::getNode)
        .filter(node -> node != context.localNode() && node != fencedNode)
        .toList();
  }

  private static List<Integer> findNodesWithoutTicket(
      List<Integer> nodes, List<FenceTicket> tickets) {
    return nodes.stream()
        .filter(node -> tickets.stream().noneMatch(ticket -> ticket.getNode() == node))
        .toList();
  }

  private static List<CompletableFuture<Empty>> callHolders(
      GroupContext context, Method<Fence, Empty> method, Fence fence) {
    return fence.getHoldersList().stream()
        .map(holder -> context.transport().call(holder.getNode(), method, fence, CALL_TIMEOUT))
        .toList();
  }
}
