package dev.fdrepair.server.membership;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.Timelines;
import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.NodeRecord;
import dev.fdrepair.client.membership.proto.StoredAddress;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.PeerCheck;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.proto.AddressList;
import dev.fdrepair.rpc.proto.Challenge;
import dev.fdrepair.rpc.proto.ClusterOrigin;
import dev.fdrepair.rpc.proto.Hello;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.server.raft.log.FrameFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Identifies a cluster by the addresses of all of its nodes. Two copies that run at the same time
 * share no address, so a caller that reaches one has an address that the other does not know.
 *
 * <p>So has a caller behind a proxy. A restored cluster refuses both. Any other cluster compares
 * only the addresses that may have changed, and none for a caller behind a proxy. Thread-safe.
 */
public final class ClusterIdentity implements PeerCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterIdentity.class);
  private static final String FILE_NAME = "address";
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  private final FrameFile file;
  private final int localNodeId;
  private final int foundingNodeCount;
  private final List<Integer> configuredHashes;

  /** The hash of each called node's address in that node's own cluster directory. */
  private final Map<Integer, Integer> declaredHashesByNode = new ConcurrentHashMap<>();

  private final ShardMap storedMap;
  private final AtomicBoolean isFetchingShardMap = new AtomicBoolean();

  /** Counts the events after which an open connection must get another chance to supply the map. */
  private final AtomicLong fetchOpportunityCount = new AtomicLong();

  private final CompletableFuture<FdRepairException> secondClusterError = new CompletableFuture<>();
  private volatile @Nullable ControllerClient controller;
  private volatile StoredAddress state;
  private Optional<StoredAddress> savedState;

  /**
   * Compares {@code config} with the last start in {@code dataDirectory}, and writes nothing.
   * Throws FAILED_PRECONDITION at a former address of the node, which must not count as a restore.
   */
  public ClusterIdentity(Disk disk, Path dataDirectory, ClusterConfig config, RaftOptions raft) {
    this.file = new FrameFile(disk, dataDirectory.resolve(FILE_NAME));
    this.localNodeId = raft.nodeId();
    this.foundingNodeCount = config.foundingNodeCount();
    this.configuredHashes =
        config.nodes().stream().map(node -> node.address().computeHash()).toList();
    this.storedMap =
        ShardMap.createInitial(config).withChanges(ShardMapFile.readChanges(disk, dataDirectory));
    AddressChecks.checkNotReplaced(storedMap, localNodeId);
    this.savedState =
        file.readRecoverableMessage(StoredAddress.parser())
            .filter(saved -> saved.getAddressHashesCount() > localNodeId);

    int replacementCount = config.getNode(localNodeId).replacementCount();
    int localHash = configuredHashes.get(localNodeId);
    StoredAddress.Builder initial =
        savedState.orElse(StoredAddress.getDefaultInstance()).toBuilder();
    configuredHashes.stream()
        .skip(initial.getAddressHashesCount())
        .forEach(initial::addAddressHashes);
    if (savedState.isEmpty()) {
      if (disk.exists(raft.directory())) {
        initial.setOrigin(
            storedMap.hasEditedHost(localNodeId) && !lacksLocalMove(storedMap)
                ? ClusterOrigin.RESTORED_VALUE
                : ClusterOrigin.UPGRADED_VALUE);
      }
    } else if (initial.getAddressHashes(localNodeId) != localHash) {
      if (replacementCount > initial.getReplacementCount()) {
        initial.addFormerAddressHashes(initial.getAddressHashes(localNodeId));
      } else if (replacementCount < initial.getReplacementCount()
          && initial.getFormerAddressHashesList().contains(localHash)) {
        throw AddressChecks.createReplacementError(
            localNodeId,
            "another address",
            config.getNode(localNodeId).address(),
            initial.getReplacementCount());
      } else {
        initial.setOrigin(ClusterOrigin.RESTORED_VALUE);
        if (!hasKeptAnyAddress(savedState.get())) {
          initial.setCopyToken(
              Lists.transform(listConfiguredNodes(), configuredHashes::get).hashCode() | 1);
        }
      }
    }
    this.state =
        initial
            .setAddressHashes(localNodeId, localHash)
            .setReplacementCount(replacementCount)
            .clearLastAddressHashes()
            .addAllLastAddressHashes(configuredHashes)
            .build();
  }

  /**
   * Returns a number that all nodes of a copy at other addresses share, or 0 if the node has never
   * started as part of one.
   */
  public static int readCopyToken(Disk disk, Path dataDirectory) {
    return new FrameFile(disk, dataDirectory.resolve(FILE_NAME))
        .readRecoverableMessage(StoredAddress.parser())
        .map(StoredAddress::getCopyToken)
        .orElse(0);
  }

  /**
   * Whether the cluster has never had another node, as far as the stored map and the configuration
   * show.
   */
  public boolean isOnlyNode() {
    return configuredHashes.size() == 1 && storedMap.getNextNodeId() == 1;
  }

  /** Saves the state now, and periodically after a change. Must precede the start of the node. */
  public void startSaving(Scheduler scheduler) {
    saveIfChanged(scheduler, scheduler.createSerialExecutor(FILE_NAME));
  }

  /** Replaces the stored shard map with the one that the running node keeps current. */
  public void setControllerClient(ControllerClient client) {
    controller = client;
    fetchOpportunityCount.incrementAndGet();
  }

  /**
   * Yields the error with which the process must end, once an unknown node shows that this one
   * belongs to a second cluster, which empty nodes with an outdated directory have founded.
   */
  public CompletableFuture<FdRepairException> getSecondClusterError() {
    return secondClusterError;
  }

  @Override
  public ClusterOrigin getOrigin() {
    return Objects.requireNonNull(ClusterOrigin.forNumber(state.getOrigin()));
  }

  @Override
  public long getShardMapEpoch() {
    return getShardMap().getEpoch() + fetchOpportunityCount.get();
  }

  @Override
  public void checkCaller(Hello hello) {
    ControllerClient client = controller;
    ShardMap shardMap = getShardMap();
    AddressList addresses = hello.getAddresses();
    if (addresses.getAddressHashesCount() < foundingNodeCount) {
      throw createRefusal("node_count=" + shardMap.getNextNodeId());
    }
    if (client != null && hello.hasCaller() && hello.getRole().equals(Role.NODE.name())) {
      fetchMovesFromCaller(client, hello);
    }
    StoredAddress current = state;
    boolean isRestored =
        current.getOrigin() == ClusterOrigin.RESTORED_VALUE
            || hello.getOriginValue() == ClusterOrigin.RESTORED_VALUE;
    if (!isRestored && isProxied(hello, shardMap)) {
      return;
    }
    // After a move, the local address may be one that a copy has left.
    boolean comparesAllNodes =
        isRestored
            || current.getOrigin() != ClusterOrigin.CREATED_VALUE
            || shardMap.getReplacementCount(localNodeId) > 0;
    Set<Integer> movedNodeIds = Set.copyOf(addresses.getMovedNodeIdsList());
    // Either directory can predate the addition of nodes.
    int commonCount = Math.min(addresses.getAddressHashesCount(), configuredHashes.size());
    for (int nodeId = 0; nodeId < commonCount; nodeId++) {
      boolean mayHaveChanged =
          comparesAllNodes
              || movedNodeIds.contains(nodeId)
              || current.getAddressHashes(nodeId) != configuredHashes.get(nodeId);
      if (mayHaveChanged
          && nodeId != localNodeId
          && !hasKnownAddress(addresses, nodeId, shardMap)) {
        throw createRefusal("node.%d=%s".formatted(nodeId, shardMap.getAddress(nodeId)));
      }
    }
  }

  /** An edited address that leads to a node with the previous address is only a proxy. */
  @Override
  public synchronized void recordChallenge(Challenge challenge) {
    int nodeId = challenge.getNodeId();
    declaredHashesByNode.put(nodeId, challenge.getAddressHash());
    if (nodeId < configuredHashes.size()
        && challenge.getAddressHash() == state.getAddressHashes(nodeId)) {
      state = state.toBuilder().setAddressHashes(nodeId, configuredHashes.get(nodeId)).build();
    }
  }

  @Override
  public synchronized void recordOrigin(ClusterOrigin peerOrigin) {
    int originValue = Math.max(ClusterOrigin.CREATED_VALUE, peerOrigin.getNumber());
    if (originValue > state.getOrigin()) {
      state = state.toBuilder().setOrigin(originValue).build();
    }
  }

  /**
   * A node that has reached no other one may know only addresses that they have left, and any node
   * may lack an added one. The caller checks this node's addresses in turn, so it gives a copy no
   * map. Earlier releases wrote no counts.
   */
  private void fetchMovesFromCaller(ControllerClient client, Hello hello) {
    ShardMap shardMap = client.getShardMap();
    int nodeId = hello.getCaller().getNodeId();
    NodeAddress address = NodeAddress.parse(hello.getCaller().getAddress());
    boolean mayHaveMoved =
        hello.getCaller().getReplacementCount() > shardMap.getReplacementCount(nodeId)
            || hello.getOrigin() == ClusterOrigin.UPGRADED;
    boolean lacksAddress =
        !shardMap.isKnown(nodeId)
            || (declaredHashesByNode.isEmpty()
                && mayHaveMoved
                && !address.equals(shardMap.getAddress(nodeId)));
    if (lacksAddress && !isFetchingShardMap.getAndSet(true)) {
      Futures.onCompletion(
          client.fetchShardMapAt(nodeId, address),
          (changes, failure) -> {
            isFetchingShardMap.set(false);
            if (failure != null) {
              fetchOpportunityCount.incrementAndGet();
            } else if (Timelines.haveSeparateOrigins(client.getShardMap().getChanges(), changes)) {
              secondClusterError.complete(createSecondClusterError(nodeId, address));
            }
          });
    }
  }

  /**
   * A cluster that has kept any address cannot run beside its former self. The shard map has the
   * moves and additions since the last start.
   */
  private boolean hasKeptAnyAddress(StoredAddress saved) {
    List<Integer> lastHashes =
        saved.getLastAddressHashesCount() > 0
            ? saved.getLastAddressHashesList()
            : saved.getAddressHashesList();
    Map<Integer, Integer> formerHashesByNode = new HashMap<>();
    for (NodeRecord node : storedMap.getChanges().getNodesList()) {
      if (!node.getAddress().isEmpty()) {
        formerHashesByNode.put(
            node.getNodeId(), NodeAddress.parse(node.getAddress()).computeHash());
      }
    }
    for (int nodeId = 0; nodeId < lastHashes.size(); nodeId++) {
      formerHashesByNode.put(nodeId, lastHashes.get(nodeId));
    }
    for (AddressChange move : storedMap.getChanges().getAddressesList()) {
      formerHashesByNode.put(move.getNodeId(), NodeAddress.parse(move.getAddress()).computeHash());
    }
    return listConfiguredNodes().stream()
        .anyMatch(id -> configuredHashes.get(id).equals(formerHashesByNode.get(id)));
  }

  private List<Integer> listConfiguredNodes() {
    return storedMap.listNodes().stream().filter(id -> id < configuredHashes.size()).toList();
  }

  private ShardMap getShardMap() {
    ControllerClient client = controller;
    return client == null ? storedMap : client.getShardMap();
  }

  /**
   * Whether the caller's address for this node is a proxy's. An unknown one may instead precede a
   * move that {@code shardMap} lacks. Earlier releases counted no moves, so an upgraded node must
   * also have a known address itself, unless this node calls through proxies too.
   */
  private boolean isProxied(Hello hello, ShardMap shardMap) {
    if (hasKnownAddress(hello.getAddresses(), localNodeId, shardMap) || lacksLocalMove(shardMap)) {
      return false;
    }
    return hello.getOrigin() != ClusterOrigin.UPGRADED
        || hasKnownAddress(hello.getAddresses(), hello.getCaller().getNodeId(), shardMap)
        || !configuredHashes.containsAll(
            Maps.filterKeys(declaredHashesByNode, nodeId -> nodeId < configuredHashes.size())
                .values());
  }

  /** Whether the configuration counts a move of this node that {@code shardMap} does not have. */
  private boolean lacksLocalMove(ShardMap shardMap) {
    return shardMap.getReplacementCount(localNodeId)
        > shardMap.getRecordedReplacementCount(localNodeId);
  }

  private boolean hasKnownAddress(AddressList addresses, int nodeId, ShardMap shardMap) {
    if (nodeId >= Math.min(addresses.getAddressHashesCount(), configuredHashes.size())) {
      // One side has this address only from the shard map.
      return true;
    }
    Integer hash = addresses.getAddressHashes(nodeId);
    return hash.equals(configuredHashes.get(nodeId))
        || hash.equals(declaredHashesByNode.get(nodeId))
        || shardMap.getAddressHistory(nodeId).stream()
            .anyMatch(address -> address.computeHash() == hash);
  }

  private static FdRepairException createSecondClusterError(int nodeId, NodeAddress address) {
    return new FdRepairException(
        ErrorCode.FAILED_PRECONDITION,
        ("node %1$d at %2$s has this cluster's earlier data, but this node has founded a new cluster, because it started with an empty disk and an outdated cluster directory."
                + " Start it with its former disk, or with an empty one and the cluster directory of node %1$d. To keep the new cluster instead, stop node %1$d")
            .formatted(nodeId, address));
  }

  private static FdRepairException createRefusal(String expectedProperty) {
    return new FdRepairException(
        ErrorCode.UNAVAILABLE,
        "expected %s; the caller's cluster directory is outdated, or belongs to another copy of the cluster"
            .formatted(expectedProperty));
  }

  private void saveIfChanged(Scheduler scheduler, Executor executor) {
    StoredAddress current = state;
    try {
      if (!savedState.equals(Optional.of(current))) {
        file.writeMessage(current);
        savedState = Optional.of(current);
      }
    } catch (UncheckedIOException failure) {
      LOGGER.warn("Cannot save the addresses: {}", failure.getMessage());
    }
    scheduler.schedule(
        SAVE_INTERVAL, () -> executor.execute(() -> saveIfChanged(scheduler, executor)));
  }
}
