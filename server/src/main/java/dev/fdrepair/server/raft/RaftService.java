package dev.fdrepair.server.raft;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.fdrepair.client.recovery.proto.Promotion;
import dev.fdrepair.client.recovery.proto.ReplicaLog;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.TimedExecutor;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.files.FileService;
import dev.fdrepair.server.raft.fence.FenceOwner;
import dev.fdrepair.server.raft.group.FailureDetector;
import dev.fdrepair.server.raft.group.FenceServices;
import dev.fdrepair.server.raft.group.FenceStore;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.Peers;
import dev.fdrepair.server.raft.group.RaftMethods;
import dev.fdrepair.server.raft.instance.RaftInstance;
import dev.fdrepair.server.raft.lifecycle.GroupHost;
import dev.fdrepair.server.raft.lifecycle.Replica;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Fence;
import dev.fdrepair.server.raft.proto.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A node's Raft groups, and the handlers of their messages. Thread-safe. */
public final class RaftService {
  private static final CompletableFuture<Empty> EMPTY_RESPONSE =
      CompletableFuture.completedFuture(Empty.getDefaultInstance());

  private final Environment environment;
  private final Transport transport;
  private final RaftOptions options;
  private final FileService fileService;
  private final FenceServices fencing;
  private final MembershipView membership;
  private final Map<Integer, GroupHost<?>> hostsByGroup = new ConcurrentHashMap<>();

  private volatile BooleanSupplier diskHangDetector = () -> false;
  private volatile BooleanSupplier drainDetector = () -> false;
  private volatile BooleanSupplier slowdownDetector = () -> false;
  private volatile BooleanSupplier startDetector = () -> false;

  /** Creates a service whose groups have no shard map, so that no node is ever replaced. */
  public RaftService(
      Environment environment,
      Transport transport,
      RaftOptions options,
      WitnessSelector witnessSelector) {
    this(environment, transport, options, witnessSelector, _ -> 0);
  }

  public RaftService(
      Environment environment,
      Transport transport,
      RaftOptions options,
      WitnessSelector witnessSelector,
      MembershipView membership) {
    this.membership = membership;
    this.environment = environment;
    this.transport = transport;
    this.options = options;
    this.fileService = new FileService(environment, transport, options.nodeId());
    this.fencing =
        new FenceServices(
            new FenceStore(options.nodeId(), environment.random()),
            new FailureDetector(environment.scheduler(), transport),
            witnessSelector);
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(RaftMethods.DELIVER, this::handleMessage);
    dispatcher.register(RaftMethods.APPEND, this::handleAppend);
    dispatcher.register(
        RaftMethods.CHECK_TERM,
        check ->
            checkInstance(check.getGroup(), instance -> instance.acceptsTerm(check.getTerm())));
    dispatcher.register(
        RaftMethods.CHECK_LIVENESS,
        check -> checkInstance(check.getGroup(), instance -> instance.confirmsLiveness(check)));
    dispatcher.register(RaftMethods.PROBE, probe -> getHost(probe.getGroup()).receiveProbe(probe));
    registerFenceHandlers(dispatcher);
    transport.setDisconnectionListener(
        node -> fencing.detector().checkDisconnectedNode(node, this::requestFences));
    fileService.registerHandlers(dispatcher);
  }

  /**
   * Declares a group. Every node declares every group of the cluster, because any node can be given
   * a replica. {@code factory} is called whenever this node gets one: during this call, or later.
   *
   * @param initialNodes the nodes of the initial replicas, with the preferred leader first
   */
  public <R> void register(
      GroupId group, List<Integer> initialNodes, StateMachine.Factory<R> factory) {
    TimedExecutor executor = environment.scheduler().createTimedExecutor(group.toString());
    var context =
        new GroupContext(
            environment,
            transport,
            options,
            fencing,
            membership,
            () -> diskHangDetector.getAsBoolean(),
            () -> drainDetector.getAsBoolean(),
            () -> !group.equals(GroupId.CONTROLLER) && slowdownDetector.getAsBoolean(),
            () -> startDetector.getAsBoolean(),
            group,
            Placement.ofInitialNodes(initialNodes),
            executor);
    var host = new GroupHost<>(context, fileService, factory);
    hostsByGroup.put(group.value(), host);
    host.startReplica();
  }

