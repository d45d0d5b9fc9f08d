package dev.fdrepair.server.membership;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.Builds;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ControllerMethods;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.client.membership.MembershipClient;
import dev.fdrepair.client.membership.proto.RebuildProgress;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.NodeStart;
import dev.fdrepair.server.controller.proto.ShardMapCommand;
import dev.fdrepair.server.raft.RaftService;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Starts this package's work on a node, and serves {@link MembershipClient}. */
public final class MembershipService {
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(10);
  static final Method<ShardMapChanges, Empty> SAVE_SHARD_MAP =
      Method.of("membership.saveShardMap", Role.NODE, ShardMapChanges.parser(), Empty.parser());

  private final Transport transport;
  private final Scheduler scheduler;
  private final RaftService raft;
  private final Controller controller;
  private final ControllerClient controllerClient;

  private final ShardMapFile shardMapFile;
  private final ShardMapWriter writer;
  private final StartRecorder startRecorder;
  private final RecoveryService recovery;
  private final SplitScheduler splitScheduler;
  private final int localNodeId;

  public MembershipService(
      Environment environment,
      Transport transport,
      RaftService raft,
      Controller controller,
      ShardMapView view) {
    this.transport = transport;
    this.scheduler = environment.scheduler();
    this.raft = raft;
    this.controller = controller;
    this.controllerClient = view.getControllerClient();
    this.shardMapFile = view.getFile();
    this.localNodeId = view.getLocalNode();
    this.writer = new ShardMapWriter(controller, environment.random());
    this.splitScheduler = new SplitScheduler(scheduler, transport, raft, controller, writer);
    this.recovery = new RecoveryService(scheduler, raft, controller, view, writer);
    this.startRecorder =
        new StartRecorder(
            environment.scheduler(), controllerClient, raft, view, shardMapFile, localNodeId);
  }

  /**
   * Must be called before the Raft groups are registered. {@code replacementListener} receives an
   * error once the node is removed, or another process has replaced this one. Throws it if the
   * stored map shows that. {@code mapListener} receives the map periodically, and may block.
   */
  public void start(
      Dispatcher dispatcher,
      Duration rebuildDelay,
      Consumer<ShardMap> mapListener,
      Consumer<FdRepairException> replacementListener) {
    var addressChecks =
        new AddressChecks(
            controllerClient,
            localNodeId,
            controllerClient.getShardMap().getConfiguredAddress(localNodeId).toString());
    dispatcher.setCallerCheck(addressChecks::checkCaller);
    addressChecks.checkNotReplaced();
    shardMapFile.startSaving(() -> {
      try {
        addressChecks.checkNotReplaced();
        mapListener.accept(controllerClient.getShardMap());
      } catch (FdRepairException failure) {
        replacementListener.accept(failure);
      }
    });
    dispatcher.register(ShardMapView.CONFIRM_SHARD_MAP, _ -> writer.readMapOnOwnTimeline());
    dispatcher.register(StartRecorder.RECORD_START, this::recordStart);

    dispatcher.register(
        SAVE_SHARD_MAP,
        changes -> shardMapFile.saveChanges(changes).thenApply(_ -> Empty.getDefaultInstance()));
    dispatcher.register(
        ControllerMethods.READ_SHARD_MAP,
        _ -> controller.readCatalog().thenApply(catalog -> catalog.state().getShardMap()));
    dispatcher.register(
        ControllerMethods.FORWARD_SHARD_MAP_READ,
        request ->
            controllerClient.callLeader(ControllerMethods.READ_SHARD_MAP, request, STATUS_TIMEOUT));
    new ResizeService(
            new ReplicaRebuilder.Dependencies(scheduler, raft, controller, writer, rebuildDelay),
            transport,
            splitScheduler,
            this::saveShardMapOnMajority)
        .start(dispatcher);

    dispatcher.register(MembershipClient.REPLACE_NODE, this::replaceNode);
    dispatcher.register(MembershipClient.FINALIZE_UPGRADE, _ -> finalizeUpgrade());
    dispatcher.register(
        MembershipClient.GET_REBUILD_PROGRESS,
        request ->
            controller
                .readCatalog()
                .thenCompose(_ -> confirmStatus(request.getNodeId()))
                .thenApply(this::getRebuildProgress));
  }

  public SplitScheduler getSplitScheduler() {
    return splitScheduler;
  }

  /**
   * Must be called after the Raft groups are registered, whose logs a recovery would otherwise
   * miss.
   */
  public void recordLocalStart(Dispatcher dispatcher) {
    recovery.registerHandlers(dispatcher);
    startRecorder.start();
    recovery.recordPromotions();
  }

  /** Returns {@code status}, but not UP unless the controller has recorded this start. */
  public NodeStatus applyStartState(NodeStatus status) {
    return startRecorder.applyState(status);
  }

  /** If the controller's members lose their disks, only the survivors' files show that. */
  private CompletableFuture<ShardMapChanges> recordStart(NodeStart start) {
    checkNodeId(start.getNodeId());
    return writer
        .executeCommand(ShardMapCommand.newBuilder().setRecordStart(start))
        .thenCompose(changes ->
            Futures.collectResults(
                    controller.getShardMap().getReplicas(ShardMap.CONTROLLER_GROUP).stream()
                        .map(member ->
                            transport
                                .call(member, SAVE_SHARD_MAP, changes, STATUS_TIMEOUT)
                                .handle((_, failure) -> failure == null))
                        .toList())
                .thenApply(_ -> changes));
  }

