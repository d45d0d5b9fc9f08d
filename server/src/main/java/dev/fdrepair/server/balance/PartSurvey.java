package dev.fdrepair.server.balance;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.math.Quantiles;
import dev.fdrepair.core.exchange.WorkerResources;
import dev.fdrepair.server.pass.proto.IndexCheck;
import dev.fdrepair.server.pass.proto.PartCopy;
import dev.fdrepair.server.pass.proto.PartDescriptor;
import dev.fdrepair.server.pass.proto.PartReports.Report;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Which nodes of a job have which replicas, and which parts of a retained index. A node is
 * identified by its worker index in the job, and called a <em>host</em>. Every result is a function
 * of the reports, and so is equal on all hosts. Immutable.
 */
public final class PartSurvey {
  /** One copy serves the pass, and one survives a loss. */
  private static final int COPY_COUNT = 2;

  /** The speed of a restarted process that must still compile a pass's code. */
  private static final double COLD_SPEED = 0.25;

  /**
   * The last nodes of a load have had no time for their warm-up, and in the first pass their
   * compiler takes one of two cores.
   */
  private static final double COMPILING_SPEED_FACTOR = 0.5;

  /** With more than one cold node in so many, their parts would overload the others. */
  private static final int MIN_NODES_PER_COLD_NODE = 8;

  /** The ratios of smaller used shares are mostly noise, or work that only one node has. */
  private static final double MIN_USUAL_USED_SHARE = 0.2;

  private final List<Report> reports;

  private final SortedMap<Integer, Integer> assignedHostsByShard = new TreeMap<>();
  private final ListMultimap<Integer, Integer> replicaHostsByShard =
      MultimapBuilder.hashKeys().arrayListValues().build();
  private final SetMultimap<PartDescriptor, Integer> holdersByPart = LinkedHashMultimap.create();

  /** The parts of the build of which the fewest are missing, in order. */
  private final List<PartDescriptor> parts;

  PartSurvey(List<Report> reports) {
    this.reports = reports;
    for (int host = 0; host < reports.size(); host++) {
      Report report = reports.get(host);
      for (int shard : report.getAssignedShardsList()) {
        assignedHostsByShard.put(shard, host);
      }
      for (int shard : report.getReplicaRanksMap().keySet()) {
        replicaHostsByShard.put(shard, host);
      }
      for (PartCopy copy : report.getCopiesList()) {
        holdersByPart.put(copy.getPart(), host);
      }
    }
    parts =
        Multimaps.index(holdersByPart.keySet(), PartDescriptor::getBuildId)
            .asMap()
            .values()
            .stream()
            .min(Comparator.comparingInt(PartSurvey::countMissingParts))
            .orElse(List.of())
            .stream()
            .sorted(Comparator.comparingInt(PartDescriptor::getNumber))
            .toList();
  }

  public PartSurvey withoutCpuShares() {
    return new PartSurvey(
        reports.stream()
            .map(report -> report.toBuilder().clearAvailableCpuShare().build())
            .toList());
  }

  /** Returns CURRENT if the job can use the index, whatever has changed since its build. */
  public IndexCheck.State getIndexState() {
    if (parts.isEmpty()) {
      return IndexCheck.State.STALE;
    }
    if (countMissingParts(parts) > 0) {
      return IndexCheck.State.INCOMPLETE;
    }
    List<Integer> indexedShards =
        parts.stream().flatMap(part -> part.getShardsList().stream()).sorted().toList();
    if (!indexedShards.equals(List.copyOf(assignedHostsByShard.keySet()))) {
      return IndexCheck.State.STALE;
    }
    return parts.stream().anyMatch(part -> listReadingHolders(part).isEmpty())
        ? IndexCheck.State.MISPLACED
        : IndexCheck.State.CURRENT;
  }

  /** Returns the parts of the index, in order, or none unless the hosts have all of them. */
  public List<PartDescriptor> listParts() {
    return parts.isEmpty() || countMissingParts(parts) > 0 ? List.of() : parts;
  }

  /** Places each part of the index on a host that has it, if the job can use the index. */
  public Optional<PartPlacement> placeIndex() {
    return getIndexState() == IndexCheck.State.CURRENT
        ? Optional.of(
            new PartPlacement(this, parts, Lists.transform(parts, this::listReadingHolders)))
        : Optional.empty();
  }

  /**
   * Divides the shards into new parts, and places those. The shards of a part have the same
   * replicas in the same order, and each part of a host has another successor, so that its loss
   * spreads over as many hosts as possible. The parts of one host are adjacent.
   */
  public PartPlacement placeNewParts(long buildId) {
    ListMultimap<List<Integer>, Integer> shardsByHosts =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    reports.stream()
        .flatMap(report -> report.getAssignedShardsList().stream())
        .forEach(shard -> shardsByHosts.put(listReaders(List.of(shard), 0), shard));
    List<PartDescriptor.Builder> builders = new ArrayList<>();
    for (List<Integer> hosts : shardsByHosts.keySet()) {
      List<Integer> shards = shardsByHosts.get(hosts);
      int maxPartSize = Math.ceilDiv(shards.size(), Math.max(1, hosts.size() - 1));
      int skippedCount = 0;
      for (List<Integer> partShards : Lists.partition(shards, maxPartSize)) {
        builders.add(
            PartDescriptor.newBuilder()
                .setBuildId(buildId)
                .setNumber(builders.size())
                .setSkippedFollowerCount(skippedCount++)
                .addAllShards(partShards));
      }
    }
    List<PartDescriptor> newParts =
        builders.stream().map(part -> part.setPartCount(builders.size()).build()).toList();
    return new PartPlacement(this, newParts, Lists.transform(newParts, this::listReaders));
  }

