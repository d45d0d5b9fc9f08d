package dev.fdrepair.server.balance;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.exchange.WeightedExchange;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.rpc.exchange.WorkerPlan;
import dev.fdrepair.server.pass.proto.PartDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The host that runs the logical worker of each part in one job. A part runs on its first
 * candidate, unless that host would delay the job. Immutable.
 */
public final class PartPlacement {
  /** Another host may have to read a part from its disk, so a move must gain this factor. */
  private static final double MIN_MOVE_GAIN = 1.25;

  private final PartSurvey survey;
  private final List<PartDescriptor> parts;
  private final List<List<Integer>> candidatesByPart;
  private final double[] speeds;
  private final List<Integer> hostsByPart = new ArrayList<>();
  private final int[] shardCountsByHost;

  PartPlacement(
      PartSurvey survey, List<PartDescriptor> parts, List<List<Integer>> candidatesByPart) {
    this.survey = survey;
    this.parts = parts;
    this.candidatesByPart = List.copyOf(candidatesByPart);
    speeds = survey.estimateSpeeds();
    shardCountsByHost = new int[speeds.length];
    for (PartDescriptor part : parts) {
      hostsByPart.add(this.candidatesByPart.get(part.getNumber()).getFirst());
      shardCountsByHost[hostsByPart.getLast()] += part.getShardsCount();
    }
    while (tryMoveFromSlowestHost()) {}
  }

  public PartDescriptor getPart(int number) {
    return parts.get(number);
  }

  public List<PartDescriptor> listParts(int host) {
    return parts.stream().filter(part -> hostsByPart.get(part.getNumber()) == host).toList();
  }

  /** Returns the number of parts that start on the same host as {@code part}, including it. */
  public int countSiblings(PartDescriptor part) {
    return Collections.frequency(hostsByPart, hostsByPart.get(part.getNumber()));
  }

  /** Returns the exchange of a logical worker, in which each owns keys by its number of shards. */
  public Exchange weightKeys(Exchange exchange) {
    double[] weights = parts.stream().mapToDouble(PartDescriptor::getShardsCount).toArray();
    return new WeightedExchange(exchange, weights);
  }

  /** Returns this placement in terms of the nodes of {@code hosts}. */
  WorkerPlan createPlan(NetworkExchange hosts, WorkerPlan.LogLimits logLimits, boolean hedges) {
    Map<Integer, Double> speedsByNode = new HashMap<>();
    for (int host = 0; host < speeds.length; host++) {
      speedsByNode.put(hosts.getNodeId(host), speeds[host]);
    }
    return new WorkerPlan(
        IntStream.range(0, parts.size())
            .mapToObj(part ->
                Stream.concat(Stream.of(hostsByPart.get(part)), candidatesByPart.get(part).stream())
                    .distinct()
                    .map(hosts::getNodeId)
                    .toList())
            .toList(),
        node -> requireNonNull(speedsByNode.get(node)),
        logLimits,
        hedges);
  }

  public PartSurvey getSurvey() {
    return survey;
  }

  private boolean tryMoveFromSlowestHost() {
    int source =
        IntStream.range(0, speeds.length)
            .boxed()
            .max(Comparator.comparingDouble(host -> estimateTime(host, 0)))
            .orElseThrow();
    for (PartDescriptor part : listParts(source)) {
      int shardCount = part.getShardsCount();
      int target =
          candidatesByPart.get(part.getNumber()).stream()
              .min(Comparator.comparingDouble(host -> estimateTime(host, shardCount)))
              .orElseThrow();
      if (MIN_MOVE_GAIN * estimateTime(target, shardCount) < estimateTime(source, 0)) {
        hostsByPart.set(part.getNumber(), target);
        shardCountsByHost[source] -= shardCount;
        shardCountsByHost[target] += shardCount;
        return true;
      }
    }
    return false;
  }

  private double estimateTime(int host, int addedShardCount) {
    return (shardCountsByHost[host] + addedShardCount) / speeds[host];
  }
}
