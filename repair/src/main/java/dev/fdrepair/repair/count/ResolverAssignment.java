package dev.fdrepair.repair.count;

import dev.fdrepair.core.Hashes;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chooses a resolver for each suspect group of one owner. Choosing the cheapest resolvers under a
 * load cap is a generalized assignment problem, which is NP-hard.
 *
 * <p>The greedy strategy needs no central list of groups. Each owner adds up the load that it would
 * put on each largest holder, by <em>priority</em>: the share of a group's bytes that this holder
 * saves over the next best resolver. From the sum of these <em>demands</em>, every owner knows down
 * to which priority a worker accepts groups.
 */
public final class ResolverAssignment {
  /** A worker's load cap, as a multiple of the mean load. */
  public static final double LOAD_CAP_FACTOR = 1.3;

  private static final int PRIORITY_COUNT = 8;

  private final int groupCount;
  private final IntFunction<Group> groups;
  private final int owner;
  private final int workerCount;

  /**
   * The traffic of one group.
   *
   * @param totalBytes the load that the group puts on its resolver
   * @param localBytes for each of {@code workers}, the part of {@code totalBytes} that is not
   *     shipped if that worker is the resolver; 0 for any other worker
   */
  public record Group(long totalBytes, int[] workers, long[] localBytes) {
    public long getLocalBytes(int worker) {
      for (int i = 0; i < workers.length; i++) {
        if (workers[i] == worker) {
          return localBytes[i];
        }
      }
      return 0;
    }
  }

  public ResolverAssignment(int owner, int workerCount, List<Group> groups) {
    this(owner, workerCount, groups.size(), groups::get);
  }

  /**
   * Takes a function that returns each group by its index, so that they need not all exist at once.
   */
  ResolverAssignment(int owner, int workerCount, int groupCount, IntFunction<Group> groups) {
    this.groupCount = groupCount;
    this.owner = owner;
    this.workerCount = workerCount;
    this.groups = groups;
  }

  /** Returns the sum of the demands of {@code assignments}, indexed by worker and priority. */
  public static long[] sumDemands(int workerCount, List<ResolverAssignment> assignments) {
    long[] demands = new long[workerCount * PRIORITY_COUNT];
    for (ResolverAssignment assignment : assignments) {
      for (int i = 0; i < assignment.groupCount; i++) {
        Group group = assignment.groups.apply(i);
        demands[assignment.getDemandIndex(group)] += group.totalBytes();
      }
    }
    return demands;
  }

  /**
   * Returns the resolver of each group.
   *
   * @param demands the sum of all owners' demands
   */
  public int[] assignResolvers(ResolverStrategy strategy, long[] demands) {
    return switch (strategy) {
      case HASH_OWNER -> IntStream.range(0, groupCount).map(_ -> owner).toArray();
      case LARGEST_HOLDER ->
          IntStream.range(0, groupCount)
              .map(i -> findLargestHolder(groups.apply(i), _ -> true))
              .toArray();
      case GREEDY -> assignUnderLoadCap(computeAcceptedShares(demands));
    };
  }

  /** Returns the share of each demand that fits under its worker's cap, highest priority first. */
  private double[] computeAcceptedShares(long[] demands) {
    double loadCap = LOAD_CAP_FACTOR * (double) Arrays.stream(demands).sum() / workerCount;
    double[] acceptedShares = new double[demands.length];
    for (int worker = 0; worker < workerCount; worker++) {
      double freeLoad = loadCap;
      for (int priority = PRIORITY_COUNT - 1; priority >= 0; priority--) {
        int index = worker * PRIORITY_COUNT + priority;
        acceptedShares[index] = Math.clamp(freeLoad / (double) Math.max(1, demands[index]), 0, 1);
        freeLoad -= (double) demands[index];
      }
    }
    return acceptedShares;
  }

  /** A partly accepted demand is sampled. A rejected group avoids every worker that rejects any. */
  private int[] assignUnderLoadCap(double[] acceptedShares) {
    var random = new SplittableRandom(Hashes.combineHashes(owner, groupCount));
    IntPredicate acceptsAllGroups = worker -> acceptedShares[worker * PRIORITY_COUNT] == 1;
    int[] resolvers = new int[groupCount];
    for (int i = 0; i < resolvers.length; i++) {
      Group group = groups.apply(i);
      boolean isAccepted = random.nextDouble() < acceptedShares[getDemandIndex(group)];
      resolvers[i] = findLargestHolder(group, isAccepted ? _ -> true : acceptsAllGroups);
    }
    return resolvers;
  }

  private int getDemandIndex(Group group) {
    int largest = findLargestHolder(group, _ -> true);
    int runnerUp = findLargestHolder(group, worker -> worker != largest);
    long savedBytes =
        group.getLocalBytes(largest) - (runnerUp == largest ? 0 : group.getLocalBytes(runnerUp));
    return largest * PRIORITY_COUNT
        + Math.clamp(PRIORITY_COUNT * savedBytes / group.totalBytes(), 0, PRIORITY_COUNT - 1);
  }

  /**
   * Returns the eligible worker that ships the fewest bytes. The owner wins ties, and is the
   * default.
   */
  private int findLargestHolder(Group group, IntPredicate isEligible) {
    int largestHolder = owner;
    long largestLocalBytes = isEligible.test(owner) ? group.getLocalBytes(owner) : 0;
    for (int i = 0; i < group.workers().length; i++) {
      if (group.localBytes()[i] > largestLocalBytes && isEligible.test(group.workers()[i])) {
        largestHolder = group.workers()[i];
        largestLocalBytes = group.localBytes()[i];
      }
    }
    return largestHolder;
  }
}