  /**
   * Returns the hosts that should have a copy of {@code part}: the one to which its shards are
   * assigned, and then preferably one that has a copy already.
   */
  public List<Integer> listTargetHosts(PartDescriptor part) {
    List<Integer> readers = listReaders(part);
    return readers.stream()
        .sorted(
            Comparator.comparing(host ->
                !host.equals(readers.getFirst()) && !holdersByPart.containsEntry(part, host)))
        .limit(COPY_COUNT)
        .toList();
  }

  /** Returns the copies of {@code part} that can be fetched, by host. */
  public Map<Integer, PartCopy> listSavedCopies(PartDescriptor part) {
    Map<Integer, PartCopy> copiesByHost = new TreeMap<>();
    for (int host : holdersByPart.get(part)) {
      reports.get(host).getCopiesList().stream()
          .filter(copy -> copy.getIsSaved() && copy.getPart().equals(part))
          .forEach(copy -> copiesByHost.put(host, copy));
    }
    return copiesByHost;
  }

  /** Whether {@code host} can delete its copy of {@code part} without leaving too few. */
  public boolean isRedundant(PartDescriptor part, int host) {
    if (listParts().isEmpty()) {
      return false;
    }
    List<Integer> targets = listTargetHosts(part);
    return part.getBuildId() != parts.getFirst().getBuildId()
        || (targets.size() == COPY_COUNT
            && !targets.contains(host)
            && listSavedCopies(part).keySet().containsAll(targets));
  }

  /** Whether any host has enough work for logical workers and their logs. */
  public boolean isLarge() {
    return reports.stream().anyMatch(Report::getIsLarge);
  }

  long getMinBudgetBytes() {
    return findMinimum(Report::getBudgetBytes);
  }

  /** Any host may have to replay a worker, so all plan with the resources of the smallest. */
  WorkerResources getMinResources() {
    return new WorkerResources(
        findMinimum(Report::getLimitBytes),
        findMinimum(Report::getAvailableBytes),
        Math.toIntExact(findMinimum(Report::getParallelism)));
  }

  private long findMinimum(ToLongFunction<Report> field) {
    return reports.stream().mapToLong(field).min().orElseThrow();
  }

  /** Whether {@code host} has reported a large job, and no warm-up in progress. */
  public boolean isWarm(int host) {
    return reports.get(host).getIsLarge() && !reports.get(host).getIsWarmingUp();
  }

  /** Returns the speed of each host, relative to the median one. */
  double[] estimateSpeeds() {
    boolean areMostWarm =
        2 * reports.stream().filter(Report::getHasRunLargePass).count() > reports.size();
    double[] shares =
        reports.stream()
            .mapToDouble(Report::getAvailableCpuShare)
            .filter(share -> share > 0)
            .toArray();
    double medianShare = shares.length == 0 ? 1 : Quantiles.median().compute(shares);
    boolean comparesUsedShares = reports.stream().allMatch(Report::getComparesUsedShares);
    // Nodes of 0.3.0 ignore is_cold, and all must compute the same speeds.
    boolean areFewCold =
        comparesUsedShares
            && MIN_NODES_PER_COLD_NODE * reports.stream().filter(Report::getIsCold).count()
                <= reports.size();
    return reports.stream()
        .mapToDouble(report -> {
          if (areMostWarm && report.getIsWarmingUp() && !report.getHasRunLargePass()) {
            return COLD_SPEED;
          }
          double share = report.getAvailableCpuShare();
          double speed = share > 0 ? estimateSpeed(share, medianShare, comparesUsedShares) : 1;
          speed *= areFewCold && report.getIsCold() ? COMPILING_SPEED_FACTOR : 1;
          return report.getSlowdownFactor() > 1
              ? Math.min(speed, 1.0 / report.getSlowdownFactor())
              : speed;
        })
        .toArray();
  }

  /**
   * All nodes serve about the same requests, so the share of its cores that a node uses for them
   * also shows how slow those cores are. See journal/design/placement-by-availability.md.
   */
  private static double estimateSpeed(
      double share, double medianShare, boolean comparesUsedShares) {
    double speed = share / medianShare;
    return comparesUsedShares && share < medianShare
        ? Math.min(speed, Math.max(MIN_USUAL_USED_SHARE, 1 - medianShare) / (1 - share))
        : speed;
  }

  private List<Integer> listReadingHolders(PartDescriptor part) {
    return listReaders(part).stream()
        .filter(host -> holdersByPart.containsEntry(part, host))
        .toList();
  }

  private List<Integer> listReaders(PartDescriptor part) {
    return listReaders(part.getShardsList(), part.getSkippedFollowerCount());
  }

  /**
   * Returns the hosts that can read all {@code shards}: the assigned one of the first shard, and
   * then the others in the order in which they would lead it, rotated by {@code skippedCount}.
   */
  private List<Integer> listReaders(List<Integer> shards, int skippedCount) {
    int firstShard = shards.getFirst();
    Integer assignedHost = assignedHostsByShard.get(firstShard);
    List<Integer> readers = new ArrayList<>(replicaHostsByShard.get(firstShard));
    readers.removeIf(host -> !reports.get(host).getReplicaRanksMap().keySet().containsAll(shards));
    readers.sort(
        Comparator.comparingInt(host ->
            host.equals(assignedHost) ? -1 : reports.get(host).getReplicaRanksOrThrow(firstShard)));
    Collections.rotate(readers.subList(Math.min(1, readers.size()), readers.size()), -skippedCount);
    return readers;
  }

  private static int countMissingParts(Collection<PartDescriptor> buildParts) {
    return buildParts.iterator().next().getPartCount() - buildParts.size();
  }
}
