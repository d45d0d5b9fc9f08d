package dev.fdrepair.server.balance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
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
  /** A part takes so much longer on another host, which has to read its files from the disk. */
  private static final double MOVED_PART_COST = 1.5;

  private final PartSurvey survey;
  private final List<PartDescriptor> parts;
  private final List<List<Integer>> candidatesByPart;
  private final double[] speeds;
  private final List<Integer> hostsByPart = new ArrayList<>();

  /** The sum of {@link #estimateCost} over each host's parts. */
  private final double[] costsByHost;

  PartPlacement(
      PartSurvey survey, List<PartDescriptor> parts, List<List<Integer>> candidatesByPart) {
    this.survey = survey;
    this.parts = parts;
    this.candidatesByPart = List.copyOf(candidatesByPart);
    speeds = survey.estimateSpeeds();
    costsByHost = new double[speeds.length];
    for (PartDescriptor part : parts) {
      hostsByPart.add(this.candidatesByPart.get(part.getNumber()).getFirst());
      costsByHost[hostsByPart.getLast()] += part.getShardsCount();
    }
    // The speeds are estimates, so any host may turn out to be the slowest one.
    List<Integer> slowestHostsFirst =
        IntStream.range(0, speeds.length)
            .boxed()
            .sorted(Comparator.comparingDouble(host -> -estimateTime(host, 0)))
            .toList();
    ListMultimap<Integer, PartDescriptor> partsByFirstHost =
        Multimaps.index(parts, part -> hostsByPart.get(part.getNumber()));
    for (int host : slowestHostsFirst) {
      List<PartDescriptor> remainingParts = new ArrayList<>(partsByFirstHost.get(host));
      while (tryMovePart(host, remainingParts)) {}
    }
  }

  public PartDescriptor getPart(int number) {
    return parts.get(number);
  }

  public List<PartDescriptor> listParts(int host) {
    return parts.stream().filter(part -> hostsByPart.get(part.getNumber()) == host).toList();
  }

  /** The parts that start on one host divide the least memory budget of all hosts. */
  public long computeBudgetBytes(PartDescriptor part) {
    return survey.getMinBudgetBytes()
        / Collections.frequency(hostsByPart, hostsByPart.get(part.getNumber()));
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
        survey.getMinResources(),
        logLimits,
        hedges);
  }

  public PartSurvey getSurvey() {
    return survey;
  }

  /**
   * Moves that of {@code remainingParts} which ends earliest on another host, if that is earlier
   * than on {@code source}.
   */
  private boolean tryMovePart(int source, List<PartDescriptor> remainingParts) {
    PartDescriptor bestPart = null;
    int bestTarget = source;
    double bestTime = estimateTime(source, 0);
    for (PartDescriptor part : remainingParts) {
      for (int target : candidatesByPart.get(part.getNumber())) {
        double time = estimateTime(target, estimateCost(part, target));
        if (time < bestTime) {
          bestPart = part;
          bestTarget = target;
          bestTime = time;
        }
      }
    }
    if (bestPart == null) {
      return false;
    }
    remainingParts.remove(bestPart);
    hostsByPart.set(bestPart.getNumber(), bestTarget);
    costsByHost[source] -= estimateCost(bestPart, source);
    costsByHost[bestTarget] += estimateCost(bestPart, bestTarget);
    return true;
  }

  private double estimateCost(PartDescriptor part, int host) {
    boolean isMoved = host != candidatesByPart.get(part.getNumber()).getFirst();
    return part.getShardsCount() * (isMoved ? MOVED_PART_COST : 1);
  }

  private double estimateTime(int host, double addedCost) {
    return (costsByHost[host] + addedCost) / speeds[host];
  }
}
