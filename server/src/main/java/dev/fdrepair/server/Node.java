package dev.fdrepair.server;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.exchange.ConnectionKeepAlive;
import dev.fdrepair.rpc.exchange.ExchangeService;
import dev.fdrepair.rpc.netty.Credentials;
import dev.fdrepair.rpc.relay.RelayingTransport;
import dev.fdrepair.server.backup.BackupService;
import dev.fdrepair.server.backup.JobStager;
import dev.fdrepair.server.balance.WorkBalancer;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.ControllerService;
import dev.fdrepair.server.controller.HeartbeatSender;
import dev.fdrepair.server.controller.PassArchiver;
import dev.fdrepair.server.job.JobCoordinator;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.load.LoadService;
import dev.fdrepair.server.membership.ClusterIdentity;
import dev.fdrepair.server.membership.MembershipService;
import dev.fdrepair.server.membership.ShardMapView;
import dev.fdrepair.server.membership.WitnessPlanner;
import dev.fdrepair.server.operation.DelegateService;
import dev.fdrepair.server.operation.LoadStager;
import dev.fdrepair.server.operation.MissedChangeAdopter;
import dev.fdrepair.server.operation.OperationCoordinator;
import dev.fdrepair.server.operation.OperationService;
import dev.fdrepair.server.operation.Participants;
import dev.fdrepair.server.operation.RecoveryStager;
import dev.fdrepair.server.operation.RetentionPublisher;
import dev.fdrepair.server.operation.SplitStager;
import dev.fdrepair.server.operation.Stager;
import dev.fdrepair.server.operation.TableRecoverer;
import dev.fdrepair.server.operation.UndoStager;
import dev.fdrepair.server.operation.UnlistedTableRecoverer;
import dev.fdrepair.server.pass.IndexCopier;
import dev.fdrepair.server.pass.IndexScheduler;
import dev.fdrepair.server.pass.IndexWorker;
import dev.fdrepair.server.pass.InspectionService;
import dev.fdrepair.server.pass.InspectionWorker;
import dev.fdrepair.server.pass.LocalSnapshots;
import dev.fdrepair.server.pass.PassScheduler;
import dev.fdrepair.server.pass.PassService;
import dev.fdrepair.server.pass.PatchStager;
import dev.fdrepair.server.pass.PurgePlanner;
import dev.fdrepair.server.pass.RepairJobRunner;
import dev.fdrepair.server.pass.RepairWorker;
import dev.fdrepair.server.pass.RetainedIndexStore;
import dev.fdrepair.server.pass.ReviewStager;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.server.raft.RaftService;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.server.raft.instance.RaftLibraryCheck;
import dev.fdrepair.server.shard.ShardHost;
import dev.fdrepair.server.time.ClockService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * One node, assembled from its services. It takes its clock, threads, disk and network as
 * arguments, so a process and the simulator run the same code.
 */
public final class Node implements AutoCloseable {
  /** A load's serial steps leave some of so many cores idle. */
  private static final int MANY_CORES_COUNT = 8;

  /**
   * The shards of a hung disk have other leaders after this time, so the next attempt avoids it.
   */
  private static final Duration HANDOVER_TIME = Duration.ofSeconds(10);

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

  private final Environment environment;

  /** Used by all services but Raft, which answers a broken link with an election. */
  private final RelayingTransport transport;

  private final NodeOptions options;
  private final long startNanos;
  private final ControllerClient controllerClient;
  private final ClockService clocks;
  private final Controller controller;
  private final RaftService raft;
  private final ShardHost shards;
  private final WorkerService workers;
  private final LoadService loads;
  private final MembershipService membership;
  private final NodeDrain drain;
  private final NodeStart start;
  private final SuccessorWarmUp successorWarmUp;
  private final VersionFollower versions;
  private final CompletableFuture<FdRepairException> replacementError = new CompletableFuture<>();

  private volatile UnaryOperator<NodeStatus> diskCheck = UnaryOperator.identity();
  private volatile Consumer<NodeStatus.Builder> credentialsReporter = _ -> {};

