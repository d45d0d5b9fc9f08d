package dev.fdrepair.client.recovery;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.Empty;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.recovery.proto.DeclareLostRequest;
import dev.fdrepair.client.recovery.proto.NodeLogs;
import dev.fdrepair.client.recovery.proto.TableNames;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Lets a cluster continue without nodes that will never return. It needs the admin role, but no
 * controller. Methods block.
 */
public final class RecoveryClient {
  public static final Method<Empty, NodeLogs> READ_LOGS =
      Method.of("recovery.readLogs", Role.ADMIN, Empty.parser(), NodeLogs.parser());
  public static final Method<DeclareLostRequest, Empty> DECLARE_LOST =
      Method.of("recovery.declareLost", Role.ADMIN, DeclareLostRequest.parser(), Empty.parser());

  public static final Method<Empty, TableNames> LIST_UNRECOVERED_TABLES =
      Method.of("recovery.listUnrecoveredTables", Role.ADMIN, Empty.parser(), TableNames.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Longer than an election, so that a group which recovers by itself is left alone. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** Any other failure is the answer of a running node. */
  private static final Set<ErrorCode> SILENCE_CODES =
      Set.of(ErrorCode.UNAVAILABLE, ErrorCode.CONNECTION_LOST, ErrorCode.TIMEOUT);

  private final Scheduler scheduler;
  private final Transport transport;
  private final ControllerClient controller;

  public RecoveryClient(Scheduler scheduler, Transport transport, ControllerClient controller) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.controller = controller;
  }

