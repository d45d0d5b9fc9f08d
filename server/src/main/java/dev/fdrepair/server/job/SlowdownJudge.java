package dev.fdrepair.server.job;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.server.job.proto.WorkerOutput;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The coordinator's side of {@link Slowdown}: compares the nodes' busy times. Thread-safe. */
final class SlowdownJudge {
  /** The others get the slow nodes' work, and so would look slow in turn. */
  private static final int NODES_PER_SLOW_NODE = 10;

  private static final int MIN_SLOW_NODE_LIMIT = 2;

  /** A shorter job mostly measures pauses. */
  private static final double MIN_MEDIAN_BUSY_SECONDS = 2;

  /** That of a node whose workers have all been replaced, and which has no time of its own. */
  private static final double REPLACED_NODE_FACTOR = 3;

  private final Map<Integer, Long> verdictNanosBySlowNode = new HashMap<>();

  /** Returns the factor to send to each node. Beyond the limit, the least slow ones get 1. */
  synchronized Map<Integer, Double> judgeNodes(
      Map<Integer, WorkerOutput> outputsByNode, ShardMap shardMap, int nodeCount, long nowNanos) {
    Map<Integer, Double> factors = new TreeMap<>(computeFactors(outputsByNode, shardMap));
    verdictNanosBySlowNode
        .values()
        .removeIf(nanos -> nowNanos - nanos >= Slowdown.HOLD_TIME.toNanos());
    // A slow node that has read no shard keeps its verdict.
    factors
        .keySet()
        .removeIf(
            node -> verdictNanosBySlowNode.containsKey(node) && !outputsByNode.containsKey(node));
    verdictNanosBySlowNode.keySet().removeAll(factors.keySet());
    int limit = Math.max(MIN_SLOW_NODE_LIMIT, nodeCount / NODES_PER_SLOW_NODE);
    for (Map.Entry<Integer, Double> factor :
        ImmutableMap.copyOf(factors).entrySet().stream()
            .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
            .toList()) {
      if (factor.getValue() < Slowdown.MIN_SLOW_FACTOR) {
        break;
      }
      if (verdictNanosBySlowNode.size() < limit) {
        verdictNanosBySlowNode.put(factor.getKey(), nowNanos);
      } else {
        factors.put(factor.getKey(), 1.0);
      }
    }
    return factors;
  }

  /** Returns the factor of each node that has read shards, or none after a short job. */
  private static Map<Integer, Double> computeFactors(
      Map<Integer, WorkerOutput> outputsByNode, ShardMap shardMap) {
    Map<Integer, WorkerOutput> readers =
        Maps.filterValues(outputsByNode, output -> output.getShardCount() > 0);
    if (readers.isEmpty()
        || Quantiles.median()
                .compute(Collections2.transform(readers.values(), SlowdownJudge::sumBusySeconds))
            < MIN_MEDIAN_BUSY_SECONDS) {
      return Map.of();
    }
    Map<Integer, Double> secondsPerShard =
        Maps.transformValues(readers, output -> sumBusySeconds(output) / output.getShardCount());
    double median = Quantiles.median().compute(secondsPerShard.values());
    // Adjacent machines are often slow together, and a move to one of those gains nothing.
    Map<Integer, Double> referenceSecondsByNode = new HashMap<>();
    shardMap
        .streamGroups()
        .filter(group -> group != ShardMap.CONTROLLER_GROUP)
        .mapToObj(shardMap::getReplicas)
        .filter(replicas -> replicas.size() > 1)
        .forEach(replicas ->
            referenceSecondsByNode.merge(
                replicas.getFirst(),
                Math.max(median, secondsPerShard.getOrDefault(replicas.get(1), median)),
                Math::max));
    Map<Integer, Double> factors =
        new HashMap<>(
            Maps.transformEntries(
                secondsPerShard,
                (node, seconds) -> seconds / referenceSecondsByNode.getOrDefault(node, median)));
    for (WorkerOutput output : readers.values()) {
      output.getSpareNodesList().forEach(node -> factors.put(node, REPLACED_NODE_FACTOR));
    }
    return factors;
  }

  private static double sumBusySeconds(WorkerOutput output) {
    return output.getPhasesList().stream().mapToDouble(PhaseTime::getBusySeconds).sum();
  }
}