  /** Returns the status of each local replica, ordered by group. */
  public Map<GroupId, GroupStatus> getStatuses() {
    Map<GroupId, GroupStatus> statuses = new TreeMap<>(Comparator.comparingInt(GroupId::value));
    for (GroupHost<?> host : hostsByGroup.values()) {
      Replica<?> replica = host.getReplica();
      if (replica != null) {
        statuses.put(replica.getId(), replica.getOperatorStatus());
      }
    }
    return statuses;
  }

  /**
   * Makes the local leaders hand over while {@code detector}, which must be thread-safe, is true.
   */
  public void setDiskHangDetector(BooleanSupplier detector) {
    diskHangDetector = detector;
  }

  /** Sets whether the replicas that start from now on download compressed files. */
  public void setFileCompression(boolean isEnabled) {
    fileService.setCompression(isEnabled);
  }

  /** Like {@link #setDiskHangDetector}, for a node whose disk works. */
  public void setDrainDetector(BooleanSupplier detector) {
    drainDetector = detector;
  }

  /**
   * Like {@link #setDrainDetector}, but a shard's leader stays while its state machine is busy. The
   * controller's always stays, because it has just ended a job that it must record.
   */
  public void setSlowdownDetector(BooleanSupplier detector) {
    slowdownDetector = detector;
  }

  /** While {@code detector} is true, other leaders hand over to this node only if they must. */
  public void setStartDetector(BooleanSupplier detector) {
    startDetector = detector;
  }

  /**
   * Makes the local leaders hand over at once. The drain detector must be true. Yields whether each
   * has found a successor. The result does not complete if a replica fails meanwhile.
   */
  public CompletableFuture<Boolean> handOverLeadership() {
    return Futures.collectResults(
            hostsByGroup.values().stream().map(GroupHost::handOverLeadership).toList())
        .thenApply(results -> !results.contains(false));
  }