  private Node(
      Environment environment,
      Transport directTransport,
      Dispatcher dispatcher,
      NodeOptions options,
      long rowHashSecret) {
    this.environment = environment;
    this.transport =
        new RelayingTransport(
            environment.scheduler(),
            directTransport,
            options.getNodeId(),
            options.config().getNodeCount());
    this.options = options;
    this.startNanos = environment.scheduler().getNanoTime();
    // Between the nodes of one machine, compression costs more time than it saves.
    boolean compressesTransfers =
        options.config().getNode(options.getNodeId()).address().requiresTls();
    var exchanges =
        new ExchangeService(
            environment.scheduler(),
            environment.memory(),
            transport,
            dispatcher,
            compressesTransfers);
    this.workers = new WorkerService(options.getNodeId(), environment, transport, exchanges);
    this.controllerClient = new ControllerClient(environment, transport, options.config());
    this.clocks =
        new ClockService(
            environment,
            directTransport,
            options.getNodeId(),
            controllerClient::getShardMap,
            options.dataDirectory());
    this.controller =
        new Controller(environment, clocks.getClock(), controllerClient.getShardMap());
    var shardMapView =
        new ShardMapView(
            environment, transport, controllerClient, options.dataDirectory(), options.getNodeId());
    this.raft =
        new RaftService(
            environment,
            directTransport,
            options.raft(),
            new WitnessPlanner(controllerClient::getShardMap, options.getNodeId()),
            shardMapView);
    this.drain =
        new NodeDrain(environment.scheduler(), controllerClient::getShardMap, options.getNodeId());
    raft.setFileCompression(compressesTransfers);
    raft.setDrainDetector(drain::isDraining);
    raft.setSlowdownDetector(workers.getSlowdown()::isSlow);
    this.start = new NodeStart(environment, raft);
    this.versions = new VersionFollower(environment.disk(), options);
    this.membership = new MembershipService(environment, transport, raft, controller, shardMapView);
    this.shards =
        new ShardHost(
            environment,
            clocks.getClock(),
            this.transport,
            options.getNodeId(),
            controllerClient,
            rowHashSecret,
            options.dataDirectory().resolve("row-copies"),
            options.pageCacheBytes());
    this.successorWarmUp = new SuccessorWarmUp(environment, this.transport, shards);
    this.loads =
        new LoadService(
            environment,
            transport,
            options.getNodeId(),
            controllerClient,
            shards,
            compressesTransfers);
  }

  /**
   * Starts a node and returns before its replicas have recovered. The caller owns {@code
   * environment} and {@code transport}, and closes them after the node.
   */
  public static Node start(
      Environment environment, Transport transport, Dispatcher dispatcher, NodeOptions options) {
    return start(environment, transport, dispatcher, options, 0);
  }

  /** Takes a secret that all nodes share, without which a client can construct hash collisions. */
  static Node start(
      Environment environment,
      Transport transport,
      Dispatcher dispatcher,
      NodeOptions options,
      long rowHashSecret) {
    RaftLibraryCheck.checkCommitQuorum();
    DataDirectory.activateVersion(environment.disk(), options);
    DataDirectory.claimDirectory(environment.disk(), options);
    var node = new Node(environment, transport, dispatcher, options, rowHashSecret);
    node.transport.registerHandlers(dispatcher);
    node.clocks.start(dispatcher);
    node.registerControllerServices(dispatcher);
    node.registerShardServices(dispatcher);
    node.successorWarmUp.registerHandlers(dispatcher);
    new BackupService(
            environment,
            node.controller,
            node.controllerClient.getRouter(),
            node.clocks.getClock(),
            node.membership.getSplitScheduler(),
            options.config().clusterId(),
            ClusterIdentity.readCopyToken(environment.disk(), options.dataDirectory()),
            rowHashSecret)
        .start(dispatcher, node.shards::getReplica);
    node.startReplicas(dispatcher);
    node.membership.recordLocalStart(dispatcher);
    new HeartbeatSender(
            environment.scheduler(),
            node.transport,
            node.controllerClient,
            node.controller.getPassClock(),
            node::getStatus,
            node.drain::recordSlowDisk)
        .start(dispatcher);
    return node;
  }

  /** Returns the client that shares this node's shard map and leader hints. */
  public ControllerClient getControllerClient() {
    return controllerClient;
  }

  /** Yields the error with which the process must end, once it is removed or replaced. */
  public CompletableFuture<FdRepairException> getReplacementError() {
    return replacementError;
  }

  /**
   * Whether a job or a load leaves no core for the warm-up, or leaders are moving. The build of an
   * index counts too, because it would get only half of the cores, and all nodes wait for it.
   */
  boolean isBusy() {
    return start.hasRecentElection()
        || workers.hasForegroundWorker()
        || workers.hasRunningWorker()
        || (loads.isWritingRows() && environment.scheduler().getParallelism() < MANY_CORES_COUNT);
  }

  public WorkerService getWorkers() {
    return workers;
  }

  /** Returns the status of each local replica, ordered by group. */
  public Map<GroupId, GroupStatus> getGroupStatuses() {
    return raft.getStatuses();
  }