  /** Changes nothing. Throws FAILED_PRECONDITION if one of {@code lostNodes} answers. */
  public RecoveryPlan planForLostNodes(Set<Integer> lostNodes) {
    SortedMap<Integer, NodeLogs> logsByNode = readSettledLogs();
    for (int node : lostNodes) {
      if (!controller.getShardMap().listNodes().contains(node)) {
        throw new FdRepairException(ErrorCode.INVALID_INPUT, "the cluster has no node " + node);
      }
      if (logsByNode.containsKey(node)) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "node %d is running; if its disk is empty or old, run `cluster recover`"
                .formatted(node));
      }
    }
    return RecoveryPlan.createPlan(controller.getShardMap(), logsByNode, lostNodes);
  }

  /** Like {@link #planForLostNodes}, for all nodes that do not answer. */
  public RecoveryPlan planForSilentNodes() {
    SortedMap<Integer, NodeLogs> logsByNode = readSettledLogs();
    ShardMap shardMap = controller.getShardMap();
    return RecoveryPlan.createPlan(
        shardMap,
        logsByNode,
        Sets.difference(Set.copyOf(shardMap.listNodes()), logsByNode.keySet()));
  }

  /** Call this before {@link #executePlan}, and ask the result afterwards. It changes nothing. */
  public PartialTransactionFinder readTransactions(RecoveryPlan plan) {
    return new PartialTransactionFinder(scheduler, transport, plan);
  }

  /**
   * Carries out {@code plan}, even if it may lose data, and waits up to {@code timeout} for the
   * leaders. Returns the groups that still have none.
   */
  public List<Integer> executePlan(RecoveryPlan plan, Duration timeout) {
    if (plan.isControllerLost()) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION, "no replica of the controller has survived");
    }
    long deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    sendRequests(plan.answeringNodes(), plan::createRequest);
    while (true) {
      scheduler.sleep(POLL_INTERVAL);
      SortedMap<Integer, NodeLogs> logsByNode = readLogs(deadlineNanos);
      // A promoted controller's log can bring the groups of a split, which have no table yet.
      int groupCount =
          Math.max(plan.shardMap().getGroupCount(), controller.getShardMap().getShardCount());
      List<Integer> leaderlessGroups =
          listLeaderlessGroups(logsByNode).stream().filter(group -> group < groupCount).toList();
      if ((plan.listGroups(GroupRecovery.Action.WAIT).containsAll(leaderlessGroups)
              && (!leaderlessGroups.isEmpty() || (isRecorded(plan) && areTablesRecovered())))
          || scheduler.getNanoTime() - deadlineNanos > 0) {
        return leaderlessGroups;
      }
      // A replica may have restarted, and a node may not find a promoted controller.
      DeclareLostRequest reminder =
          DeclareLostRequest.newBuilder()
              .addAllLostNodes(plan.lostNodes())
              .setShardMap(controller.getShardMap().getChanges())
              .build();
      sendRequests(logsByNode.keySet(), _ -> reminder);
    }
  }

  /**
   * Returns the tables whose shards have no common version since a promotion. Needs the controller.
   */
  public List<String> listUnrecoveredTables() {
    return scheduler.await(requestUnrecoveredTables()).getNamesList();
  }

  /**
   * Returns the tables whose creation a promoted controller had missed, until they get rules. Needs
   * the controller.
   */
  public List<String> listAdoptedTables() {
    return scheduler.await(requestUnrecoveredTables()).getAdoptedNamesList();
  }

  private void sendRequests(Set<Integer> nodes, IntFunction<DeclareLostRequest> requestFactory) {
    scheduler.await(
        Futures.collectResults(
            nodes.stream()
                .map(node ->
                    transport.call(node, DECLARE_LOST, requestFactory.apply(node), CALL_TIMEOUT))
                .toList()));
  }

  private boolean areTablesRecovered() {
    return awaitAnswer(requestUnrecoveredTables())
        .filter(tables -> tables.getNamesCount() == 0 && !tables.getMayLackTables())
        .isPresent();
  }

  private CompletableFuture<TableNames> requestUnrecoveredTables() {
    return controller.callLeader(LIST_UNRECOVERED_TABLES, Empty.getDefaultInstance(), CALL_TIMEOUT);
  }

  /**
   * Whether the shard map, by which clients find the leaders, has every promotion of {@code plan}.
   */
  private boolean isRecorded(RecoveryPlan plan) {
    return plan.groups().stream()
        .filter(GroupRecovery::promotesSurvivor)
        .map(GroupRecovery::group)
        .noneMatch(group ->
            controller
                .getShardMap()
                .getPlacement(group)
                .equals(plan.shardMap().getPlacement(group)));
  }

  private SortedMap<Integer, NodeLogs> readSettledLogs() {
    long deadlineNanos = scheduler.getNanoTime() + START_TIMEOUT.toNanos();
    SortedMap<Integer, NodeLogs> logsByNode = readLogs(deadlineNanos);
    if (listLeaderlessGroups(logsByNode).isEmpty()
        && logsByNode.size() == controller.getShardMap().getNodeCount()) {
      return logsByNode;
    }
    scheduler.sleep(SETTLING_TIME);
    return readLogs(deadlineNanos);
  }

  private List<Integer> listLeaderlessGroups(SortedMap<Integer, NodeLogs> logsByNode) {
    return Lists.transform(
        RecoveryPlan.createPlan(controller.getShardMap(), logsByNode, Set.of()).groups(),
        GroupRecovery::group);
  }

  /**
   * Asks again for as long as the responses bring a newer map, which may have other addresses, and
   * until {@code deadlineNanos} while a running node cannot describe its logs yet.
   */
  private SortedMap<Integer, NodeLogs> readLogs(long deadlineNanos) {
    while (true) {
      ShardMap shardMap = controller.getShardMap();
      Map<Integer, CompletableFuture<NodeLogs>> calls =
          Maps.toMap(
              shardMap.listNodes(),
              node -> transport.call(node, READ_LOGS, Empty.getDefaultInstance(), CALL_TIMEOUT));
      SortedMap<Integer, NodeLogs> logsByNode = new TreeMap<>();
      SortedSet<Integer> startingNodes = new TreeSet<>();
      calls.forEach((node, call) -> {
        try {
          logsByNode.put(node, scheduler.await(call));
        } catch (FdRepairException failure) {
          if (!failure.getCode().isRetryable()
              && failure.getCode() != ErrorCode.FAILED_PRECONDITION) {
            throw failure;
          }
          if (!SILENCE_CODES.contains(failure.getCode()) || Dispatcher.isNoHandlerError(failure)) {
            startingNodes.add(node);
          }
        }
      });
      if (!startingNodes.isEmpty()) {
        if (scheduler.getNanoTime() - deadlineNanos > 0) {
          throw new FdRepairException(
              ErrorCode.FAILED_PRECONDITION,
              "the nodes %s are running, but have not read their disks; repeat the command, or stop them if their disks have failed"
                  .formatted(startingNodes));
        }
        scheduler.sleep(POLL_INTERVAL);
        continue;
      }
      logsByNode.values().forEach(logs -> controller.updateShardMap(logs.getShardMap()));
      if (logsByNode.isEmpty()) {
        throw new FdRepairException(
            ErrorCode.UNAVAILABLE, "no node answers; first start the nodes that have survived");
      }
      if (controller.getShardMap().getEpoch() == shardMap.getEpoch()) {
        return logsByNode;
      }
    }
  }

  /** A node that refuses the request is running, so that failure is thrown. */
  private <T> Optional<T> awaitAnswer(CompletableFuture<T> call) {
    try {
      return Optional.of(scheduler.await(call));
    } catch (FdRepairException failure) {
      if (!failure.getCode().isRetryable()) {
        throw failure;
      }
      return Optional.empty();
    }
  }
}