  /**
   * Offers {@code placement} to its nodes. The caller has made it the only placement of its
   * generation, and repeats the call until the result is true: all of the placement's replicas are
   * active, and the group has no other members.
   */
  public CompletableFuture<Boolean> announcePlacement(GroupId group, Placement placement) {
    Peers peers = getHost(group.value()).getPeers();
    List<CompletableFuture<Report>> responses =
        placement.getNodes().stream().map(node -> peers.sendProbe(node, placement)).toList();
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) ->
            failure == null
                && isReached(responses.stream().map(CompletableFuture::resultNow).toList()));
  }

  /**
   * Makes each replica that has caught up store {@link MembershipView#getLocalStartNumber}. Yields
   * whether all local replicas have it.
   */
  public CompletableFuture<Boolean> storeStartNumber() {
    return Futures.collectResults(
            hostsByGroup.values().stream().map(GroupHost::storeStartNumber).toList())
        .thenApply(results -> !results.contains(false));
  }

  /** Yields the local replicas whose logs are intact. */
  public CompletableFuture<List<ReplicaLog>> describeLogs() {
    return Futures.collectResults(
            hostsByGroup.values().stream().map(GroupHost::describeLog).toList())
        .thenApply(logs -> logs.stream().flatMap(Optional::stream).toList());
  }

  /** Lets the local replicas that are starting do without the reports of {@code lostNodes}. */
  public CompletableFuture<?> declareLost(Set<Integer> lostNodes) {
    return Futures.collectResults(
        hostsByGroup.values().stream().map(host -> host.declareLost(lostNodes)).toList());
  }

  /** Like {@link #declareLost(Set)}, for one group. */
  public CompletableFuture<?> declareLost(int group, Set<Integer> lostNodes) {
    return getHost(group).declareLost(lostNodes);
  }

  /** See {@link GroupHost#promoteReplica}. */
  public CompletableFuture<Void> promoteReplica(Promotion promotion, ByteString firstCommand) {
    return getHost(promotion.getGroup()).promoteReplica(promotion, firstCommand);
  }

  /** Returns, by group, the newest placement that this node has stored. */
  public Map<Integer, Placement> getPlacements() {
    return new TreeMap<>(
        Maps.transformValues(hostsByGroup, host -> host.getPeers().getPlacement()));
  }

  /** Closes the replicas. The transport should stay open until the result completes. */
  public CompletableFuture<Void> shutDown() {
    return CompletableFuture.allOf(
        hostsByGroup.values().stream()
            .map(GroupHost::shutDown)
            .toArray(CompletableFuture<?>[]::new));
  }

  private void registerFenceHandlers(Dispatcher dispatcher) {
    FenceStore store = fencing.store();
    dispatcher.register(RaftMethods.PING, _ -> EMPTY_RESPONSE);
    dispatcher.register(
        RaftMethods.ISSUE_FENCE_TICKET,
        request -> CompletableFuture.completedFuture(store.issueTicket(request)));
    dispatcher.register(RaftMethods.STORE_FENCE, this::storeFence);
    dispatcher.register(RaftMethods.CHECK_FENCE_OWNER, createHandler(store::checkOwnFence));
    dispatcher.register(RaftMethods.CHECK_FENCE, createHandler(store::checkFence));
    dispatcher.register(RaftMethods.DROP_FENCE, createHandler(store::dropFence));
  }

  private void requestFences() {
    for (GroupHost<?> host : hostsByGroup.values()) {
      Replica<?> replica = host.getReplica();
      if (replica != null) {
        replica.getLifecycle().findInstance().ifPresent(RaftInstance::requestFence);
      }
    }
  }

  private static Function<Fence, CompletableFuture<Empty>> createHandler(Consumer<Fence> action) {
    return fence -> {
      action.accept(fence);
      return EMPTY_RESPONSE;
    };
  }

  /**
   * A member holds a fence only with a log that has all member changes that it helped to commit. It
   * first asks the process at the owner's address, because a former process can still send.
   */
  private CompletableFuture<Empty> storeFence(Fence fence) {
    boolean isMember =
        fence.getOwnerReport().getPossibleMembersList().stream()
            .anyMatch(member -> member.getNode() == options.nodeId());
    if (!isMember) {
      fencing.store().storeFence(fence);
      return EMPTY_RESPONSE;
    }
    int ownerNode = fence.getOwner().getNode();
    return transport
        .call(ownerNode, RaftMethods.CHECK_FENCE_OWNER, fence, FenceOwner.CALL_TIMEOUT)
        .thenRun(() -> storeFenceAsMember(fence))
        .thenCompose(_ -> EMPTY_RESPONSE);
  }

  private void storeFenceAsMember(Fence fence) {
    if (!hasInstance(fence.getGroup(), RaftInstance::isCaughtUp)) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "node %d has no complete log of %s"
              .formatted(options.nodeId(), new GroupId(fence.getGroup())));
    }
    fencing.store().storeFence(fence);
  }

  private boolean hasInstance(int group, Predicate<RaftInstance<?>> condition) {
    Replica<?> replica = getHost(group).getReplica();
    return replica != null && replica.getLifecycle().findInstance().filter(condition).isPresent();
  }

  private CompletableFuture<Envelope> handleAppend(Envelope append) {
    fencing.detector().recordMessage(append.getSender().getNode());
    fencing.detector().recordOverload(append.getSender().getNode(), append.getIsOverloaded());
    return getHost(append.getGroup()).receiveAppend(append);
  }

  private static boolean isReached(List<Report> reports) {
    return reports.stream().allMatch(Report::getIsActive)
        && reports.stream().anyMatch(Report::getIsPlacementReached);
  }

  private CompletableFuture<Empty> handleMessage(Envelope message) {
    getHost(message.getGroup()).receiveMessage(message);
    return EMPTY_RESPONSE;
  }

  private CompletableFuture<Empty> checkInstance(int group, Predicate<RaftInstance<?>> condition) {
    if (!hasInstance(group, condition)) {
      throw new FdRepairException(
          ErrorCode.NOT_LEADER,
          "node %d does not confirm the leader of %s"
              .formatted(options.nodeId(), new GroupId(group)));
    }
    return EMPTY_RESPONSE;
  }

  private GroupHost<?> getHost(int group) {
    GroupHost<?> host = hostsByGroup.get(group);
    if (host == null) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "node %d has not registered %s".formatted(options.nodeId(), new GroupId(group)));
    }
    return host;
  }
}