  public NodeStatus getStatus() {
    return drain.applyState(diskCheck.apply(start.applyState(getRecoveryStatus())));
  }

  private NodeStatus getRecoveryStatus() {
    List<ReplicaStatus> replicas = new ArrayList<>();
    raft.getStatuses().forEach((group, status) -> replicas.add(describeReplica(group, status)));
    boolean isUp = replicas.stream().allMatch(ReplicaStatus::getActive);
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setYieldsLeaders(workers.getSlowdown().isSlow())
            .setId(options.getNodeId())
            .setState(isUp ? NodeStatus.State.UP : NodeStatus.State.RECOVERING)
            .setPid(options.processId())
            .setStartNanos(startNanos)
            .setDataDirectory(options.dataDirectory().toString())
            .setConnectionCount(transport.getConnectionCount())
            .setHasLargeCompaction(shards.hasLargeCompaction())
            .addAllReplicas(replicas);
    credentialsReporter.accept(status);
    versions.describeVersions(status);
    return membership.applyStartState(status.build());
  }

  /**
   * Makes {@link #getStatus}, the leaders and the workers depend on a periodic fsync in the data
   * directory.
   */
  void startDiskProbe() {
    DiskProbe probe =
        DiskProbe.start(
            environment,
            DataDirectory.getIdentityFile(options),
            () ->
                raft.getStatuses().values().stream()
                    .anyMatch(status -> status.state() == ReplicaState.FAILED),
            options.rebuildDelay());
    diskCheck = probe::applyResult;
    raft.setDiskHangDetector(() -> probe.isOverdueBy(Duration.ZERO) || drain.hasSlowDisk());
    workers.setDiskHangDetector(() -> probe.isOverdueBy(HANDOVER_TIME));
  }

  /** Makes the node warm up its reads before it counts as up, and before leaders return to it. */
  void warmUpReads() {
    start.warmUpReads(
        () -> getRecoveryStatus().getState() == NodeStatus.State.UP, shards::listStores);
  }

  /** Lets a pass avoid this node while {@code detector} says that it is compiling its code. */
  void setWarmUpDetector(BooleanSupplier detector) {
    workers.getSlowdown().setWarmUpDetector(detector);
  }

  /** Makes {@link #getStatus} show the state of {@code credentials}. */
  void reportCredentials(Credentials credentials) {
    credentialsReporter =
        status -> {
          credentials.describeProblem().ifPresent(status::setCredentialsProblem);
          credentials
              .findExpiryTime()
              .ifPresent(time -> status.setCertificateExpiryMillis(time.toEpochMilli()));
        };
  }

  /** Blocks while the node hands over its leaders and finishes its part of a running job. */
  public void drain() {
    successorWarmUp.warmUpSuccessors(controllerClient.getShardMap(), options.getNodeId());
    drain.prepareShutdown(raft, workers::hasForegroundWorker);
  }

  /** Blocks briefly, while the replicas leave their fences with other nodes. */
  @Override
  public void close() {
    CompletableFuture<Void> shutdown =
        environment
            .scheduler()
            .withTimeout(raft.shutDown(), SHUTDOWN_TIMEOUT, "stopping the replicas");
    Futures.logFailure("The shutdown", shutdown);
    environment.scheduler().await(shutdown.handle((_, _) -> true));
  }

  /** These services act only while this node leads the controller. */
  private void registerControllerServices(Dispatcher dispatcher) {
    Scheduler scheduler = environment.scheduler();
    var jobs =
        new JobCoordinator(scheduler, transport, controller::getShardMap, options.getNodeId());
    jobs.registerHandlers(dispatcher);
    var participants =
        new Participants(
            scheduler,
            transport,
            controllerClient.getLossDetector(),
            controller::getShardMap,
            options.getNodeId());
    var operations =
        new OperationCoordinator(
            scheduler, controller, participants, createStagers(jobs, participants));
    new ControllerService(scheduler, transport, controller).registerHandlers(dispatcher);
    new OperationService(controller, operations).registerHandlers(dispatcher);
    new PassService(scheduler, controller, operations, createClient()).registerHandlers(dispatcher);
    new InspectionService(createClient(), controller, jobs).registerHandlers(dispatcher);
    membership.start(
        dispatcher, options.rebuildDelay(), versions::followVersion, replacementError::complete);
    controller.addLeaderTask(
        "pass-archive", new PassArchiver(controller, options.recentPassCount())::archivePasses);
    var indexes =
        new IndexScheduler(
            environment, controller, jobs, shards, options.minIndexedShardRowCount());
    indexes.registerHandlers(dispatcher);
    controller.addLeaderTask("indexes", indexes::maintainIndexes);
    controller.addLeaderTask("operations", operations::driveOperations);
    controller.addLeaderTask(
        "recovery",
        new TableRecoverer(
                controller,
                new MissedChangeAdopter(controller, controllerClient.getRouter()),
                environment.random())
            ::recoverTables);
    controller.addLeaderTask(
        "unlisted-tables",
        new UnlistedTableRecoverer(scheduler, controller, controllerClient.getRouter())
            ::recoverTables);
    controller.addLeaderTask(
        "retention", new RetentionPublisher(controller, participants)::publishChanges);
    controller.addLeaderTask(
        "schedules", new PassScheduler(environment, controller, indexes)::startDuePasses);
  }