  /** Asks the nodes themselves, because one may just have gone back to the previous release. */
  private CompletableFuture<Int32Value> finalizeUpgrade() {
    return controller
        .readCatalog()
        .thenCompose(_ ->
            Futures.collectResults(
                controller.getShardMap().listNodes().stream().map(this::confirmStatus).toList()))
        .thenAccept(nodes ->
            Builds.findFinalizeBlocker(nodes)
                .ifPresent(blocker -> {
                  throw new FdRepairException(
                      ErrorCode.FAILED_PRECONDITION, "cannot finalize the upgrade: " + blocker);
                }))
        .thenCompose(_ ->
            writer.executeCommand(
                ShardMapCommand.newBuilder().setFinalizeVersion(ClusterVersion.LATEST.getNumber())))
        .thenApply(changes -> Int32Value.of(changes.getClusterVersion()));
  }

  private CompletableFuture<Empty> replaceNode(AddressChange change) {
    return controller
        .readCatalog()
        .thenRun(() -> checkAddress(change))
        .thenCompose(_ -> isRunning(change.getNodeId()))
        .thenCompose(isRunning -> recordAddress(change, isRunning))
        .thenCompose(this::saveShardMapOnMajority);
  }

  /**
   * After a restart, the controller may need a moved or added node before it can apply its log. Its
   * members must therefore have the new address in their {@link ShardMapFile}.
   */
  private CompletableFuture<Empty> saveShardMapOnMajority(ShardMapChanges changes) {
    controllerClient.updateShardMap(changes);
    ShardMap shardMap = controllerClient.getShardMap();
    List<Integer> members = shardMap.getReplicas(ShardMap.CONTROLLER_GROUP);
    var result = new CompletableFuture<Empty>();
    var savedCount = new AtomicInteger();
    var failedCount = new AtomicInteger();
    for (int member : members) {
      Futures.onCompletion(
          transport.call(member, SAVE_SHARD_MAP, shardMap.getChanges(), SAVE_TIMEOUT),
          (_, failure) -> {
            if (failure == null && 2 * savedCount.incrementAndGet() > members.size()) {
              result.complete(Empty.getDefaultInstance());
            } else if (failure != null && 2 * failedCount.incrementAndGet() >= members.size()) {
              result.completeExceptionally(
                  new FdRepairException(
                      ErrorCode.OUTCOME_UNKNOWN,
                      "no majority of the nodes %s has saved the shard map; repeat the command"
                          .formatted(members),
                      failure));
            }
          });
    }
    return result;
  }

  /** Asks the node itself, because the heartbeat of a node that has just died is still valid. */
  private CompletableFuture<Boolean> isRunning(int nodeId) {
    return transport
        .call(nodeId, AdminMethods.GET_NODE_STATUS, Empty.getDefaultInstance(), STATUS_TIMEOUT)
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<ShardMapChanges> recordAddress(
      AddressChange change, boolean isRunning) {
    NodeAddress currentAddress = controller.getShardMap().getAddress(change.getNodeId());
    if (!isRunning) {
      controller.getLeadership().getLiveness().markDown(change.getNodeId());
    } else if (!currentAddress.equals(NodeAddress.parse(change.getAddress()))) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "node %d is running at %s; stop it before you replace it"
              .formatted(change.getNodeId(), currentAddress));
    }
    if (currentAddress.equals(NodeAddress.parse(change.getAddress()))) {
      return controller.readCatalog().thenApply(catalog -> catalog.state().getShardMap());
    }
    if (controller.getShardMap().getRecordedReplacementCount(change.getNodeId())
        >= change.getReplacementCount()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "another request has moved node %d to %s since this one began"
              .formatted(change.getNodeId(), currentAddress));
    }
    return writer.executeCommand(
        ShardMapCommand.newBuilder().setSetAddress(addFormerAddresses(change, currentAddress)));
  }

  private AddressChange addFormerAddresses(AddressChange change, NodeAddress currentAddress) {
    Set<String> addresses = new TreeSet<>(List.of(currentAddress.toString()));
    controller.getShardMap().getChanges().getAddressesList().stream()
        .filter(earlier -> earlier.getNodeId() == change.getNodeId())
        .forEach(earlier -> addresses.addAll(earlier.getFormerAddressesList()));
    return change.toBuilder()
        .clearFormerAddresses()
        .addAllFormerAddresses(addresses)
        .setReplacementCount(controller.getShardMap().getReplacementCount(change.getNodeId()) + 1)
        .build();
  }

  private void checkAddress(AddressChange change) {
    checkNodeId(change.getNodeId());
    new NodeChanges(controller.getShardMap(), Set.of())
        .checkAddress(change.getNodeId(), NodeAddress.parse(change.getAddress()));
  }

  private CompletableFuture<NodeStatus> confirmStatus(int nodeId) {
    checkNodeId(nodeId);
    return controller.getLeadership().getLiveness().confirmStatus(transport, nodeId);
  }

  private RebuildProgress getRebuildProgress(NodeStatus status) {
    int nodeId = status.getId();
    ShardMap currentMap = controller.getShardMap();

    List<Integer> groups =
        currentMap
            .streamGroups()
            .filter(group -> currentMap.getTarget(group).contains(nodeId))
            .boxed()
            .toList();

    long activeCount =
        status.getReplicasList().stream()
            .filter(ReplicaStatus::getActive)
            .map(ReplicaStatus::getGroup)
            .filter(
                group -> groups.contains(group) && currentMap.getReplicas(group).contains(nodeId))
            .count();
    return RebuildProgress.newBuilder()
        .setReplicaCount(groups.size())
        .setActiveReplicaCount((int) activeCount)
        .setIsComplete(activeCount == groups.size() && status.getState() == NodeStatus.State.UP)
        .build();
  }

  private void checkNodeId(int nodeId) {
    new NodeChanges(controller.getShardMap(), Set.of()).checkNodeId(nodeId);
  }
}
