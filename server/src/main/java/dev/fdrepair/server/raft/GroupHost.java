package dev.fdrepair.server.raft;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.files.FileService;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.proto.Probe;
import dev.fdrepair.server.raft.proto.Report;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group on one node. It creates the local replica when the placement includes this node, and
 * deletes it only after a leader has confirmed that it is no longer a member.
 */
final class GroupHost<R> {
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

  GroupHost(GroupContext context, FileService fileService, StateMachine.Factory<R> factory) {
    this.context = context;
    this.fileService = fileService;
    this.factory = factory;
    this.directory = context.options().directory().resolve(context.group().toString());
    this.peers = new Peers(context, directory);
    this.replica =
        findStoredReplica().or(this::findPlacedReplica).map(this::createReplica).orElse(null);
  }

  /** Starts the local replica, if there is one. */
  void startReplica() {
    Replica<R> target = replica;
    if (target != null) {
      fileService.addStore(target.getFiles());
      context.executor().execute(target.getLifecycle()::start);
      scheduleMaintenance(target);
    }
  }

  /** Thread-safe, like the other methods that {@link RaftService} calls. */
  @Nullable Replica<R> getReplica() {
    return replica;
  }

  Peers getPeers() {
    return peers;
  }

  void receiveMessage(Envelope message) {
    Replica<R> target = replica;
    if (target != null && target.getReplicaId().generation() == message.getTargetGeneration()) {
      context.executor().execute(() -> target.getLifecycle().receiveMessage(message));
    }
  }

  CompletableFuture<Report> receiveProbe(Probe probe) {
    return CompletableFuture.supplyAsync(() -> answerProbe(probe), context.executor());
  }

  void close() {
    isClosed = true;
    Replica<R> target = replica;
    if (target != null) {
      context.executor().execute(target.getLifecycle()::close);
    }
  }

  private Report answerProbe(Probe probe) {
    if (isClosed) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "the node is shutting down");
    }
    peers.adoptPlacement(Placement.fromMessages(probe.getPlacementList()));
    Replica<R> current = replica;
    if (current == null) {
      openPlacedReplica();
    }
    Report.Builder report =
        current == null
            ? Report.newBuilder()
            : current.getLifecycle().answerProbe(probe.getSenderNode());
    return report.addAllPlacement(peers.getPlacement().toMessages()).build();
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

  private Replica<R> createReplica(ReplicaId id) {
    var definition = new Replica.Definition<>(id, getReplicaDirectory(id), factory);
    return new Replica<>(context, peers, fileService, definition);
  }

  private void scheduleMaintenance(Replica<R> target) {
    context.scheduleTick(
        MAINTENANCE_INTERVAL,
        () -> {
          if (isCurrent(target)) {
            scheduleMaintenance(target);
            target.getLifecycle().runMaintenance();
            checkPlacement(target);
          }
        });
  }

  /**
   * A replica without a leader may have been replaced while it was unreachable, and a leader
   * outside the placement may not know that it is.
   */
  private void checkPlacement(Replica<R> target) {
    OptionalInt leader = target.getStatus().leader();
    if (leader.isEmpty() || isReplaced(target, peers.getPlacement())) {
      peers.probeMembers((_, report) -> deleteIfRemoved(target, report));
    } else if (!peers.getPlacement().getNodes().contains(leader.getAsInt())) {
      peers.probeNode(leader.getAsInt(), _ -> {});
    }
  }

  private void deleteIfRemoved(Replica<R> target, Report report) {
    ReplicaId id = target.getReplicaId();
    boolean isRemoved =
        report.getIsLeader()
            && isReplaced(target, Placement.fromMessages(report.getPlacementList()))
            && !report.getCurrentMembersList().contains(id.toMessage());
    if (isRemoved && isCurrent(target)) {
      LOGGER.info("Deleting the replica of {}, which has been replaced", context.group());
      target.getLifecycle().close();
      fileService.removeStore(target.getFiles());
      context.disk().deleteRecursively(getReplicaDirectory(id));
      context.disk().syncDirectory(directory);
      openPlacedReplica();
    }
  }

  private boolean isCurrent(Replica<R> target) {
    return !isClosed && target.equals(replica);
  }

  private static boolean isReplaced(Replica<?> target, Placement placement) {
    ReplicaId id = target.getReplicaId();
    return placement.getGeneration() > id.generation() && !placement.replicas().contains(id);
  }

  private Path getReplicaDirectory(ReplicaId id) {
    return directory.resolve(REPLICA_DIRECTORY_PREFIX + id.generation());
  }
}