  private Function<OperationKind, Stager> createStagers(
      JobCoordinator jobs, Participants participants) {
    var repairStager = new RepairJobRunner(environment.random(), controller, jobs);
    var reviewStager = new ReviewStager(new UndoStager(participants), createClient());
    var purgeStager =
        new SplitStager(
            environment.scheduler(),
            participants,
            new PurgePlanner(controller, createClient())::createPlan);
    var loadStager = new LoadStager(environment.scheduler(), controller);
    return kind ->
        switch (kind) {
          case BACKUP, RESTORE -> new JobStager(controller);
          case SPLIT -> new SplitStager(environment.scheduler(), participants);
          case PURGE -> purgeStager;
          case RECOVER -> new RecoveryStager(controller, participants);
          case CREATE, DROP, APPLY -> Stager.NOTHING;
          case LOAD -> loadStager;
          case REPAIR -> repairStager;
          case UNDO -> reviewStager;
          case OPERATION_KIND_UNSPECIFIED, UNRECOGNIZED ->
              throw new IllegalArgumentException("no stager has the operation kind " + kind);
        };
  }

  private void registerShardServices(Dispatcher dispatcher) {
    Scheduler scheduler = environment.scheduler();

    var scratchSpace =
        new ScratchDirectory(environment.disk(), options.dataDirectory().resolve("job-scratch"));
    var snapshots =
        new LocalSnapshots(
            scheduler,
            createClient(),
            shards,
            options.jobMemoryBytes(),
            scratchSpace,
            new WorkBalancer(
                shards,
                controllerClient::getShardMap,
                workers.getSlowdown(),
                environment.scheduler()));
    new ConnectionKeepAlive(
            scheduler,
            transport,
            options.getNodeId(),
            () -> controllerClient.getShardMap().listNodes(),
            snapshots::estimateMaxRoundBytes)
        .start(dispatcher);
    var patches =
        new PatchStager(environment, options.getNodeId(), shards, controllerClient.getRouter());
    patches.registerHandlers(dispatcher);
    var indexes =
        new RetainedIndexStore(
            environment, shards, options.dataDirectory().resolve("retained-index"), scratchSpace);
    indexes.scheduleExpiry();
    new IndexWorker(snapshots, indexes).registerFunctions(workers);
    new IndexCopier(environment, transport, options.getNodeId(), shards, snapshots, indexes)
        .registerHandlers(dispatcher, workers);
    new RepairWorker(scheduler, snapshots, indexes, patches).registerFunction(workers);
    InspectionWorker.registerFunctions(workers, snapshots);
    workers.registerHandlers(dispatcher);
    new DelegateService(controllerClient.getRouter()).registerHandlers(dispatcher);
    shards.registerHandlers(dispatcher, raft);
    loads.registerHandlers(dispatcher);
  }

  /** Returns a client that has the node's role, and relays around a broken link. */
  FdRepairClient createClient() {
    return FdRepairClient.create(environment, transport, controllerClient);
  }

  private static ReplicaStatus describeReplica(GroupId group, GroupStatus status) {
    return ReplicaStatus.newBuilder()
        .setGroup(group.value())
        .setLeader(status.isLeader())
        .setTerm(status.term())
        .setActive(status.state() == ReplicaState.ACTIVE)
        .setDetail(status.detail())
        .setNeedsOperator(status.needsOperator())
        .build();
  }

  private void startReplicas(Dispatcher dispatcher) {
    List<Integer> controllerNodes =
        controllerClient.getShardMap().getInitialReplicas(ShardMap.CONTROLLER_GROUP);
    raft.registerHandlers(dispatcher);
    raft.register(GroupId.CONTROLLER, controllerNodes, controller.getStateMachineFactory());
    shards.registerShards(raft);
  }
}
